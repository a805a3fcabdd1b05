#pragma once

#include "edge/api_request.hpp"
#include "edge/viewing_table.hpp"

namespace playhead {

/// Reports the state of this host and of the fleet. A page of hosts costs one call per host on that page.
class StatusApi {
 public:
  StatusApi(EdgeContext& context, ViewingTable& viewings);

  Task<HttpResponse> get_health(const ApiRequest& request);
  Task<HttpResponse> get_metrics(const ApiRequest& request);
  Task<HttpResponse> get_placement(const ApiRequest& request) const;
  Task<HttpResponse> list_hosts(const ApiRequest& request);

 private:
  std::int64_t count_held_requests() const;
  Task<RpcMessage> describe_host(RpcMessage request, RpcContext call);

  EdgeContext& context_;
  ViewingTable& viewings_;
};

}  // namespace playhead
