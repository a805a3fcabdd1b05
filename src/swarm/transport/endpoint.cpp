#include "swarm/transport/endpoint.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <boost/lexical_cast.hpp>
#include <curl/curl.h>

#include "core/byte_order.hpp"
#include "core/error.hpp"

namespace playhead {
namespace {

namespace ip = boost::asio::ip;

template <typename Address>
Address parse_address(std::string_view bytes) {
  typename Address::bytes_type octets;
  std::copy_n(bytes.begin(), octets.size(), octets.begin());
  return Address(octets);
}

}  // namespace

Endpoint normalize_endpoint(const IpAddress& address, std::uint16_t port) {
  if (address.is_v4() || address.to_v6().is_link_local()) {
    return {address, port};
  }
  const ip::address_v6 unscoped(address.to_v6().to_bytes());
  return {unscoped.is_v4_mapped() ? IpAddress(ip::make_address_v4(ip::v4_mapped, unscoped)) : unscoped, port};
}

Endpoint convert_socket_address(const sockaddr& address, std::size_t size) {
  Endpoint endpoint;
  endpoint.resize(size);
  std::memcpy(endpoint.data(), &address, size);
  return endpoint;
}

std::string format_endpoint(const Endpoint& endpoint) { return boost::lexical_cast<std::string>(endpoint); }

std::vector<Endpoint> parse_compact_endpoints(std::string_view bytes, IpVersion version) {
  std::vector<Endpoint> endpoints;
  for (const std::size_t size = get_compact_size(version); bytes.size() >= size; bytes.remove_prefix(size)) {
    const IpAddress address = version == IpVersion::v4 ? IpAddress(parse_address<ip::address_v4>(bytes))
                                                       : parse_address<ip::address_v6>(bytes);
    endpoints.push_back(normalize_endpoint(address, parse_integer<2>(bytes, size - 2)));
  }
  return endpoints;
}

HostAndPort parse_authority(const std::string& url) {
  // libcurl's parser, so that the host that is checked is the host that libcurl contacts.
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parts(curl_url(), &curl_url_cleanup);
  const unsigned flags = CURLU_NON_SUPPORT_SCHEME | CURLU_GUESS_SCHEME | CURLU_ALLOW_SPACE;
  if (const CURLUcode code = curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), flags); code != CURLUE_OK) {
    throw Error(ErrorCode::bad_request, fmt::format("invalid URL: {}", curl_url_strerror(code)));
  }
  const auto get_part = [&parts](CURLUPart part, const char* default_text) {
    char* text = nullptr;
    curl_url_get(parts.get(), part, &text, CURLU_DEFAULT_PORT | CURLU_PUNYCODE);
    const std::unique_ptr<char, decltype(&curl_free)> owner(text, &curl_free);
    return std::string(text ? text : default_text);
  };
  return {boost::trim_copy_if(get_part(CURLUPART_HOST, ""), boost::is_any_of("[]")),
          static_cast<std::uint16_t>(std::stoi(get_part(CURLUPART_PORT, "0")))};
}

}  // namespace playhead
