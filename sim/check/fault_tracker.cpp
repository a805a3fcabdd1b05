#include "sim/check/fault_tracker.hpp"

namespace playhead::sim {

void FaultTracker::observe(const Event& event) {
  if (const std::optional<int> host_index = find_symptomatic_host(event)) {
    for (Fault* fault : faults_by_host_[*host_index]) {
      if (event.name != "host_sick" || !fault->is_packet_loss) {
        fault->symptom_time = std::min(fault->symptom_time, event.time);
      }
    }
  }
  if (event.name == "job_failed") {
    record_failed_job(event);
  }
  if (event.name == "fault") {
    record_fault(event);
  } else if (event.name == "fault_ended") {
    faults_[event.get<int>("fault_index")].end_time = event.time;
  } else if (event.name == "machine_outage") {
    index_fault(machine_outages_.emplace_back(Fault{.type = "machine_outage",
                                                    .hosts = event.get<std::set<int>>("hosts"),
                                                    .start_time = event.time,
                                                    .end_time = event.time + event.get<double>("for_s")}));
  } else if (event.name == "host") {
    host_indexes_[event.get("host")] = event.get_host();
  } else if (event.name == "ownership_started") {
    ownerships_[event.get_film()].push_back({event.get_host()});
  } else if (event.name == "ownership_ended") {
    end_ownerships(ownerships_[event.get_film()], event);
  } else if (event.name == "opened") {
    viewer_hosts_[event.get("viewer")] = event.get<std::set<int>>("hosts");
    viewer_hosts_[event.get("viewer_id")].merge(event.get<std::set<int>>("hosts"));
  } else if ((event.is_request("open") || event.is_request("link") || event.is_request("master")) &&
             !event.is_success()) {
    viewer_hosts_[event.get("viewer_id")].insert(event.get_host());
  }
}

std::optional<int> FaultTracker::find_symptomatic_host(const Event& event) const {
  if (event.name == "host_suspicion_changed") {
    return find_host_index(event.get("host"));
  }
  const bool is_symptom = event.name == "host_slow" || event.name == "host_sick" || event.name == "worker_failed" ||
                          event.is_refusal("timeout");
  return is_symptom ? std::optional(event.get_host()) : std::nullopt;
}

void FaultTracker::record_failed_job(const Event& event) {
  // An owner logs the failures of jobs on other hosts too, with "key" in place of the segment's members.
  for (const Fault* fault : faults_by_host_[event.get_host()]) {
    if (fault->type == "slow_host" && event.time <= fault->end_time && event.fields.contains("rendition")) {
      failed_jobs_[event.get_track()] = {event.time, fault};
    }
  }
}

bool FaultTracker::has_failed_job(const TrackKey& track, double window_s, Query query) const {
  const auto found = failed_jobs_.find(track);
  return found != failed_jobs_.end() && query.time - found->second.first <= window_s &&
         found->second.second->is_adapting(query);
}

void FaultTracker::record_fault(const Event& event) {
  Fault& fault =
      faults_.try_emplace(event.get<int>("fault_index"), Fault{.type = event.get("type"), .start_time = event.time})
          .first->second;
  if (fault.type == "partition") {
    fault.hosts = event.get<std::set<int>>("hosts");
  } else if (fault.type.starts_with("swarm_")) {
    fault.film = event.fields.value("film", fault.film);
  } else if (fault.type != "stop_etcd" && fault.type != "corrupt_segment") {
    fault.hosts = {event.get_host()};
  }
  index_fault(fault);
  fault.is_packet_loss = event.fields.value("cause", "") == "loss";
  fault.is_permanent = event.fields.value("is_permanent", false);
  if (fault.type == "kill_host") {
    for (auto& [film, ownerships] : ownerships_) {
      end_ownerships(ownerships, event);
    }
  }
}

void FaultTracker::end_ownerships(std::vector<Ownership>& ownerships, const Event& event) {
  for (Ownership& ownership : ownerships) {
    if (ownership.host_index == event.get_host()) {
      ownership.end_time = std::min(ownership.end_time, event.time);
    }
  }
}

void FaultTracker::index_fault(Fault& fault) {
  faults_by_film_[fault.film].insert(&fault);
  for (const int host_index : fault.hosts) {
    faults_by_host_[host_index].insert(&fault);
  }
}

bool FaultTracker::has_host_fault(int host_index, const std::function<bool(const Fault&)>& predicate) const {
  const auto found = faults_by_host_.find(host_index);
  return found != faults_by_host_.end() &&
         std::ranges::any_of(found->second, [&](const Fault* fault) { return predicate(*fault); });
}

bool FaultTracker::is_host_touched(int host_index, Query query) const {
  return has_host_fault(host_index, [query](const Fault& fault) { return fault.is_active(query); });
}

bool FaultTracker::is_film_touched(const FilmId& film, Query query) const {
  const auto is_touched = [&](const Ownership& ownership) {
    return has_host_fault(ownership.host_index, [&](const Fault& fault) {
      return fault.is_active(query) && ownership.end_time >= fault.start_time;
    });
  };
  const auto is_active = [query](const Fault* fault) { return fault->is_active(query); };
  return (faults_by_film_.contains(film) && std::ranges::any_of(faults_by_film_.at(film), is_active)) ||
         (ownerships_.contains(film) && std::ranges::any_of(ownerships_.at(film), is_touched));
}

bool FaultTracker::is_viewer_touched(const std::string& viewer, Query query) const {
  const auto found = viewer_hosts_.find(viewer);
  return found != viewer_hosts_.end() &&
         std::ranges::any_of(found->second, [&](int host_index) { return is_host_touched(host_index, query); });
}

bool FaultTracker::is_host_unreachable(int source_host, int target_host, Query query) const {
  const auto separates_hosts = [&](const Fault& fault) {
    return (fault.type == "partition" || fault.type == "machine_outage") && fault.is_active(query) &&
           fault.hosts.contains(source_host) != fault.hosts.contains(target_host);
  };
  const auto stops_host = [&](const Fault& fault) {
    return (fault.type == "kill_host" || fault.type == "pause_host" || fault.type == "stop_site" ||
            fault.type == "restart_hosts" || fault.type == "stop_hosts") &&
           fault.is_active({query.time, fault.is_permanent ? infinite_time : query.recovery_s});
  };
  return has_host_fault(source_host, separates_hosts) || has_host_fault(target_host, separates_hosts) ||
         has_host_fault(target_host, stops_host);
}

bool FaultTracker::is_host_draining(int host_index, Query query) const {
  return has_host_fault(host_index, [query](const Fault& fault) {
    return (fault.type == "restart_hosts" || fault.type == "stop_hosts") && fault.is_active(query);
  });
}

std::optional<int> FaultTracker::find_owner(const FilmId& film) const {
  const auto found = ownerships_.find(film);
  return found == ownerships_.end() || found->second.empty() ? std::nullopt
                                                             : std::optional(found->second.back().host_index);
}

std::optional<int> FaultTracker::find_host_index(const std::string& host_id) const {
  const auto found = host_indexes_.find(host_id);
  return found == host_indexes_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace playhead::sim
