#pragma once

#include "catalogue/catalogue.hpp"
#include "edge/access/access_control.hpp"
#include "edge/admin/health_report.hpp"
#include "library/library.hpp"

namespace playhead {

/// Reports the state of this host and of the fleet. A page of hosts costs one call per host on that page.
class StatusApi {
 public:
  /// `describe_placement` returns the body of /v1/placement, and `describe_roles` an object with the other roles' part
  /// of this host's entry in /v1/hosts.
  StatusApi(Rpc& rpc, Membership& membership, Catalogue& catalogue, Library& library, ViewingTable& viewings,
            AccessControl& access, std::function<Json()> describe_placement, std::function<Json()> describe_roles);

  Task<HttpResponse> get_health(const ApiRequest& request);
  Task<HttpResponse> get_metrics(const ApiRequest& request);
  Task<HttpResponse> get_placement(const ApiRequest& request) const;
  Task<HttpResponse> list_servers(const ApiRequest& request) const;
  Task<HttpResponse> list_hosts(const ApiRequest& request);

  /// See LocalHealthReporter.
  HealthReport report_health(const std::optional<std::string>& viewing_query) const;

 private:
  /// Returns this host's entry in /v1/hosts.
  Json describe_host() const;
  std::vector<ActiveViewing> list_active_viewings() const;
  std::int64_t count_held_requests() const;

  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  Library& library_;
  ViewingTable& viewings_;
  AccessControl& access_;
  std::function<Json()> describe_placement_;
  std::function<Json()> describe_roles_;
};

}  // namespace playhead
