#pragma once

#include "cluster/membership.hpp"
#include "core/expiring_set.hpp"
#include "edge/router.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

class Handover;

/// Drains a host without stopping it, and reports what would be lost or interrupted if it were switched off now. The
/// other roles move their work and copies away from any draining host. A restart ends the retirement.
class RetirementApi {
 public:
  /// `handover` is null in tests without a library. For `describe_roles`, see StatusApi.
  RetirementApi(Rpc& rpc, Membership& membership, Handover* handover, std::function<Json()> describe_roles);

  /// Starts the retirement of the path's host unless that has begun, and returns its progress.
  Task<HttpResponse> retire_host(const ApiRequest& request) const;
  /// Calls `handler`, and counts the request's viewer as one of this host's until shortly after the response.
  Task<HttpResponse> track_and_handle(AccessControl::Handler handler, const ApiRequest& request);

 private:
  Task<Json> retire_local_host();
  std::int64_t count_dependent_viewers() const;

  Rpc& rpc_;
  Membership& membership_;
  Handover* handover_;
  std::function<Json()> describe_roles_;
  ExpiringSet<ViewerKey> recent_viewers_;
  /// Has an entry for each body that is being streamed.
  std::shared_ptr<std::multiset<ViewerKey>> streaming_viewers_ = std::make_shared<std::multiset<ViewerKey>>();
};

}  // namespace playhead
