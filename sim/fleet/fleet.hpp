#pragma once

#include "sim/fleet/admin_client.hpp"
#include "sim/fleet/logged_process.hpp"
#include "sim/fleet/partition_relay.hpp"
#include "sim/fleet/split.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

struct FleetOptions {
  HostsSpec hosts;
  std::filesystem::path playhead_binary = get_executable_directory() / "playhead";
  /// The fleet keeps its data in a new directory below this one.
  std::filesystem::path work_directory = "/var/tmp";
  /// The fleet's own directory if empty.
  std::filesystem::path log_directory;
  /// The hosts run without etcd and do not know each other.
  bool is_isolated = false;
  bool allows_partitions = false;
  /// Each is "key=value" for `playhead serve --set`.
  std::vector<std::string> settings;
  /// Settings that are left out if `playhead_binary` rejects them, as an older build does. `settings` override them.
  std::vector<std::string> optional_settings;
  /// A new secret is generated if empty.
  std::filesystem::path secret_file;
  Split split;
};

struct FleetHost {
  int index = 0;
  std::string url;
  HostId id;
  std::filesystem::path data_directory;
  /// Null if another part of a split run has the host.
  std::unique_ptr<LoggedProcess> process;
};

/// etcd and the hosts as processes, on loopback unless the run is split. Destruction kills them and removes their data.
class Fleet {
 public:
  /// Assigns addresses, directories and cores, and starts etcd.
  Fleet(EventLoop& loop, FleetOptions options);

  /// Returns once every local host is ready and knows the whole fleet.
  Task<> start();
  /// Returns whether the build that the hosts run knows `setting`, which is "key=value".
  bool accepts_setting(const std::string& setting) const;
  /// Throws if a process has ended by itself.
  void check_processes();
  /// Kills all processes.
  void kill();

  std::string make_token(const std::string& role) const;
  const std::filesystem::path& get_directory() const { return directory_; }
  const std::filesystem::path& get_secret_path() const { return options_.secret_file; }
  AdminClient& get_admin_client() { return *admin_; }
  const std::vector<FleetHost>& get_hosts() const { return hosts_; }
  std::vector<const FleetHost*> list_local_hosts() const;
  /// Absent for a single host, for isolated hosts, and if another part of a split run has it.
  std::optional<LoggedProcess>& get_etcd() { return etcd_; }
  /// Empty for a single host and for isolated hosts.
  const std::string& get_etcd_url() const { return etcd_url_; }
  /// Cuts the hosts off from the others while the result lives. Requires `allows_partitions`.
  Subscription add_partition(const std::vector<int>& host_indexes);

 private:
  std::string configure_etcd();
  void add_host(int index, std::vector<std::vector<int>>& free_cpu_sets);
  void configure_process(FleetHost& host, const HostPort& bind_address, std::vector<int> cpus);
  HostPort get_bind_address(const HostPort& address) const;
  Task<> wait_for_convergence(const FleetHost& host, TimePoint deadline);

  EventLoop& loop_;
  FleetOptions options_;
  std::optional<AdminClient> admin_;
  std::filesystem::path directory_;
  Subscription directory_removal_;
  std::optional<PartitionRelay> relay_;
  std::optional<LoggedProcess> etcd_;
  std::string etcd_url_;
  std::vector<FleetHost> hosts_;
};

}  // namespace playhead::sim
