#pragma once

#include <deque>

#include "net/http_client.hpp"
#include "sim/fleet/logged_process.hpp"
#include "sim/fleet/partition_relay.hpp"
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
};

struct FleetHost {
  std::string url;
  HostId id;
  std::filesystem::path data_directory;
  std::unique_ptr<LoggedProcess> process;
};

/// etcd and the hosts, as processes on this machine's loopback interface. Destruction kills them and removes their
/// data.
class Fleet {
 public:
  /// Assigns addresses, directories and cores, and starts nothing.
  Fleet(EventLoop& loop, FleetOptions options);

  /// Returns once every host is ready and knows the others.
  Task<> start();
  /// Throws if a process has ended by itself.
  void check_processes();
  /// Kills all processes.
  void kill();

  std::string make_token(const std::string& role) const;
  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_secret_path() const { return directory_ / "secret"; }
  std::vector<FleetHost>& get_hosts() { return hosts_; }
  /// Absent for a single host and for isolated hosts.
  std::optional<LoggedProcess>& get_etcd() { return etcd_; }
  /// Requires `allows_partitions`.
  void set_partition(const std::vector<int>& host_indexes);

 private:
  std::string configure_etcd();
  void configure_host(int index, const std::string& etcd_url, std::vector<int> cpus);
  Task<> wait_for_reply(HttpRequest request, std::string expected_text);

  EventLoop& loop_;
  FleetOptions options_;
  HttpClient http_;
  std::filesystem::path directory_;
  Subscription directory_removal_;
  std::optional<PartitionRelay> relay_;
  std::optional<LoggedProcess> etcd_;
  std::vector<FleetHost> hosts_;
};

}  // namespace playhead::sim
