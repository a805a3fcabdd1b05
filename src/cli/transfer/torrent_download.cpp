#include "cli/transfer/torrent_download.hpp"

#include <memory>

#include <curl/curl.h>

#include "core/error.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_torrent_size = 64 << 20;
constexpr int maximum_redirect_count = 10;
constexpr long timeout_s = 120;

std::size_t append_body(const char* data, std::size_t size, std::size_t count, std::string* body) {
  body->append(data, size * count);
  const bool is_acceptable = body->size() <= maximum_torrent_size;
  return is_acceptable ? size * count : 0;
}

std::string get_server_name(const std::string& url) {
  const std::size_t begin = url.find("//") + 2;
  const std::string authority = url.substr(begin, url.find_first_of("/?#", begin) - begin);
  return authority.substr(authority.rfind('@') + 1);
}

}  // namespace

std::string download_torrent(std::string url) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> transfer(curl_easy_init(), curl_easy_cleanup);
  const std::string server = get_server_name(url);
  std::string body;
  curl_easy_setopt(transfer.get(), CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(transfer.get(), CURLOPT_ACCEPT_ENCODING, "");
  curl_easy_setopt(transfer.get(), CURLOPT_COOKIEFILE, "");
  curl_easy_setopt(transfer.get(), CURLOPT_USERAGENT, "Playhead");
  curl_easy_setopt(transfer.get(), CURLOPT_TIMEOUT, timeout_s);
  curl_easy_setopt(transfer.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(transfer.get(), CURLOPT_WRITEDATA, &body);
  // libcurl would follow a redirect by itself, but not return one to a magnet link.
  for (int count = 0; count <= maximum_redirect_count; ++count) {
    if (url.starts_with("magnet:")) {
      return url;
    }
    body.clear();
    curl_easy_setopt(transfer.get(), CURLOPT_URL, url.c_str());
    const CURLcode result = curl_easy_perform(transfer.get());
    if (body.size() > maximum_torrent_size) {
      throw Error(ErrorCode::payload_too_large,
                  fmt::format("{} sends over {} bytes, which is no torrent", server, maximum_torrent_size));
    }
    if (result != CURLE_OK) {
      const bool is_invalid = result == CURLE_URL_MALFORMAT || result == CURLE_UNSUPPORTED_PROTOCOL;
      throw Error(is_invalid ? ErrorCode::bad_request : ErrorCode::host_unreachable,
                  fmt::format("cannot download the torrent from {}: {}", server, curl_easy_strerror(result)));
    }
    long status = 0;
    const char* location = nullptr;
    curl_easy_getinfo(transfer.get(), CURLINFO_RESPONSE_CODE, &status);
    curl_easy_getinfo(transfer.get(), CURLINFO_REDIRECT_URL, &location);
    if (location != nullptr) {
      url = location;
    } else if (status != 200) {
      throw Error(status >= 500 ? ErrorCode::host_unreachable : ErrorCode::invalid_torrent,
                  fmt::format("{} has answered with status {} instead of a torrent", server, status));
    } else if (!body.starts_with('d')) {
      throw Error(ErrorCode::invalid_torrent,
                  fmt::format("{} has answered with no .torrent file; the URL may be that of a page", server));
    } else {
      return body;
    }
  }
  throw Error(ErrorCode::invalid_torrent,
              fmt::format("{} redirects more than {} times", server, maximum_redirect_count));
}

}  // namespace playhead
