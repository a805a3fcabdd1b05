#pragma once

#include "core/interval_set.hpp"
#include "edge/api_request.hpp"

namespace playhead {

struct RangeResponse {
  /// It has the status and the headers, and a body only if it is a refusal.
  HttpResponse response;
  /// The bytes to send, or nullopt for a refusal.
  std::optional<ByteRange> range;
};

/// Applies the request's Range and If-Range headers (RFC 9110) to a body of `size` bytes that must not be cached.
/// `entity_tag` is empty if the body has none.
RangeResponse make_range_response(const HttpRequest& request, const std::string& content_type, std::int64_t size,
                                  const std::string& entity_tag = "");

/// Returns `body`, or the range of it that the request names.
HttpResponse make_media_response(const HttpRequest& request, const std::string& content_type, const Bytes& body);

}  // namespace playhead
