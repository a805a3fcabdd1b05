#include <array>

#include <sys/socket.h>

#include "encoder/worker_protocol.hpp"
#include "fuzzer.hpp"

void playhead::fuzz_input(const std::string& input) {
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), "socketpair");
  MessageChannel channel{FileDescriptor(sockets[0]), {SharedPayloads::create_memory(), SharedPayloads::Side::host}};
  write_all(FileDescriptor(sockets[1]).get(), input);
  try {
    while (const auto message = channel.receive(MessageChannel::Mode::non_blocking)) {
      require_property(message->payload.size() < input.size());
    }
  } catch (const std::exception& exception) {
    // The host replaces a worker after any exception from its channel.
    throw Error::from_exception(exception);
  }
}
