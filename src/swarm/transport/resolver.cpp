#include "swarm/transport/resolver.hpp"

#include <ares.h>
#include <fmt/ranges.h>

#include "swarm/transport/socket_watcher.hpp"

namespace playhead {
namespace {

constexpr std::size_t cache_capacity = 1000;
constexpr Duration cache_time = 1min;
/// Each name server gets three queries, with timeouts of 1, 2 and 4 s.
constexpr int first_timeout_ms = 1000;
constexpr int query_count = 3;
/// How often c-ares checks those timeouts.
constexpr Duration timeout_resolution = 100ms;

using Channel = std::unique_ptr<ares_channeldata, decltype(&ares_destroy)>;

/// One lookup on a c-ares channel of its own, so that it follows the changes that a VPN makes to /etc/resolv.conf.
class DnsLookup {
 public:
  DnsLookup(EventLoop& loop, SocketBinding binding, const std::string& servers)
      : binding_(std::move(binding)), completion_(loop), watcher_(loop, [this](int descriptor, bool is_input) {
          ares_process_fd(channel_.get(), is_input ? descriptor : ARES_SOCKET_BAD,
                          is_input ? ARES_SOCKET_BAD : descriptor);
        }) {
    ares_options options{};
    options.timeout = first_timeout_ms;
    options.tries = query_count;
    options.sock_state_cb_data = &watcher_;
    options.sock_state_cb = [](void* watcher, int descriptor, int awaits_input, int awaits_output) {
      static_cast<SocketWatcher*>(watcher)->watch_socket(descriptor, awaits_input != 0, awaits_output != 0);
    };
    ares_channel channel = nullptr;
    check_status(ares_init_options(&channel, &options, ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB));
    channel_.reset(channel);
    ares_set_socket_configure_callback(channel, &DnsLookup::bind_socket, &binding_);
    if (!servers.empty()) {
      check_status(ares_set_servers_ports_csv(channel, servers.c_str()));
    }
  }

  Task<std::vector<IpAddress>> find_addresses(EventLoop& loop, std::string host) {
    // Sorting would open a socket for each address.
    const ares_addrinfo_hints hints{.ai_flags = ARES_AI_NOSORT, .ai_family = AF_UNSPEC};
    ares_getaddrinfo(channel_.get(), host.c_str(), nullptr, &hints, &DnsLookup::store_result, this);
    while (!status_) {
      co_await completion_.wait(loop.now() + timeout_resolution);
      ares_process_fd(channel_.get(), ARES_SOCKET_BAD, ARES_SOCKET_BAD);
    }
    check_status(*status_ == ARES_SUCCESS && addresses_.empty() ? ARES_ENODATA : *status_);
    co_return addresses_;
  }

 private:
  static void check_status(int status) {
    if (status != ARES_SUCCESS) {
      throw Error(ErrorCode::host_unreachable, ares_strerror(status));
    }
  }

  static int bind_socket(int descriptor, int /*type*/, void* binding) {
    try {
      static_cast<const SocketBinding*>(binding)->bind_interface(descriptor);
      return ARES_SUCCESS;
    } catch (const std::exception&) {
      return -1;
    }
  }

  static void store_result(void* context, int status, int /*timeout_count*/, ares_addrinfo* result) {
    DnsLookup& lookup = *static_cast<DnsLookup*>(context);
    const std::unique_ptr<ares_addrinfo, decltype(&ares_freeaddrinfo)> owner(result, &ares_freeaddrinfo);
    for (const ares_addrinfo_node* node = result ? result->nodes : nullptr; node; node = node->ai_next) {
      lookup.addresses_.push_back(convert_socket_address(*node->ai_addr, node->ai_addrlen).address());
    }
    lookup.status_ = status;
    lookup.completion_.notify_all();
  }

  SocketBinding binding_;
  Condition completion_;
  std::optional<int> status_;
  std::vector<IpAddress> addresses_;
  SocketWatcher watcher_;
  /// Last, because its destruction calls back.
  Channel channel_{nullptr, &ares_destroy};
};

Task<std::vector<IpAddress>> run_lookup(EventLoop& loop, SocketBinding binding, std::string servers, std::string host) {
  const bool is_bound = !binding.interface.empty();
  try {
    DnsLookup lookup(loop, std::move(binding), servers);
    co_return co_await lookup.find_addresses(loop, host);
  } catch (const Error& error) {
    const char* hint = is_bound ? " (through swarm.interface; swarm.dns_servers sets the name servers)" : "";
    throw Error(error.get_code(), fmt::format("cannot resolve {}: {}{}", host, error.what(), hint));
  }
}

}  // namespace

Resolver::Resolver(EventLoop& loop, const AddressFilter& filter, SocketBinding binding,
                   std::vector<std::string> dns_servers)
    : loop_(loop),
      filter_(filter),
      binding_(std::move(binding)),
      dns_servers_(std::move(dns_servers)),
      cache_(cache_capacity) {}

Task<std::vector<Endpoint>> Resolver::resolve(HostAndPort name, std::stop_token stop) {
  filter_.check_host_name(name.host);
  binding_.check_interface();
  const std::vector<IpAddress> addresses = co_await find_addresses(name.host, std::move(stop));
  std::vector<Endpoint> endpoints;
  for (const IpAddress& address : addresses) {
    if (const Endpoint endpoint = normalize_endpoint(address, name.port); filter_.allows(endpoint)) {
      endpoints.push_back(endpoint);
    }
  }
  if (endpoints.empty()) {
    // This throws the reason, unless the local port that the filter found in use has been released meanwhile.
    filter_.check_endpoint(endpoints.emplace_back(normalize_endpoint(addresses.front(), name.port)));
  }
  co_return endpoints;
}

Task<std::vector<IpAddress>> Resolver::find_addresses(std::string host, std::stop_token stop) {
  boost::system::error_code parse_error;
  if (const IpAddress address = boost::asio::ip::make_address(host, parse_error); !parse_error) {
    co_return std::vector{address};
  }
  std::optional<CacheEntry> entry = cache_.find(host);
  if (!entry || loop_.now() > entry->expiry) {
    const std::string servers = fmt::to_string(fmt::join(dns_servers_, ","));
    entry = {start_task(loop_, run_lookup(loop_, binding_, servers, host)), loop_.now() + cache_time};
    cache_.insert(host, *entry, 1);
  }
  try {
    co_return co_await entry->addresses.get(no_deadline, stop);
  } catch (const Error&) {
    if (!stop.stop_requested()) {
      cache_.erase(host);
    }
    throw;
  }
}

void check_dns_server(const std::string& server) {
  ares_channel channel = nullptr;
  const bool is_open = ares_init_options(&channel, nullptr, 0) == ARES_SUCCESS;
  const Channel owner(channel, &ares_destroy);
  if (server.empty() || (is_open && ares_set_servers_ports_csv(channel, server.c_str()) != ARES_SUCCESS)) {
    throw Error(ErrorCode::bad_request, fmt::format(R"("{}" is no ADDRESS or ADDRESS:PORT)", server));
  }
}

std::vector<Endpoint> select_endpoints(std::vector<Endpoint> endpoints, IpVersion version) {
  std::erase_if(endpoints, [version](const Endpoint& endpoint) { return get_ip_version(endpoint) != version; });
  return endpoints;
}

}  // namespace playhead
