#pragma once

#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Compares this host's system clock with those of a few other hosts. The constructor registers its RPC method.
class FleetClock {
 public:
  FleetClock(Rpc& rpc, Membership& membership);

  /// Returns the Unix time by the median of the clocks that answer, this host's included. Of two, it is the later.
  Task<double> fetch_time_s();

 private:
  Rpc& rpc_;
  Membership& membership_;
};

}  // namespace playhead
