#pragma once

#include <span>

#include "swarm/transport/endpoint.hpp"

namespace playhead {

/// A reliable, ordered connection. It never calls its observer from inside one of its own public functions.
class ByteStream {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    /// Only for a connection that this host makes.
    virtual void on_connect() = 0;
    /// The observer may change `bytes`, which are valid only during the call.
    virtual void on_data(std::span<char> bytes) = 0;
    /// The connection failed, or the peer closed it.
    virtual void on_close() = 0;
  };

  virtual ~ByteStream() = default;

  /// Call it before returning to the loop, and call close() before `observer` is destroyed.
  void set_observer(Observer& observer) { observer_ = &observer; }

  /// Sends `bytes` without delay, and buffers what the network does not take. Call it only once connected.
  virtual void send(std::string_view bytes) = 0;
  /// Returns the number of bytes that a new send() would wait behind on this host.
  virtual std::int64_t get_unsent_size() = 0;
  /// Discards unsent bytes. No event follows.
  virtual void close() = 0;

 protected:
  bool is_open() const { return observer_ != nullptr; }
  Observer& get_observer() const { return *observer_; }
  void clear_observer() { observer_ = nullptr; }

  void fail() {
    Observer* observer = observer_;
    close();
    if (observer) {
      observer->on_close();
    }
  }

 private:
  Observer* observer_ = nullptr;
};

}  // namespace playhead
