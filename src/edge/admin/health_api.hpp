#pragma once

#include "catalogue/catalogue.hpp"
#include "edge/admin/health_collector.hpp"
#include "edge/api_request.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Reports the state of the whole fleet and of its films. No report starts an owner, a download or an encoder.
class HealthApi {
 public:
  HealthApi(Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
            LocalHealthReporter report_local_health)
      : rpc_(rpc),
        membership_(membership),
        catalogue_(catalogue),
        segments_(segments),
        collector_(rpc, membership, std::move(report_local_health)) {}

  Task<HttpResponse> get_fleet_health(const ApiRequest& request);
  Task<HttpResponse> list_viewings(const ApiRequest& request);
  Task<HttpResponse> forget_host(const ApiRequest& request);
  Task<HttpResponse> list_saved_segments(const ApiRequest& request) const;

 private:
  void add_catalogue_problems(HealthReport& report) const;
  Task<> explain_indexing(std::vector<Problem>& problems) const;
  /// `description` has the member "film".
  Json add_title(Json description) const;

  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  HealthCollector collector_;
};

}  // namespace playhead
