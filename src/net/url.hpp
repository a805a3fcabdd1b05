#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace playhead {

struct HostPort {
  /// A name or an address; an IPv6 address has no brackets.
  std::string host;
  std::uint16_t port = 0;

  std::string to_string() const;
};

struct Url {
  bool uses_tls = false;
  HostPort authority;
  /// The path and query, still percent-encoded.
  std::string target;
};

/// A request target, percent-decoded.
struct ParsedTarget {
  /// Empty for "/".
  std::vector<std::string> path_segments;
  std::map<std::string, std::string, std::less<>> query;
};

// Each parser throws ErrorCode::bad_request.
HostPort parse_host_port(std::string_view text);
/// Accepts http and https.
Url parse_url(std::string_view text);
ParsedTarget parse_target(std::string_view target);

/// Returns `target` without its query, still percent-encoded.
std::string_view get_target_path(std::string_view target);
std::string encode_url_component(std::string_view text);

}  // namespace playhead
