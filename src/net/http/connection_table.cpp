#include "net/http/connection_table.hpp"

#include <algorithm>
#include <utility>

namespace playhead {

std::optional<ConnectionTable::Handle> ConnectionTable::add_connection(std::function<void()> close,
                                                                       std::function<void()> cancel_and_close) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() + busy_.size() >= max_connection_count_ && !release_one_connection()) {
    return std::nullopt;
  }
  return waiting_.insert(waiting_.end(), {std::move(close), std::move(cancel_and_close), "", &waiting_});
}

void ConnectionTable::set_account(Handle connection, std::string account) {
  const std::scoped_lock lock(mutex_);
  update_busy_count(connection, -1);
  connection->account = std::move(account);
  update_busy_count(connection, 1);
}

void ConnectionTable::remove_connection(Handle connection) {
  const std::scoped_lock lock(mutex_);
  update_busy_count(connection, -1);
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
  connection->response_size = size;
}

void ConnectionTable::close_oldest_responses(std::size_t size) {
  const std::scoped_lock lock(mutex_);
  for (auto next = waiting_.begin(); next != waiting_.end() && size > 0;) {
    if (const auto oldest = next++; oldest->response_size > 0) {
      size -= std::min(size, oldest->response_size);
      close_connection(oldest);
    }
  }
}

void ConnectionTable::cancel_busy_connections() {
  const std::scoped_lock lock(mutex_);
  for (const Entry& connection : busy_) {
    connection.cancel_and_close();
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

bool ConnectionTable::release_one_connection() {
  const auto busiest =
      std::ranges::max_element(busy_counts_by_account_, {}, [](const auto& entry) { return entry.second; });
  if (busiest != busy_counts_by_account_.end() && busiest->second > std::max(std::ssize(waiting_), 1L)) {
    const auto newest =
        std::prev(std::ranges::find(busy_.rbegin(), busy_.rend(), busiest->first, &Entry::account).base());
    move_to_end(newest, closing_);
    newest->cancel_and_close();
    return true;
  }
  if (waiting_.empty()) {
    return false;
  }
  close_connection(waiting_.begin());
  return true;
}

void ConnectionTable::move_to_end(Handle connection, std::list<Entry>& list) {
  update_busy_count(connection, -1);
  list.splice(list.end(), *connection->list, connection);
  connection->list = &list;
  update_busy_count(connection, 1);
}

void ConnectionTable::update_busy_count(Handle connection, std::ptrdiff_t delta) {
  if (connection->list == &busy_ && !connection->account.empty()) {
    std::ptrdiff_t& count = busy_counts_by_account_[connection->account];
    count += delta;
    if (count == 0) {
      busy_counts_by_account_.erase(connection->account);
    }
  }
}

void ConnectionTable::close_connection(Handle connection) {
  move_to_end(connection, closing_);
  connection->close();
}

}  // namespace playhead
