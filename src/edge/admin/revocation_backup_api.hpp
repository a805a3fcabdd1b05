#pragma once

#include "catalogue/revocations.hpp"
#include "edge/api_request.hpp"

namespace playhead {

inline constexpr std::size_t max_restored_revocation_count = 100;

// The handlers of /v1/revocation-state, which has every revocation with its original time.
Task<HttpResponse> export_revocations(Revocations& revocations, const ApiRequest& request);
/// It is a join, so it can be repeated and undoes no later revocation.
Task<HttpResponse> restore_revocations(EventLoop& loop, Revocations& revocations, const ApiRequest& request);

}  // namespace playhead
