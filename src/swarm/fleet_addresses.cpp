#include "swarm/fleet_addresses.hpp"

#include <ranges>

#include <boost/asio/io_context.hpp>

#include "core/failure_policy.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration resolution_timeout = 1s;
constexpr Duration refresh_interval = 10s;
/// Limits a host of a large fleet to ten lookups a second.
constexpr Duration refresh_delay_per_name = 100ms;
/// An answer may have only some of a name's addresses, and a server may keep its previous address for a while.
constexpr Duration omitted_endpoint_lifetime = 1h;

std::vector<IpAddress> query_system_resolver(boost::asio::io_context& context, const std::string& name) {
  boost::system::error_code error;
  std::vector<IpAddress> addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(name, "", error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (error) {
    throw Error(ErrorCode::host_unreachable, fmt::format("cannot resolve {}: {}", name, error.message()));
  }
  return addresses;
}

}  // namespace

FleetAddresses::FleetAddresses(EventLoop& loop, std::function<void(std::set<Endpoint>)> on_change,
                               NameLookup look_up_name)
    : loop_(loop),
      on_change_(std::move(on_change)),
      look_up_name_(look_up_name ? std::move(look_up_name)
                                 : std::bind_front(&query_system_resolver, std::ref(loop.get_io_context()))) {}

void FleetAddresses::set_addresses(std::vector<std::string> addresses) {
  for (std::string& address : addresses) {
    if (addresses_.insert(address).second) {
      new_addresses_.push_back(std::move(address));
    }
  }
  if (!new_addresses_.empty() && resolution_) {
    start_resolution();
  }
}

void FleetAddresses::start_resolution() {
  // Numeric addresses come first, so that a slow name does not delay them.
  for (const std::string& address : std::exchange(new_addresses_, {})) {
    try {
      const HostAndPort authority = parse_authority(address);
      boost::system::error_code error;
      const IpAddress numeric_address = boost::asio::ip::make_address(authority.host, error);
      if (error) {
        if (ports_by_name_[authority.host].insert(authority.port).second &&
            std::ranges::count(new_names_, authority.host) == 0) {
          new_names_.push_back(authority.host);
        }
      } else if (numeric_endpoints_.insert(normalize_endpoint(numeric_address, authority.port)).second) {
        has_unpublished_change_ = true;
      }
    } catch (const Error& error) {
      report_failure("fleet_addresses_unresolved", error);
    }
  }
  publish_endpoints();
  if (!ports_by_name_.empty() && !std::exchange(is_refreshing_, true)) {
    loop_.supervise("swarm.refresh_fleet_addresses", [this] { return refresh_periodically(); });
  }
  if (resolution_ && !resolution_->is_ready()) {
    return;
  }
  resolution_ = start_task(loop_, resolve_new_names());
  deadline_ = loop_.now() + resolution_timeout;
}

Task<> FleetAddresses::resolve() {
  if (!resolution_) {
    start_resolution();
  }
  try {
    co_await resolution_->get(deadline_);
  } catch (const Error& error) {
    report_failure("fleet_addresses_unresolved", error);
  }
}

Task<> FleetAddresses::resolve_new_names() {
  while (!new_names_.empty()) {
    const std::string name = std::move(new_names_.front());
    new_names_.pop_front();
    try {
      co_await resolve_name(name);
    } catch (const Error& error) {
      report_failure("fleet_addresses_unresolved", error);
    }
  }
}

Task<> FleetAddresses::refresh_periodically() {
  while (true) {
    co_await loop_.sleep_for(refresh_interval);
    for (const std::string& name : std::views::keys(ports_by_name_)) {
      try {
        co_await resolve_name(name);
      } catch (const Error& error) {
        log_debug("fleet_addresses_unresolved", {{"reason", error.what()}});
      }
      co_await loop_.sleep_for(refresh_delay_per_name);
    }
  }
}

Task<> FleetAddresses::resolve_name(std::string name) {
  const std::vector<IpAddress> addresses = co_await run_blocking(loop_, [&] { return look_up_name_(name); });
  std::map<Endpoint, TimePoint>& times = answer_times_[name];
  for (const IpAddress& address : addresses) {
    for (const std::uint16_t port : ports_by_name_.at(name)) {
      if (times.insert_or_assign(normalize_endpoint(address, port), loop_.now()).second) {
        has_unpublished_change_ = true;
      }
    }
  }
  const auto has_expired = [&](const auto& entry) { return entry.second + omitted_endpoint_lifetime < loop_.now(); };
  if (std::erase_if(times, has_expired) > 0) {
    has_unpublished_change_ = true;
  }
  publish_endpoints();
}

void FleetAddresses::publish_endpoints() {
  if (std::exchange(has_unpublished_change_, false)) {
    std::set<Endpoint> endpoints = numeric_endpoints_;
    for (const auto& [name, times] : answer_times_) {
      std::ranges::copy(std::views::keys(times), std::inserter(endpoints, endpoints.end()));
    }
    on_change_(std::move(endpoints));
  }
}

}  // namespace playhead
