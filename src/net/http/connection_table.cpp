#include "net/http/connection_table.hpp"

#include <utility>

namespace playhead {

std::optional<ConnectionTable::Handle> ConnectionTable::add_connection(std::function<void()> close) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() + busy_.size() >= max_connection_count_) {
    if (waiting_.empty()) {
      return std::nullopt;
    }
    close_connection(waiting_.begin());
  }
  return waiting_.insert(waiting_.end(), {std::move(close), &waiting_});
}

void ConnectionTable::remove_connection(Handle connection) {
  const std::scoped_lock lock(mutex_);
  response_bytes_ -= connection->response_size;
  connection->list->erase(connection);
}

void ConnectionTable::set_waiting_for_client(Handle connection, bool is_waiting) {
  const std::scoped_lock lock(mutex_);
  if (connection->list != &closing_) {
    move_to_end(connection, is_waiting ? waiting_ : busy_);
  }
}

void ConnectionTable::set_response_size(Handle connection, std::size_t size) {
  const std::scoped_lock lock(mutex_);
  if (connection->list == &closing_) {
    return;
  }
  response_bytes_ += size - std::exchange(connection->response_size, size);
  for (auto next = waiting_.begin(); next != waiting_.end() && response_bytes_ > max_response_bytes_;) {
    if (const auto other = next++; other != connection && other->response_size > 0) {
      close_connection(other);
    }
  }
}

void ConnectionTable::close_all() {
  const std::scoped_lock lock(mutex_);
  for (std::list<Entry>* list : {&waiting_, &busy_}) {
    while (!list->empty()) {
      close_connection(list->begin());
    }
  }
}

void ConnectionTable::move_to_end(Handle connection, std::list<Entry>& list) {
  list.splice(list.end(), *connection->list, connection);
  connection->list = &list;
}

void ConnectionTable::close_connection(Handle connection) {
  response_bytes_ -= std::exchange(connection->response_size, 0);
  move_to_end(connection, closing_);
  connection->close();
}

}  // namespace playhead
