#pragma once

#include <functional>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Tells a film's owner whether the film has viewers. An owner that has been paused or cut off does not know that
/// another host has taken them over, so it asks the hosts that follow it in the film's rendezvous order.
class ViewerPoll {
 public:
  /// `has_viewers` answers for this host.
  ViewerPoll(Rpc& rpc, Membership& membership, std::function<bool(const FilmId&)> has_viewers);

  /// Calls at most 10 hosts. One that does not answer counts as having viewers until it is suspected, and then the next
  /// in the order replaces it. Returns true while most of the fleet is unreachable.
  Task<bool> may_have_viewers(std::shared_ptr<const FilmSummary> film);

 private:
  Task<bool> poll_host(HostId host, FilmId film);

  Rpc& rpc_;
  Membership& membership_;
  std::function<bool(const FilmId&)> has_viewers_;
};

}  // namespace playhead
