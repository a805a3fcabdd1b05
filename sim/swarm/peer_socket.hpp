#pragma once

#include <array>
#include <deque>
#include <memory>

#include <boost/asio/ip/tcp.hpp>

#include "core/event_loop.hpp"

namespace playhead::sim {

using Tcp = boost::asio::ip::tcp;

/// Frames the messages of one connection and delays each by the whole round trip, which a client cannot tell
/// from half of it in each direction. Anything but a plaintext handshake closes the connection at once.
class PeerSocket : public std::enable_shared_from_this<PeerSocket> {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Receives the handshake, then each message other than a keep-alive, without its length prefix.
    virtual void on_message(std::string_view message) = 0;
    /// Is never called from within a method of the socket, and may destroy the listener.
    virtual void on_closed() = 0;
  };

  PeerSocket(EventLoop& loop, Tcp::socket socket, Duration latency);

  void start(Listener& listener);
  /// Stops calling the listener. Unless it is closed, the socket discards its input until the client disconnects.
  void detach();
  void close();
  const boost::asio::ip::address& get_remote_address() const { return remote_address_; }
  std::int64_t get_sent_size() const { return sent_size_; }

  /// Sends `message` now, or after the last fragment of a partly sent message.
  void send_message(std::string_view message);
  void send_fragment(std::string_view fragment, bool is_last);

 private:
  struct DelayedMessage {
    TimePoint due_time;
    std::string bytes;
  };

  void start_read();
  void on_read(const boost::system::error_code& error, std::size_t size);
  /// Returns false if the input violates the protocol.
  bool extract_messages();
  void schedule_delivery();
  void flush_output();

  EventLoop& loop_;
  Tcp::socket socket_;
  boost::asio::ip::address remote_address_;
  Duration latency_;
  Listener* listener_ = nullptr;

  std::array<char, 2048> read_buffer_{};
  std::string input_;
  bool has_handshake_ = false;
  std::deque<DelayedMessage> delayed_messages_;
  Subscription delivery_timer_;

  std::int64_t sent_size_ = 0;
  std::string output_;
  std::string deferred_output_;
  bool is_inside_message_ = false;
  bool is_waiting_to_write_ = false;
};

}  // namespace playhead::sim
