#pragma once

#include <filesystem>
#include <memory>

#include "core/event_loop.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// PEM files for https. Without `ca_file`, the system's certificate authorities are trusted.
struct TlsClientOptions {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

/// An HTTP/1.1 client on one loop. It reuses idle connections and opens one more for each concurrent request.
///
/// A request throws ErrorCode::host_unreachable if its connection fails, and closes its connection when it throws
/// ErrorCode::timeout or ErrorCode::cancelled. An HTTP error status is a response, not an exception.
class HttpClient {
 public:
  explicit HttpClient(EventLoop& loop, TlsClientOptions tls = {});

  using DataHandler = std::function<void(std::string_view)>;

  /// If a 200 response has the chunked transfer coding, `on_chunk` also gets its body as it arrives.
  Task<HttpResponse> send(HttpRequest request, Duration timeout, std::stop_token stop = {}, DataHandler on_chunk = {});
  /// Passes the body of a 200 response to `on_data` as it arrives, and returns when it ends. Any other response is
  /// returned with its body. `header_timeout` limits the time until the header has arrived.
  Task<HttpResponse> stream(HttpRequest request, DataHandler on_data, Duration header_timeout,
                            std::stop_token stop = {});

  /// Makes the next requests use new connections.
  void close_idle_connections();

 private:
  Task<HttpResponse> perform_request(HttpRequest request, DataHandler on_data, DataHandler on_chunk, Duration timeout,
                                     std::stop_token stop);

  class Pool;
  std::shared_ptr<Pool> pool_;
};

}  // namespace playhead
