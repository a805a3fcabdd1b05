#pragma once

#include "core/interval_set.hpp"
#include "swarm/transport/address_filter.hpp"

namespace playhead {

/// Percent-encodes every byte but the unreserved characters.
std::string escape_url_component(std::string_view text);

/// The HTTP and HTTPS client for trackers and web seeds. It reuses connections, follows redirects, and contacts only
/// addresses that the filter allows. Its messages name no path or query, which may hold a passkey.
class HttpFetcher {
 public:
  /// May throw, which ends the transfer.
  using BodyReceiver = std::function<void(std::string_view)>;

  /// Connections are made from `source_address`, unless that is unspecified.
  HttpFetcher(EventLoop& loop, const AddressFilter& filter, IpAddress source_address);
  HttpFetcher(const HttpFetcher&) = delete;
  HttpFetcher& operator=(const HttpFetcher&) = delete;
  ~HttpFetcher();

  /// Passes the body, or exactly the bytes of `range`, to `receive_body` until `stop` is requested. Returns the URL
  /// after redirects. Throws ErrorCode::forbidden if the filter refuses, ErrorCode::not_found for the statuses 404 and
  /// 410, and otherwise ErrorCode::host_unreachable.
  Task<std::string> fetch(std::string url, std::optional<ByteRange> range, BodyReceiver receive_body,
                          std::stop_token stop);

 private:
  class Driver;
  class Transfer;

  const AddressFilter& filter_;
  IpAddress source_address_;
  std::unique_ptr<Driver> driver_;
};

}  // namespace playhead
