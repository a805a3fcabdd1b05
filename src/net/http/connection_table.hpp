#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace playhead {

/// Counts a server's connections and their unsent responses, and chooses which to close at either limit. It is
/// thread-safe.
class ConnectionTable {
 public:
  struct Entry {
    /// Both are thread-safe, and do not call back into the table. The second lets the handler answer first.
    std::function<void()> close;
    std::function<void()> cancel_and_close;
    /// The account of the current request, or empty.
    std::string account;
    std::list<Entry>* list = nullptr;
    std::size_t response_size = 0;
  };
  using Handle = std::list<Entry>::iterator;

  explicit ConnectionTable(std::size_t max_connection_count) : max_connection_count_(max_connection_count) {}

  /// At `max_connection_count`, closes the connection that has waited longest for its client. If one account has more
  /// busy connections than there are waiting ones, and more than one, it cancels the newest of those instead. Returns
  /// nullopt if neither exists.
  std::optional<Handle> add_connection(std::function<void()> close, std::function<void()> cancel_and_close);
  void set_account(Handle connection, std::string account);
  void remove_connection(Handle connection);
  void set_waiting_for_client(Handle connection, bool is_waiting);
  /// Records the size of the response that `connection` is sending, or 0 once it is sent.
  void set_response_size(Handle connection, std::size_t size);
  /// Closes the connections that have been sending for longest, until their responses add up to `size`.
  void close_oldest_responses(std::size_t size);
  /// Cancels each request whose handler is running.
  void cancel_busy_connections();
  void close_all();

 private:
  bool release_one_connection();
  void move_to_end(Handle connection, std::list<Entry>& list);
  /// Adds `delta` to the count of the account of `connection`, if that is busy.
  void update_busy_count(Handle connection, std::ptrdiff_t delta);
  void close_connection(Handle connection);

  std::size_t max_connection_count_;
  std::mutex mutex_;
  std::list<Entry> waiting_;
  std::list<Entry> busy_;
  std::list<Entry> closing_;
  std::map<std::string, std::ptrdiff_t> busy_counts_by_account_;
};

}  // namespace playhead
