#pragma once

#include <deque>
#include <map>
#include <set>

#include "sim/history/event.hpp"

namespace playhead::sim {

inline constexpr double infinite_time = std::numeric_limits<double>::infinity();

/// Knows which hosts, films and viewings each injected fault touches. An etcd outage touches none, because etcd is on
/// no viewer's path. A corrupted segment touches none either: it matters only once the segment has no intact copy.
/// A slow host is a cause of changes only after the history has shown a symptom of it.
class FaultTracker {
 public:
  /// A time, and for how long after its end a fault still counts.
  struct Query {
    double time = 0;
    double recovery_s = 0;
    /// For how long after its start a fault that has not ended still counts.
    double adaptation_s = infinite_time;
  };

  void observe(const Event& event);

  bool is_host_touched(int host_index, Query query) const;
  /// A fault touches a film through its swarm, or through a host that has owned it since the fault began.
  bool is_film_touched(const FilmId& film, Query query) const;
  /// A fault touches a viewing through its hosts. `viewer` is a viewing's key, or a viewer's id for all its viewings.
  bool is_viewer_touched(const std::string& viewer, Query query) const;
  /// Returns whether `target_host` is dead, paused or on the other side of a partition, as seen from `source_host`.
  bool is_host_unreachable(int source_host, int target_host, Query query) const;

  /// Returns whether a job of `track` has failed on a slow host in the last `window_s`. That concerns no other run.
  bool has_failed_job(const TrackKey& track, double window_s, Query query) const;
  /// Returns whether the host is draining because of an injected SIGTERM, or was at most `recovery_s` ago.
  bool is_host_draining(int host_index, Query query) const;

  bool has_changed_owner(const FilmId& film) const {
    return ownerships_.contains(film) && ownerships_.at(film).size() > 1;
  }
  /// Returns the host that most recently became the film's owner.
  std::optional<int> find_owner(const FilmId& film) const;
  std::optional<int> find_host_index(const std::string& host_id) const;

 private:
  /// The end of a fault is recorded after the action that ends it.
  static constexpr double end_margin_s = 2;
  /// A viewer records a failed request after the effects that its timeout has had on a host.
  static constexpr double symptom_margin_s = 0.25;

  struct Fault {
    bool is_active(Query query) const {
      return start_time <= query.time && query.time <= end_time + query.recovery_s &&
             (query.adaptation_s == infinite_time || is_in_transition(query));
    }
    bool is_in_transition(Query query) const {
      return (type != "slow_host" || symptom_time <= query.time + symptom_margin_s) && is_adapting(query);
    }
    bool is_adapting(Query query) const {
      return query.time <= start_time + query.adaptation_s || query.time >= end_time - end_margin_s;
    }

    std::string type;
    /// Of a partition, the side that the workload lists.
    std::set<int> hosts;
    FilmId film;
    bool is_permanent = false;
    /// Whether only the network of a slow host is slow, which fails no check of its disk or its workers.
    bool is_packet_loss = false;
    double start_time = 0;
    double end_time = infinite_time;
    /// When the history first showed an effect on the fault's host.
    double symptom_time = infinite_time;
  };
  struct Ownership {
    int host_index = 0;
    double end_time = infinite_time;
  };

  void record_fault(const Event& event);
  void record_failed_job(const Event& event);
  void index_fault(Fault& fault);
  /// Returns the host that `event` shows to be slow, silent or failing.
  std::optional<int> find_symptomatic_host(const Event& event) const;
  bool has_host_fault(int host_index, const std::function<bool(const Fault&)>& predicate) const;
  static void end_ownerships(std::vector<Ownership>& ownerships, const Event& event);

  /// By "fault_index", because each part of a split run records every fault.
  std::map<int, Fault> faults_;
  std::deque<Fault> machine_outages_;
  std::map<int, std::set<Fault*>> faults_by_host_;
  std::map<FilmId, std::set<const Fault*>> faults_by_film_;
  std::map<FilmId, std::vector<Ownership>> ownerships_;
  std::map<std::string, std::set<int>> viewer_hosts_;
  std::map<std::string, int> host_indexes_;
  /// The time of each rendition's last job that failed during a `slow_host` fault, and that fault.
  std::map<TrackKey, std::pair<double, const Fault*>> failed_jobs_;
};

}  // namespace playhead::sim
