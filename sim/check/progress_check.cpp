#include "sim/check/job_tracker.hpp"

namespace playhead::sim {
namespace {

constexpr double max_starved_s = 2;
/// A stock player's request that replaces one sent at most this long before looks like a probe, and may be delayed.
constexpr double concurrency_window_s = 0.25;
constexpr double max_probe_delay_s = 4.5;
constexpr double sample_interval_s = 0.02;
/// A player retries a refusal after 0.25 s.
constexpr double refusal_lifetime_s = 0.5;
/// Failure detection and a takeover end this long after a fault at the latest.
constexpr double failover_s = 5;
/// An encoder that is at most this many segments before a viewer's is on its way there.
constexpr std::int64_t approach_segment_count = 4;
/// A host that has encoded nothing for this long has no load, and so admits any run.
constexpr double idle_host_s = 12;
/// In a fleet of up to this size, an owner asks every host. In a larger one it certainly asks only itself.
constexpr int max_pool_size = 7;
/// A swarm that its viewers need at most this fraction of is no reason to refuse one of them.
constexpr double spare_swarm_utilization = 0.5;

/// The part of a wait or a stall in which the player requested one rendition, with what only the end of the whole
/// shows.
struct Interruption {
  /// Those of the whole, with the segment of this part.
  Json fields;
  /// In seconds from the start of the whole.
  Interval<double> offsets_s;
  bool was_saved = false;
  /// The host to which the segment's run was given, or else the film's owner.
  std::optional<int> planned_host;
  std::optional<int> owner;
  /// Whether the film is kept, or its swarm has throughput to spare.
  bool has_spare_source = false;
  /// Whether it is a stock player's switch that looks like a probe.
  bool resembles_probe = false;
};

/// The refusals that one viewer got.
struct Refusals {
  /// Those that name a lack of capacity.
  std::vector<double> times;
  /// Those of them that name no lack of encoders or of throughput, but a failure.
  std::set<double> failure_times;
  /// The requests that were held until their timeout.
  std::vector<Interval<double>> expired_holds;
};

/// Gives each moment of one wait or stall its cause.
class CauseAnalysis {
 public:
  CauseAnalysis(const Interruption& interruption, const JobTracker& jobs, const Refusals& refusals,
                const CheckContext& context)
      : event_(interruption.fields),
        refusals_(refusals),
        context_(context),
        offsets_s_(interruption.offsets_s),
        host_(interruption.planned_host),
        resembles_probe_(interruption.resembles_probe) {
    const SegmentKey key = event_.get_segment();
    const SegmentRange needed{event_.fields.value("first_index", key.index), key.index + 1};
    own_jobs_ = jobs.list_track_jobs(key.track, {needed.begin - approach_segment_count, needed.end}, period_);
    const bool is_made = std::ranges::any_of(own_jobs_, [&](const Job& job) { return job.key == key && job.is_made; });
    ready_time_ = interruption.was_saved || is_made ? period_.begin : infinite_time;
    for (const Job& job : own_jobs_) {
      // The first copy of a hedged segment answers the wait.
      const auto is_earlier_copy = [&](const Job& other) {
        return other.key == job.key && other.is_made && other.end_time < job.end_time;
      };
      if (needed.contains(job.key.index) &&
          !(jobs.is_hedged(job.key) && std::ranges::any_of(own_jobs_, is_earlier_copy))) {
        host_ = job.host_index;
        ready_time_ = std::max(ready_time_, job.is_made ? job.end_time : period_.begin);
      }
    }
    host_jobs_ = host_ ? jobs.list_host_jobs(*host_, period_) : std::vector<Job>();
    std::erase_if(host_jobs_,
                  [&](const Job& job) { return is_transcode(job.key.track.rendition) != event_.is_transcoding(); });
    for (int host = 0; interruption.has_spare_source && host < context.run.host_count; ++host) {
      if (host == interruption.owner || (context.run.host_count <= max_pool_size && !context.run.is_isolated)) {
        pool_jobs_[host] = jobs.list_host_jobs(host, {period_.begin - idle_host_s, period_.end});
      }
    }
  }

  void add_causes(std::map<std::string, double>& causes_s) const {
    const auto end_index = std::lround(offsets_s_.end / sample_interval_s);
    for (auto index = std::lround(offsets_s_.begin / sample_interval_s); index < end_index; ++index) {
      causes_s[find_cause(period_.begin + (static_cast<double>(index) + 0.5) * sample_interval_s)] += sample_interval_s;
    }
  }

 private:
  const char* find_cause(double time) const {
    const auto is_computing = [time](const Job& job) { return job.is_computing(time); };
    if (is_refused(time)) {
      return is_refused_needlessly(time) ? "starved" : "refused";
    }
    if (download_ms_ && download_ms_->contains(std::llround(1000 * (time - period_.begin)))) {
      return "download";
    }
    if (std::ranges::any_of(own_jobs_, is_computing)) {
      return "computing";
    }
    if (is_touched({time, failover_s})) {
      return "fault";
    }
    if (time >= ready_time_ &&
        std::ranges::none_of(refusals_.expired_holds, [time](const auto& hold) { return hold.contains(time); })) {
      return "delivery";
    }
    if (resembles_probe_ && time < period_.begin + max_probe_delay_s) {
      return "probe_delay";
    }
    if (std::ranges::count_if(host_jobs_, is_computing) >= context_.run.encoder_budget) {
      return "queued";
    }
    return download_ms_ || context_.films.at(event_.get_film()).is_kept ? "starved" : "unobserved";
  }

  /// On a slow link the next refusal takes longer to arrive. A pause of over `max_starved_s` is judged like any wait.
  bool is_refused(double time) const {
    const auto next = std::ranges::upper_bound(refusals_.times, time);
    return next != refusals_.times.begin() && (time - next[-1] <= refusal_lifetime_s ||
                                               (next != refusals_.times.end() && *next - next[-1] <= max_starved_s));
  }

  /// Returns whether the viewer is refused for capacity, although a healthy host is idle and the source suffices.
  bool is_refused_needlessly(double time) const {
    const auto is_idle = [&](const auto& entry) {
      const auto& [host, jobs] = entry;
      return !context_.faults.is_host_touched(host, {time, failover_s + idle_host_s}) &&
             std::ranges::none_of(jobs, [time](const Job& job) {
               return is_transcode(job.key.track.rendition) && job.has_computed({time - idle_host_s, time});
             });
    };
    return !refusals_.failure_times.contains(std::ranges::upper_bound(refusals_.times, time)[-1]) &&
           !is_touched({time, failover_s}) && std::ranges::any_of(pool_jobs_, is_idle);
  }

  bool is_touched(FaultTracker::Query query) const {
    const FaultTracker& faults = context_.faults;
    return faults.is_film_touched(event_.get_film(), query) ||
           faults.is_viewer_touched(event_.get("viewer_id"), query) || (host_ && faults.is_host_touched(*host_, query));
  }

  Event event_;
  const Refusals& refusals_;
  const CheckContext& context_;
  Interval<double> period_{event_.get<double>("start_time"), event_.time};
  std::optional<IntervalSet<std::int64_t>> download_ms_ =
      event_.fields.value("download_ms", std::optional<IntervalSet<std::int64_t>>());
  Interval<double> offsets_s_;
  std::optional<int> host_;
  bool resembles_probe_;
  /// From this time on, the segment only had to be saved and sent.
  double ready_time_ = infinite_time;
  std::vector<Job> own_jobs_;
  /// Those in the same pool of workers as the segment.
  std::vector<Job> host_jobs_;
  /// The recent jobs of each host that would have to admit the run if it were idle.
  std::map<int, std::vector<Job>> pool_jobs_;
};

/// No viewer is starved: none waits for over 2 s in which its segment is neither being downloaded nor being made while
/// its host has capacity that is not computing, or in which it is refused beside an idle host.
class ProgressCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    jobs_.observe(event, context.faults);
    if (event.is_refusal("over_capacity") || event.is_refusal("swarm_unavailable") || event.is_refusal("disk_full")) {
      refusals_[event.get("viewer_id")].times.push_back(event.time);
      if (!event.is_refusal("over_capacity")) {
        refusals_[event.get("viewer_id")].failure_times.insert(event.time);
      }
    } else if (event.name == "statement") {
      if (event.fields.contains("is_inferred")) {
        stock_viewer_ids_.insert(event.get("viewer_id"));
      }
      double& rate = playback_rates_[event.get_film()][event.get("viewer")];
      rate = std::max({rate, event.get<double>("rate"), 1.0});
    } else if (event.is_request("close") && event.is_success()) {
      playback_rates_[event.get_film()].erase(event.get("viewer"));
    } else if (event.name == "fault" && event.fields.contains("film") && event.get("type").starts_with("swarm_")) {
      changed_swarms_.insert(event.get_film());
    } else if (event.is_refusal("hold_timeout") && event.fields.value("purpose", "") == "play") {
      refusals_[event.get("viewer_id")].expired_holds.push_back({event.get<double>("sent_time"), event.time});
    } else if (event.is_refusal("cancelled") && event.fields.value("purpose", "") == "play") {
      cancelled_requests_[event.get("viewer_id")] = {event.get<double>("sent_time"), event.get<SegmentIndex>("index")};
    } else if ((event.name == "wait" || event.name == "stall") &&
               event.time - event.get<double>("start_time") > max_starved_s) {
      interruptions_.push_back(split_interruption(event, context));
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    std::map<std::pair<std::string, double>, Wait*> waits;
    for (Wait& wait : context.waits) {
      waits[{wait.viewer_id, wait.start_time}] = &wait;
    }
    for (const std::vector<Interruption>& parts : interruptions_) {
      const Event event(parts.back().fields);
      const std::string viewer_id = event.get("viewer_id");
      std::map<std::string, double> causes_s;
      for (const Interruption& part : parts) {
        CauseAnalysis(part, jobs_, refusals_[viewer_id], context).add_causes(causes_s);
      }
      if (causes_s.contains("starved") && causes_s.at("starved") > max_starved_s) {
        Json evidence = event.fields;
        evidence["causes_s"] = causes_s;
        context.report_violation("starved", "a viewer waited while its segment was neither downloaded nor made",
                                 evidence);
      }
      if (const auto wait = waits.find({viewer_id, event.get<double>("start_time")}); wait != waits.end()) {
        wait->second->causes_s = causes_s;
      }
    }
    summary.update(summarize_waits(context.waits));
  }

 private:
  std::vector<Interruption> split_interruption(const Event& event, const CheckContext& context) {
    Json segments = event.fields.value("earlier_segments", Json::array());
    segments.push_back({{"until_s", event.time - event.get<double>("start_time")}});
    const std::optional<int> owner = context.faults.find_owner(event.get_film());
    std::vector<Interruption> parts;
    for (const Json& segment : segments) {
      Json fields = event.fields;
      fields.update(segment);
      const SegmentKey key = Event(fields).get_segment();
      const std::optional<int> run_host = jobs_.find_run_host(key);
      const Interval<double> offsets_s{parts.empty() ? 0 : parts.back().offsets_s.end, segment.at("until_s")};
      parts.push_back({std::move(fields), offsets_s, context.once_saved.contains(key), run_host ? run_host : owner,
                       owner, has_spare_source(context.films.at(event.get_film())), resembles_probe(event)});
    }
    return parts;
  }

  bool resembles_probe(const Event& wait) const {
    const auto request = cancelled_requests_.find(wait.get("viewer_id"));
    return wait.fields.value("kind", "") == "switch" && stock_viewer_ids_.contains(wait.get("viewer_id")) &&
           request != cancelled_requests_.end() && request->second.second == wait.get<SegmentIndex>("index") &&
           std::abs(wait.get<double>("start_time") - request->second.first) <= concurrency_window_s;
  }

  bool has_spare_source(const FilmDescription& film) {
    double summed_rate = 0;
    for (const auto& [viewer, rate] : playback_rates_[film.film]) {
      summed_rate += rate;
    }
    return film.is_kept || (film.assured_throughput_ratio > 0 && !changed_swarms_.contains(film.film) &&
                            summed_rate <= spare_swarm_utilization * film.assured_throughput_ratio);
  }

  JobTracker jobs_;
  /// The highest rate of each viewing that has not been closed.
  std::map<FilmId, std::map<std::string, double>> playback_rates_;
  std::set<FilmId> changed_swarms_;
  std::map<std::string, Refusals> refusals_;
  std::set<std::string> stock_viewer_ids_;
  /// The time at which each viewer sent its latest cancelled request for playback, and that request's index.
  std::map<std::string, std::pair<double, SegmentIndex>> cancelled_requests_;
  std::vector<std::vector<Interruption>> interruptions_;
};

}  // namespace

std::unique_ptr<Observer> make_progress_check() { return std::make_unique<ProgressCheck>(); }

}  // namespace playhead::sim
