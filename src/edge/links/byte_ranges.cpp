#include "edge/links/byte_ranges.hpp"

namespace playhead {
namespace {

/// Returns nullopt for anything but a single valid range, which a server may ignore (RFC 9110, section 14.2).
std::optional<ByteRange> parse_range(std::string_view header, std::int64_t size) {
  constexpr std::string_view unit = "bytes=";
  const std::size_t dash = header.find('-');
  if (!header.starts_with(unit) || dash == std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<std::int64_t> first = parse_unsigned(header.substr(unit.size(), dash - unit.size()));
  const std::optional<std::int64_t> last = parse_unsigned(header.substr(dash + 1));
  if (dash == unit.size() && last) {
    return ByteRange{std::max(size - *last, 0L), size};
  }
  if (first && (dash + 1 == header.size() || last >= first)) {
    return ByteRange{*first, std::min(last.value_or(size), size - 1) + 1};
  }
  return std::nullopt;
}

}  // namespace

RangeResponse make_range_response(const HttpRequest& request, const std::string& content_type, std::int64_t size,
                                  const std::string& entity_tag) {
  HttpResponse response{200,
                        {{"Content-Type", content_type}, {"Cache-Control", "no-store"}, {"Accept-Ranges", "bytes"}}};
  if (!entity_tag.empty()) {
    response.headers["ETag"] = entity_tag;
  }
  const std::optional<ByteRange> range = parse_range(get_header(request.headers, "range"), size);
  const bool is_outdated = request.headers.contains("if-range") &&
                           (entity_tag.empty() || get_header(request.headers, "if-range") != entity_tag);
  if (!range || is_outdated) {
    return {response, ByteRange{0, size}};
  }
  if (range->empty()) {
    response = refuse_request(
        {ErrorCode::range_not_satisfiable, fmt::format("the range is outside the {} bytes of the body", size)});
    response.headers["Content-Range"] = fmt::format("bytes */{}", size);
    return {response, std::nullopt};
  }
  response.status = 206;
  response.headers["Content-Range"] = fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, size);
  return {response, range};
}

HttpResponse make_media_response(const HttpRequest& request, const std::string& content_type, const Bytes& body) {
  auto [response, range] = make_range_response(request, content_type, std::ssize(body));
  if (range) {
    response.body = body.slice(range->begin, range->size());
    // A slice would keep the whole body in memory, but count only with its own size.
    if (response.body.size() < body.size()) {
      response.body = Bytes(std::string(response.body.view()));
    }
  }
  return response;
}

}  // namespace playhead
