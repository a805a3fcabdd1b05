#include "swarm/transport/http_fetcher.hpp"

#include <charconv>
#include <map>

#include <boost/algorithm/string/replace.hpp>
#include <curl/curl.h>

#include "core/file.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "swarm/client_identity.hpp"
#include "swarm/transport/socket_watcher.hpp"

namespace playhead {
namespace {

constexpr int maximum_redirect_count = 5;
constexpr long connect_timeout_s = 10;
constexpr long transfer_silence_timeout_s = 15;
/// For a request without a range.
constexpr long total_timeout_s = 30;
constexpr std::int64_t maximum_redirect_body_size = 64 << 10;
constexpr Duration maximum_retry_delay = 24h;
constexpr std::size_t remembered_server_count = 1000;

using StringList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

StringList make_string_list(const std::string& text) {
  return {curl_slist_append(nullptr, text.c_str()), &curl_slist_free_all};
}

}  // namespace

std::string escape_url_component(std::string_view text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, std::string(text).c_str(), static_cast<int>(text.size())), &curl_free);
  return escaped.get();
}

std::string unescape_url_component(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> unescaped(curl_easy_unescape(nullptr, text.c_str(), 0, nullptr),
                                                              &curl_free);
  return unescaped.get();
}

/// Runs libcurl's multi interface on the loop.
class HttpFetcher::Driver {
 public:
  explicit Driver(EventLoop& loop)
      : loop_(loop), watcher_(loop, [this](int descriptor, bool is_input) {
          run_action(descriptor, is_input ? CURL_CSELECT_IN : CURL_CSELECT_OUT);
        }) {
    curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_.get(), CURLMOPT_TIMERDATA, this);
    curl_multi_setopt(
        multi_.get(), CURLMOPT_SOCKETFUNCTION, +[](CURL*, int descriptor, int events, void* driver, void*) {
          static_cast<Driver*>(driver)->watcher_.watch_socket(descriptor, (events & CURL_POLL_IN) != 0,
                                                              (events & CURL_POLL_OUT) != 0);
          return 0;
        });
    curl_multi_setopt(
        multi_.get(), CURLMOPT_TIMERFUNCTION, +[](CURLM*, long delay_ms, void* driver) {
          static_cast<Driver*>(driver)->set_timer(std::chrono::milliseconds(delay_ms));
          return 0;
        });
  }

  Task<CURLcode> perform(CURL* handle, std::stop_token stop) {
    const Future<CURLcode> result(loop_);
    results_.emplace(handle, result);
    curl_multi_add_handle(multi_.get(), handle);
    const ScopeExit on_exit([this, handle] {
      curl_multi_remove_handle(multi_.get(), handle);
      results_.erase(handle);
    });
    co_return co_await result.get(no_deadline, std::move(stop));
  }

 private:
  void set_timer(Duration delay) {
    timer_ = delay < 0s ? Subscription()
                        : loop_.schedule(loop_.now() + delay, [this] { run_action(CURL_SOCKET_TIMEOUT, 0); });
  }

  void run_action(int descriptor, int events) {
    int count = 0;
    curl_multi_socket_action(multi_.get(), descriptor, events, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
      results_.at(message->easy_handle).set_value(message->data.result);
    }
  }

  EventLoop& loop_;
  std::map<CURL*, Future<CURLcode>> results_;
  SocketWatcher watcher_;
  Subscription timer_;
  /// Last, because its destruction calls back.
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(), &curl_multi_cleanup};
};

/// One request, without redirects.
class HttpFetcher::Transfer {
 public:
  Transfer(const HttpFetcher& fetcher, const std::string& url, const std::vector<Endpoint>& endpoints,
           const Request& request, const BodyReceiver& receive_body, std::stop_token stop)
      : fetcher_(fetcher), range_(request.range), receive_body_(receive_body), stop_(std::move(stop)) {
    CURL* handle = get_handle();
    curl_easy_setopt(handle, CURLOPT_URL, boost::replace_all_copy(url, " ", "%20").c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_USERAGENT, client_name);
    // Through a proxy from the environment, the filter would see only the proxy's address.
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    set_endpoints(endpoints);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, connect_timeout_s);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, transfer_silence_timeout_s);
    curl_easy_setopt(handle, CURLOPT_SHARE, request.connections.get());
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, request.connections ? 0L : 1L);
    if (range_) {
      curl_easy_setopt(handle, CURLOPT_RANGE, fmt::format("{}-{}", range_->begin, range_->end - 1).c_str());
    } else {
      curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, "");
      curl_easy_setopt(handle, CURLOPT_TIMEOUT, total_timeout_s);
    }
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETDATA, this);
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, &Transfer::open_socket);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &Transfer::write_body);
  }

  CURL* get_handle() const { return handle_.get(); }

  /// Returns null unless the response is a redirect.
  const char* find_redirect() const {
    char* location = nullptr;
    curl_easy_getinfo(get_handle(), CURLINFO_REDIRECT_URL, &location);
    return location;
  }

  Duration get_retry_delay() const {
    curl_off_t delay_s = 0;
    curl_easy_getinfo(get_handle(), CURLINFO_RETRY_AFTER, &delay_s);
    return get_status() >= 400 ? std::clamp<curl_off_t>(delay_s, 0, maximum_retry_delay / 1s) * 1s : 0s;
  }

  /// Throws if the request has failed, and otherwise delivers the rest of the body.
  void finish_response(CURLcode code) const {
    if (failure_ && (code == CURLE_WRITE_ERROR || code == CURLE_COULDNT_CONNECT)) {
      std::rethrow_exception(failure_);
    }
    if (code != CURLE_OK) {
      throw Error(ErrorCode::host_unreachable, curl_easy_strerror(code));
    }
    check_status();
    if (range_ && received_size_ != range_->size() && (received_size_ == 0 || get_status() != 206)) {
      throw Error(ErrorCode::host_unreachable, "the response is shorter than the requested range");
    }
    deliver_body(unconfirmed_body_);
  }

 private:
  /// Makes libcurl connect to `endpoints` under an alias, whatever the URL names, and look nothing up itself.
  void set_endpoints(const std::vector<Endpoint>& endpoints) {
    std::string addresses;
    for (const Endpoint& endpoint : endpoints) {
      const std::string text = format_endpoint(endpoint);
      addresses += (addresses.empty() ? "" : ",") + text.substr(0, text.rfind(':'));
    }
    const std::string alias = fmt::format("a{:x}.invalid:{}", compute_checksum(addresses), endpoints.front().port());
    connect_target_ = make_string_list("::" + alias);
    alias_addresses_ = make_string_list(fmt::format("+{}:{}", alias, addresses));
    curl_easy_setopt(get_handle(), CURLOPT_CONNECT_TO, connect_target_.get());
    curl_easy_setopt(get_handle(), CURLOPT_RESOLVE, alias_addresses_.get());
    curl_easy_setopt(get_handle(), CURLOPT_RESOLVER_START_FUNCTION, +[](void*, void*, void*) { return 1; });
  }

  static int open_socket(void* context, curlsocktype /*purpose*/, curl_sockaddr* address) {
    Transfer& transfer = *static_cast<Transfer*>(context);
    try {
      FileDescriptor socket(
          check_system_call(::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol), "socket"));
      transfer.fetcher_.binding_.bind_outgoing_socket(socket.get());
      return socket.release();
    } catch (const std::exception&) {
      transfer.failure_ = std::current_exception();
      return CURL_SOCKET_BAD;
    }
  }

  static std::size_t write_body(char* data, std::size_t /*unit_size*/, std::size_t size, void* context) {
    Transfer& transfer = *static_cast<Transfer*>(context);
    transfer.received_size_ += static_cast<std::int64_t>(size);
    if (transfer.get_status() / 100 == 3 && transfer.received_size_ <= maximum_redirect_body_size) {
      return size;
    }
    try {
      if (transfer.range_) {
        transfer.check_status();
      }
      if (transfer.range_ && transfer.received_size_ > transfer.range_->size()) {
        throw Error(ErrorCode::host_unreachable, "the server does not support range requests");
      }
      if (transfer.range_ && transfer.get_status() == 200 && transfer.get_content_length() != transfer.range_->size()) {
        transfer.unconfirmed_body_.append(data, size);
      } else {
        transfer.deliver_body({data, size});
      }
      return size;
    } catch (const std::exception&) {
      transfer.failure_ = std::current_exception();
      return CURL_WRITEFUNC_ERROR;
    }
  }

  void deliver_body(std::string_view bytes) const {
    if (!bytes.empty() && !stop_.stop_requested()) {
      receive_body_(bytes);
    }
  }

  /// Returns -1 if the response has no Content-Length.
  std::int64_t get_content_length() const {
    curl_off_t length = -1;
    curl_easy_getinfo(get_handle(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    return length;
  }

  /// Returns the complete length that Content-Range states, if any.
  std::optional<std::int64_t> find_resource_size() const {
    curl_header* header = nullptr;
    if (curl_easy_header(get_handle(), "Content-Range", 0, CURLH_HEADER, -1, &header) != CURLHE_OK) {
      return std::nullopt;
    }
    const std::string_view value = header->value;
    const std::string_view digits = value.substr(value.rfind('/') + 1);
    std::int64_t size = 0;
    return std::from_chars(digits.begin(), digits.end(), size).ec == std::errc() ? std::optional(size) : std::nullopt;
  }

  long get_status() const {
    long status = 0;
    curl_easy_getinfo(get_handle(), CURLINFO_RESPONSE_CODE, &status);
    return status;
  }

  void check_status() const {
    const long status = get_status();
    if (status == 200 && range_ && range_->begin > 0) {
      throw Error(ErrorCode::host_unreachable, "the server does not support range requests");
    }
    if (status == 206 && range_ && find_resource_size().value_or(range_->end) < range_->end) {
      throw Error(ErrorCode::host_unreachable, "the file on the server ends before the requested range does");
    }
    if (status != 200 && status != 206) {
      const ErrorCode code = status == 401 || status == 403 ? ErrorCode::unauthorized : ErrorCode::host_unreachable;
      throw Error(status == 404 || status == 410 ? ErrorCode::not_found : code, fmt::format("HTTP status {}", status));
    }
  }

  const HttpFetcher& fetcher_;
  std::optional<ByteRange> range_;
  const BodyReceiver& receive_body_;
  std::stop_token stop_;
  std::int64_t received_size_ = 0;
  /// The body of a response that ignores the range. It may be an error page, until its size proves to be the range's.
  std::string unconfirmed_body_;
  std::exception_ptr failure_;
  StringList connect_target_{nullptr, &curl_slist_free_all};
  StringList alias_addresses_{nullptr, &curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), &curl_easy_cleanup};
};

HttpFetcher::HttpFetcher(EventLoop& loop, Resolver& resolver, SocketBinding binding)
    : loop_(loop),
      resolver_(resolver),
      binding_(std::move(binding)),
      retry_times_(remembered_server_count),
      driver_(std::make_unique<Driver>(loop)) {}

HttpFetcher::~HttpFetcher() = default;

HttpFetcher::ConnectionCache HttpFetcher::make_connection_cache() {
  ConnectionCache cache(curl_share_init(), &curl_share_cleanup);
  curl_share_setopt(cache.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_CONNECT);
  return cache;
}

TimePoint HttpFetcher::get_retry_time(const std::string& url) {
  return retry_times_.find(parse_authority(url)).value_or(TimePoint());
}

Task<std::string> HttpFetcher::fetch(Request request, BodyReceiver receive_body, std::stop_token stop) {
  std::string url = request.url;
  for (int redirect_count = 0; redirect_count <= maximum_redirect_count; ++redirect_count) {
    if (const Duration delay = get_retry_time(url) - loop_.now(); delay > 0s) {
      throw Error(ErrorCode::host_unreachable, fmt::format("the server's Retry-After lasts {} s more", delay / 1s + 1));
    }
    std::vector<Endpoint> endpoints = co_await resolver_.resolve(parse_authority(url), stop);
    if (request.ip_version && !select_endpoints(endpoints, *request.ip_version).empty()) {
      endpoints = select_endpoints(endpoints, *request.ip_version);
    }
    Transfer transfer(*this, url, endpoints, request, receive_body, stop);
    const CURLcode code = co_await driver_->perform(transfer.get_handle(), stop);
    if (const Duration delay = transfer.get_retry_delay(); delay > 0s) {
      retry_times_.insert(parse_authority(url), loop_.now() + delay, 1);
      retry_times_.insert(parse_authority(request.url), loop_.now() + delay, 1);
    }
    if (const char* location = transfer.find_redirect()) {
      url = location;
    } else {
      transfer.finish_response(code);
      co_return url;
    }
  }
  throw Error(ErrorCode::host_unreachable, fmt::format("more than {} redirects", maximum_redirect_count));
}

}  // namespace playhead
