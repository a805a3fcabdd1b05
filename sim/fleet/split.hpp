#pragma once

#include <optional>

#include "net/url.hpp"

namespace playhead::sim {

/// The members listen on the first ports of the first client machine.
inline constexpr int max_etcd_member_count = 5;

/// How a run is divided into parts, one per machine. Each part derives its share, and
/// every host's address, from these values and the workload. Without machines, one part runs everything.
struct Split {
  bool is_enabled() const { return !host_machines.empty(); }
  bool is_host_part() const { return part_index < host_machines.size(); }
  int get_part_count() const;
  /// Throws ErrorCode::bad_request unless a fleet of `host_count` hosts can be divided like this.
  void validate(int host_count) const;

  bool runs_etcd() const { return part_index == host_machines.size(); }
  bool runs_host(std::size_t host_index) const;
  bool runs_swarm(std::size_t film_index) const { return runs_client(film_index); }
  /// A film's first viewers run beside its swarm, and further ones are spread over the client machines.
  bool runs_viewer(std::size_t film_index, std::size_t index_in_film) const;

  // These require is_enabled().
  /// Returns the IPv4 address of this part's machine.
  std::string resolve_local_address() const;
  /// Returns the wildcard address, unless the machine's address is a loopback address.
  std::string resolve_bind_address() const;
  HostPort get_etcd_address(int member_index) const {
    return {client_machines.at(0), static_cast<std::uint16_t>(first_port + member_index)};
  }
  /// `port_offset` is 0 for the host and 1 for its network relay.
  HostPort get_host_address(std::size_t host_index, int port_offset) const;

  /// Names or IPv4 addresses. The parts are numbered in this order.
  std::vector<std::string> host_machines;
  std::vector<std::string> client_machines;
  std::size_t part_index = 0;
  /// The Unix time at which the workload starts.
  std::optional<double> start_time_s;
  /// Off, because the hosts' own load can cause such an outage, which would then hide its effects. Turn it on for many
  /// hosts on each of many virtual machines, of which some always stall. See journal/machine-outages.md.
  bool excuses_outages = false;
  /// The machines' network has the workload's round trips and link rates, so no relay adds them.
  bool has_real_network = false;
  /// The inclusive range of the ports that each part may listen on.
  std::uint16_t first_port = 3000;
  std::uint16_t last_port = 16000;

 private:
  bool runs_client(std::size_t number) const;
};

}  // namespace playhead::sim
