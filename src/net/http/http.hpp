#pragma once

#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "core/deferred_bytes.hpp"
#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "core/interval_set.hpp"

namespace playhead {

/// Names of received headers are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

/// Returns the header's value, or an empty string.
std::string_view get_header(const HttpHeaders& headers, std::string_view name);

/// Counts the bytes of a response in its server's memory limit; see ResponseMemory::admit_bytes().
using ByteAdmitter = std::function<Task<Bytes>(Bytes)>;
inline Task<Bytes> admit_without_limit(Bytes bytes) { co_return bytes; }

struct HttpRequest {
  std::string method = "GET";
  /// At a server, the path and query as received. For a client, the absolute URL.
  std::string target;
  HttpHeaders headers;
  std::string body;
  /// At a server, the client's IP address.
  std::string remote_address;
  /// At a server, the IP address that the client has connected to.
  std::string local_address;
  /// Set at a server. The handler calls it with the account that the request belongs to, so that at
  /// `http.max_connections` the account with the most requests in progress gives way.
  std::function<void(std::string)> set_account;
  /// Set at a server. The server calls it for a body and for each part of a stream.
  /// A stream that keeps a part while it writes that, or reads the next one ahead, calls it first.
  ByteAdmitter admit_bytes = admit_without_limit;
  /// Set at a server if the response may have a `deferred_body`.
  bool accepts_deferred_body = false;
};

/// A response body that is produced while it is sent, so that a slow client holds only one part of it in memory.
struct BodyStream {
  /// Returns when the kernel has taken `part`. Throws if the client has disconnected or reads nothing for
  /// `http.idle_timeout_s`; see HttpResponse::unresumable_token.
  using Writer = std::function<Task<>(Bytes part)>;

  /// If it is nullopt, the body is sent in chunks, which needs a client of HTTP/1.1.
  std::optional<std::int64_t> size = 0;
  /// Runs on the loop, except for a HEAD request. The connection is reset unless it writes exactly `size` bytes.
  std::function<Task<>(Writer)> write_parts;
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  Bytes body;
  /// At a server, replaces `body`.
  std::optional<BodyStream> stream;
  /// At a server, the rate at which the body goes to a client on another machine, so that it leaves the link to more
  /// urgent responses. 0 is no limit.
  double max_bytes_per_second = 0;
  /// May be null. A server holds it while it sends the body, and resets the connection if it is requested meanwhile.
  std::shared_ptr<const std::stop_source> abort_source;
  /// Not null if the client would skip the rest of a body that is cut short. A server holds it while it sends the body,
  /// and waits for a paused client for up to a day. It writes the header together with the first part of the
  /// body, so that a crash cannot separate them. See also HttpServer::store_unresumable_responses().
  std::shared_ptr<const void> unresumable_token;
  /// May be set with `unresumable_token`, if `stream` is this range of a resource that the next process can read too.
  /// A stopping server then requests the handler's stop token, and stores the unsent range instead of its bytes.
  std::optional<ByteRange> resource_range;
  /// At a server, replaces `body`. If its read fails, the server repeats the request without `accepts_deferred_body`.
  std::optional<DeferredBytes> deferred_body;
};

HttpResponse make_json_response(const Json& body, int status = 200);
/// Returns the error's status and JSON body, uncacheable, with Retry-After if it is retryable.
HttpResponse make_error_response(const Error& error);

}  // namespace playhead
