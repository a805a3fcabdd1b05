#pragma once

#include "edge/api_request.hpp"
#include "members/member_store.hpp"

namespace playhead {

// The handlers of /v1/member-state, for backups. An entry is a shard.
Task<HttpResponse> export_member_state(EventLoop& loop, MemberStore& members, const ApiRequest& request);
Task<HttpResponse> restore_member_state(EventLoop& loop, MemberStore& members, const ApiRequest& request);

}  // namespace playhead
