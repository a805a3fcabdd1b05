#include "encoder/worker_protocol.hpp"

#include <cstring>

#include <sys/socket.h>
#include <unistd.h>

#include "core/error.hpp"

namespace playhead {
namespace {

/// A smaller payload fits the socket's buffer, and leaves the shared memory to a larger one that follows it.
constexpr std::size_t minimum_shared_size = 128 << 10;

int get_socket_flags(MessageChannel::Mode mode) { return mode == MessageChannel::Mode::blocking ? 0 : MSG_DONTWAIT; }

}  // namespace

void MessageChannel::enqueue(const WorkerMessage& message) {
  const std::string body = dump_json(message.body);
  const bool is_shared = message.payload.size() >= minimum_shared_size && shared_.try_store(message.payload.view());
  const FrameHeader header{message.type, static_cast<std::uint32_t>(body.size()),
                           static_cast<std::uint32_t>(message.payload.size()), is_shared ? 1U : 0U};
  output_.emplace_back(std::string(reinterpret_cast<const char*>(&header), sizeof header) + body);
  if (!message.payload.empty() && !is_shared) {
    output_.push_back(message.payload);
  }
}

bool MessageChannel::flush(Mode mode) {
  while (!output_.empty()) {
    Bytes& pending = output_.front();
    const ssize_t size = TEMP_FAILURE_RETRY(
        ::send(socket_.get(), pending.data(), pending.size(), get_socket_flags(mode) | MSG_NOSIGNAL));
    if (size < 0 && errno == EAGAIN) {
      return false;
    }
    pending = pending.slice(check_system_call(size, "send"));
    if (pending.empty()) {
      output_.pop_front();
    }
  }
  return true;
}

std::optional<WorkerMessage> MessageChannel::receive(Mode mode) {
  FrameHeader header{};
  if (!fill_input(sizeof header, mode)) {
    return std::nullopt;
  }
  std::memcpy(&header, input_.data(), sizeof header);
  if (header.body_size > maximum_body_size || header.payload_size > maximum_payload_size) {
    throw std::length_error(fmt::format("a message with body size {} and payload size {} is too large",
                                        header.body_size, header.payload_size));
  }
  const bool is_shared = header.is_payload_shared != 0;
  if (!fill_input(sizeof header + header.body_size + (is_shared ? 0 : header.payload_size), mode)) {
    return std::nullopt;
  }
  input_size_ = 0;
  const Bytes content = Bytes(std::exchange(input_, {})).slice(sizeof header);
  return WorkerMessage{header.type, Json::parse(content.view().substr(0, header.body_size)),
                       is_shared ? shared_.take_payload(header.payload_size) : content.slice(header.body_size)};
}

bool MessageChannel::fill_input(std::size_t size, Mode mode) {
  input_.resize(std::max(input_.size(), size));
  while (input_size_ < size) {
    const ssize_t received =
        TEMP_FAILURE_RETRY(::recv(socket_.get(), &input_[input_size_], size - input_size_, get_socket_flags(mode)));
    if (received < 0 && errno == EAGAIN) {
      return false;
    }
    if (received == 0) {
      throw std::system_error(std::make_error_code(std::errc::connection_reset), "recv");
    }
    input_size_ += check_system_call(received, "recv");
  }
  return true;
}

}  // namespace playhead
