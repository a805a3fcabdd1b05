#pragma once

#include <deque>

#include "sim/fleet/admin_client.hpp"
#include "sim/fleet/logged_process.hpp"
#include "sim/fleet/network_relay.hpp"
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
  /// The faults for which the fleet must be prepared. A host of a `start_hosts` fault is absent at first.
  std::vector<Fault> faults;
  std::uint64_t seed = 0;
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
  /// Its `cluster.site`; empty with one site, or if the proxy's build lacks the setting.
  std::string site;
  bool is_initially_absent = false;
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
  /// Returns the hosts of all parts that run from the start.
  std::vector<const FleetHost*> list_initial_hosts() const;
  /// Empty for a single host, for isolated hosts, and if another part of a split run has etcd.
  std::deque<LoggedProcess>& get_etcd_members() { return etcd_members_; }
  /// Returns null if the site has no member, or another part of a split run has etcd.
  LoggedProcess* find_etcd_member(int site_index);
  /// The members' URLs, separated by commas. Empty for a single host and for isolated hosts.
  const std::string& get_etcd_url() const { return etcd_url_; }
  /// Cuts the hosts off from the others while the result lives. This and the next two require a matching fault in
  /// FleetOptions::faults.
  Subscription add_partition(const std::vector<int>& host_indexes);
  void set_loss_probability(int host_index, double probability);
  void set_sync_delay(int host_index, Duration delay) const;

 private:
  /// Returns whether a `slow_host` fault of `cause` may strike the host.
  bool may_become_slow(int host_index, SlowCause cause) const;
  std::filesystem::path get_sync_delay_path(int host_index) const;
  void configure_relay();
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
  bool has_site_labels_ = false;
  std::optional<NetworkRelay> relay_;
  std::deque<LoggedProcess> etcd_members_;
  std::string etcd_url_;
  std::vector<FleetHost> hosts_;
};

}  // namespace playhead::sim
