#pragma once

#include "cluster/etcd/etcd.hpp"
#include "sim/fleet/split.hpp"

namespace playhead::sim {

/// Lets the parts of a split run wait for each other, through the fleet's etcd.
class PartBarrier {
 public:
  PartBarrier(EventLoop& loop, const Split& split);

  /// Waits until every part has reached `step`, and returns a Unix time shortly after that, the same in each part.
  /// Throws ErrorCode::timeout, naming the missing parts.
  Task<double> wait_for_parts(std::string step);
  /// Waits as wait_for_parts() does, and returns the `value` of each part.
  Task<std::vector<Json>> exchange_values(std::string step, Json value);

 private:
  EventLoop& loop_;
  const Split& split_;
  std::unique_ptr<Etcd> etcd_;
};

}  // namespace playhead::sim
