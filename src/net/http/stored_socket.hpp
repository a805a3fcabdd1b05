#pragma once

#include <string>
#include <vector>

#include <boost/asio/ip/tcp.hpp>

#include "core/file.hpp"
#include "core/interval_set.hpp"

namespace playhead {

// systemd keeps a service's listening socket open across a restart or a crash, so clients wait in its backlog instead
// of being refused. FFmpeg skips every segment whose connection is refused, and the rest of a response that is cut
// short. Without systemd, these do nothing.

/// A response that one process has begun and the next one finishes.
struct StoredResponse {
  FileDescriptor socket;
  std::string request_target;
  /// The bytes that the kernel has not taken, including any header and chunk framing.
  std::string unsent_bytes;
  /// The part of HttpResponse::resource_range that follows `unsent_bytes`. It may be empty.
  ByteRange unsent_range;
  /// A response to a local client is not paced.
  bool is_client_local = false;
};

bool has_descriptor_store();
/// Returns the listening socket that the previous process stored if it is bound to `endpoint`, and otherwise none.
FileDescriptor take_stored_socket(const boost::asio::ip::tcp::endpoint& endpoint);
/// Replaces the stored socket, and reports that the service has started.
void store_socket(int descriptor);
/// Returns the responses that the previous process stored, and removes them from the store.
std::vector<StoredResponse> take_stored_responses();
/// Thread-safe. Throws std::system_error.
void store_response(const StoredResponse& response);

}  // namespace playhead
