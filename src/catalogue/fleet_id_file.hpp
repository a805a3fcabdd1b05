#pragma once

#include <set>

#include "cluster/state_files.hpp"
#include "core/future.hpp"
#include "core/ids.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// Remembers the id that this host's etcd last had, so that the fleet keeps it if etcd loses its data while all hosts
/// are stopped. It applies only to the same host at the same etcd: a disk that is moved or copied to a trial fleet must
/// not give that the identity of its original.
class FleetIdFile {
 public:
  /// Each of `etcd_locations` is an endpoint with the key prefix.
  FleetIdFile(EventLoop& loop, StateFiles files, HostId host, std::set<std::string> etcd_locations);

  /// Returns an empty id if the file is missing or does not apply.
  const std::string& get_fleet_id() const { return fleet_id_; }
  /// Logs a failure, which the next call tries to mend.
  Task<> save_fleet_id(std::string fleet_id);

 private:
  EventLoop& loop_;
  StateFiles files_;
  HostId host_;
  std::set<std::string> etcd_locations_;
  std::string fleet_id_;
  Json saved_content_;
  Semaphore mutex_{loop_, 1};
};

}  // namespace playhead
