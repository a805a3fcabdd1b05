#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <optional>

namespace playhead {

/// Counts a server's connections and chooses which to close at the limit. It is thread-safe.
class ConnectionTable {
 public:
  struct Entry {
    /// Thread-safe; does not call back into the table.
    std::function<void()> close;
    std::list<Entry>* list = nullptr;
  };
  using Handle = std::list<Entry>::iterator;

  explicit ConnectionTable(std::size_t limit) : limit_(limit) {}

  /// At the limit, closes the connection that has waited longest for its client; returns nullopt if none is waiting.
  std::optional<Handle> add_connection(std::function<void()> close);
  void remove_connection(Handle connection);
  void set_waiting_for_client(Handle connection, bool is_waiting);
  void close_all();

 private:
  static void move_to_end(Handle connection, std::list<Entry>& list);
  void close_connection(Handle connection);

  std::size_t limit_;
  std::mutex mutex_;
  std::list<Entry> waiting_;
  std::list<Entry> busy_;
  std::list<Entry> closing_;
};

}  // namespace playhead
