#include "sim/swarm/peer_socket.hpp"

#include "sim/swarm/wire.hpp"

namespace playhead::sim {
namespace {

constexpr std::size_t length_prefix_size = 4;
constexpr std::size_t max_message_size = 1 << 20;

}  // namespace

PeerSocket::PeerSocket(EventLoop& loop, Tcp::socket socket, Duration latency)
    : loop_(loop), socket_(std::move(socket)), latency_(latency) {
  // A connection that has already been reset has no address, and fails its first read.
  boost::system::error_code error;
  remote_address_ = socket_.remote_endpoint(error).address();
  socket_.set_option(Tcp::no_delay(true));
  socket_.non_blocking(true);
}

void PeerSocket::start(Listener& listener) {
  listener_ = &listener;
  start_read();
}

void PeerSocket::detach() {
  listener_ = nullptr;
  delivery_timer_ = {};
}

void PeerSocket::close() {
  socket_.close();
  delivery_timer_ = {};
}

void PeerSocket::start_read() {
  socket_.async_read_some(boost::asio::buffer(read_buffer_), std::bind_front(&PeerSocket::on_read, shared_from_this()));
}

void PeerSocket::on_read(const boost::system::error_code& error, std::size_t size) {
  bool is_open = !error && socket_.is_open();
  if (is_open && listener_) {
    input_.append(read_buffer_.data(), size);
    is_open = extract_messages();
    schedule_delivery();
  }
  if (is_open) {
    start_read();
    return;
  }
  close();
  if (listener_) {
    listener_->on_closed();
  }
}

bool PeerSocket::extract_messages() {
  const TimePoint due_time = loop_.now() + latency_;
  if (!has_handshake_) {
    if (input_.size() < Handshake::size || !input_.starts_with(Handshake::prefix)) {
      return input_.starts_with(Handshake::prefix.substr(0, input_.size()));
    }
    has_handshake_ = true;
    delayed_messages_.push_back({due_time, input_.substr(0, Handshake::size)});
    input_.erase(0, Handshake::size);
  }
  while (input_.size() >= length_prefix_size) {
    const std::size_t size = read_word(input_, 0);
    if (input_.size() < length_prefix_size + size) {
      return size <= max_message_size;
    }
    if (size > 0) {
      delayed_messages_.push_back({due_time, input_.substr(length_prefix_size, size)});
    }
    input_.erase(0, length_prefix_size + size);
  }
  return true;
}

void PeerSocket::schedule_delivery() {
  if (delayed_messages_.empty()) {
    return;
  }
  delivery_timer_ = loop_.schedule(delayed_messages_.front().due_time, [this] {
    const std::string message = std::move(delayed_messages_.front().bytes);
    delayed_messages_.pop_front();
    schedule_delivery();
    listener_->on_message(message);
  });
}

void PeerSocket::send_message(std::string_view message) {
  if (is_inside_message_) {
    deferred_output_ += message;
  } else {
    send_fragment(message, true);
  }
}

void PeerSocket::send_fragment(std::string_view fragment, bool is_last) {
  sent_size_ += std::ssize(fragment);
  output_ += fragment;
  is_inside_message_ = !is_last;
  if (is_last) {
    output_ += std::exchange(deferred_output_, {});
  }
  flush_output();
}

void PeerSocket::flush_output() {
  if (is_waiting_to_write_) {
    return;
  }
  boost::system::error_code error;
  output_.erase(0, socket_.write_some(boost::asio::buffer(output_), error));
  if (error && error != boost::asio::error::would_block) {
    close();
  } else if (!output_.empty()) {
    is_waiting_to_write_ = true;
    socket_.async_wait(Tcp::socket::wait_write, [self = shared_from_this()](const boost::system::error_code&) {
      self->is_waiting_to_write_ = false;
      self->flush_output();
    });
  }
}

}  // namespace playhead::sim
