#include "net/url.hpp"

#include <charconv>
#include <ranges>

#include <uriparser/Uri.h>

#include "core/error.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

std::string to_string(const UriTextRangeA& range) { return {range.first, range.afterLast}; }

std::string decode_component(std::string_view encoded, bool is_query) {
  std::string text(encoded);
  text.resize(uriUnescapeInPlaceExA(text.data(), static_cast<UriBool>(is_query), URI_BR_DONT_TOUCH) - text.data());
  return text;
}

std::vector<std::string_view> split_non_empty(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, separator)) {
    if (!part.empty()) {
      parts.emplace_back(part.begin(), part.end());
    }
  }
  return parts;
}

std::optional<Url> try_parse_url(std::string_view text, bool requires_port) {
  UriUriA uri;
  if (uriParseSingleUriExA(&uri, text.begin(), text.end(), nullptr) != URI_SUCCESS) {
    return std::nullopt;
  }
  const ScopeExit cleanup([&uri] { uriFreeUriMembersA(&uri); });
  const std::string scheme = to_string(uri.scheme);
  Url url{.uses_tls = scheme == "https", .authority = {.host = to_string(uri.hostText)}};
  std::string port = to_string(uri.portText);
  if (port.empty() && !requires_port) {
    port = url.uses_tls ? "443" : "80";
  }
  if ((scheme != "http" && !url.uses_tls) || url.authority.host.empty() ||
      std::from_chars(port.data(), port.data() + port.size(), url.authority.port).ec != std::errc()) {
    return std::nullopt;
  }
  url.target = text.substr(std::min(text.find_first_of("/?", text.find("//") + 2), text.size()));
  return url;
}

}  // namespace

std::string HostPort::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

HostPort parse_host_port(std::string_view text) {
  const auto url = try_parse_url(fmt::format("http://{}", text), true);
  if (!url || !url->target.empty()) {
    throw Error(ErrorCode::bad_request, fmt::format("\"{}\" is not of the form HOST:PORT", text));
  }
  return url->authority;
}

Url parse_url(std::string_view text) {
  auto url = try_parse_url(text, false);
  if (!url) {
    throw Error(ErrorCode::bad_request, fmt::format("\"{}\" is not an http:// or https:// URL", text));
  }
  if (!url->target.starts_with('/')) {
    url->target.insert(0, "/");
  }
  return *url;
}

// Browsers leave characters such as "[" and "|" unescaped, so a target is split instead of parsed as a strict URI.
ParsedTarget parse_target(std::string_view target) {
  if (!target.starts_with('/')) {
    throw Error(ErrorCode::bad_request, "the request target does not begin with \"/\"");
  }
  const std::string_view path = get_target_path(target);
  ParsedTarget parsed;
  for (const std::string_view segment : split_non_empty(path, '/')) {
    parsed.path_segments.push_back(decode_component(segment, false));
  }
  for (const std::string_view parameter :
       split_non_empty(target.substr(std::min(path.size() + 1, target.size())), '&')) {
    const std::string_view name = parameter.substr(0, parameter.find('='));
    parsed.query[decode_component(name, true)] =
        decode_component(parameter.substr(std::min(name.size() + 1, parameter.size())), true);
  }
  return parsed;
}

std::string_view get_target_path(std::string_view target) { return target.substr(0, target.find('?')); }

std::string encode_url_component(std::string_view text) {
  std::string encoded(text.size() * 3 + 1, '\0');
  encoded.resize(uriEscapeExA(text.begin(), text.end(), encoded.data(), URI_FALSE, URI_FALSE) - encoded.data());
  return encoded;
}

}  // namespace playhead
