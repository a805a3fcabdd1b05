#include "sim/fleet/split.hpp"

#include <set>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "core/error.hpp"

namespace playhead::sim {
namespace {

namespace ip = boost::asio::ip;

constexpr std::size_t ports_per_host = 2;
constexpr std::size_t viewer_group_size = 50;
/// With more client machines than this, the first runs only etcd.
constexpr std::size_t max_clients_beside_etcd = 8;

}  // namespace

int Split::get_part_count() const {
  return std::max(1, static_cast<int>(host_machines.size() + client_machines.size()));
}

void Split::validate(int host_count) const {
  if (!is_enabled()) {
    return;
  }
  std::set<std::string> machines(host_machines.begin(), host_machines.end());
  machines.insert(client_machines.begin(), client_machines.end());
  if (std::ssize(machines) != get_part_count()) {
    throw Error(ErrorCode::bad_request, "--host-machines and --client-machines must not name a machine twice");
  }
  if (part_index >= machines.size()) {
    throw Error(ErrorCode::bad_request, fmt::format("--part must be below {}, got {}", machines.size(), part_index));
  }
  const std::size_t port_count = ports_per_host * (host_count / host_machines.size() + 1);
  if (first_port + port_count > last_port) {
    throw Error(ErrorCode::bad_request,
                fmt::format("--last-port must be at least {}, got {}", first_port + port_count, last_port));
  }
}

bool Split::runs_host(std::size_t host_index) const {
  return !is_enabled() || host_index % host_machines.size() == part_index;
}

bool Split::runs_viewer(std::size_t film_index, std::size_t index_in_film) const {
  return runs_client(film_index + index_in_film / viewer_group_size);
}

bool Split::runs_client(std::size_t number) const {
  const std::size_t first = client_machines.size() > max_clients_beside_etcd ? 1 : 0;
  return !is_enabled() || host_machines.size() + first + number % (client_machines.size() - first) == part_index;
}

std::string Split::resolve_local_address() const {
  const std::string& machine =
      is_host_part() ? host_machines[part_index] : client_machines.at(part_index - host_machines.size());
  boost::asio::io_context io_context;
  return ip::tcp::resolver(io_context).resolve(ip::tcp::v4(), machine, "").begin()->endpoint().address().to_string();
}

std::string Split::resolve_bind_address() const {
  const std::string address = resolve_local_address();
  return ip::make_address(address).is_loopback() ? address : "0.0.0.0";
}

HostPort Split::get_host_address(std::size_t host_index, int port_offset) const {
  return {host_machines[host_index % host_machines.size()],
          static_cast<std::uint16_t>(first_port + ports_per_host * (host_index / host_machines.size()) + port_offset)};
}

}  // namespace playhead::sim
