// The promises that the viewers' requests alone decide: P1, P3 and P7.

#include "core/hash.hpp"
#include "sim/check/observer.hpp"
#include "sim/check/reference_film.hpp"
#include "sim/threads/parallel.hpp"

namespace playhead::sim {
namespace {

/// P1: every segment and init segment that a viewer received has the checksum of the reference, every media playlist
/// has its timeline, and every open or seek starts within its tolerance.
class BytesCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name == "request" && event.fields.contains("checksum")) {
      checksums_[event.get_segment()].emplace_back(std::string_view::npos, event.get<std::uint64_t>("checksum"));
      ++checked_count_;
    } else if (event.name == "request" && event.fields.contains("prefix_checksum")) {
      checksums_[event.get_segment()].emplace_back(event.get<std::size_t>("prefix_size"),
                                                   event.get<std::uint64_t>("prefix_checksum"));
    } else if (event.name == "request" && !event.fields.value("matches_timeline", true)) {
      context.report_violation("wrong_bytes", "a media playlist differs from the reference timeline", event.fields);
    } else if (event.name == "start_chosen") {
      check_start(event, context);
    } else if (event.name == "part_checked") {
      checked_count_ += event.get<std::int64_t>("checked_segment_count");
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    const ReferenceOptions options(context.run.scale.value_or(Scale()).byte_divisor, context.run.reference_binary);
    std::map<FilmId, std::shared_future<ReferenceFilm>> references;
    for (const auto& [id, film] : context.films) {
      references[id] = std::async(std::launch::deferred, [&] { return ReferenceFilm(film.content, options); });
    }
    const std::vector served(checksums_.begin(), checksums_.end());
    // By segment and prefix size.
    std::vector<std::map<std::size_t, std::uint64_t>> expected(served.size());
    run_in_parallel(served.size(), [&](std::size_t index) {
      const SegmentKey& key = served[index].first;
      const ReferenceFilm& film = references.at(key.track.film).get();
      const Bytes segment = film.make_segment(key.track.rendition, key.index);
      for (const auto& [size, checksum] : served[index].second) {
        if (!expected[index].contains(size)) {
          expected[index][size] = compute_checksum(segment.view().substr(0, size));
        }
      }
    });
    for (std::size_t index = 0; index < served.size(); ++index) {
      for (const auto& [size, checksum] : served[index].second) {
        if (checksum != expected[index].at(size)) {
          context.report_violation("wrong_bytes", "a served segment differs from the reference", served[index].first);
        }
      }
    }
    summary["checked_segment_count"] = checked_count_;
  }

 private:
  static void check_start(const Event& event, CheckContext& context) {
    // The history has six decimals.
    constexpr double rounding_error_s = 1e-5;
    const double distance_s = std::abs(event.get<double>("position_s") - event.get<double>("target_s"));
    if (distance_s > event.get<double>("tolerance_s") + rounding_error_s) {
      context.report_violation("wrong_bytes", "a start is outside its tolerance", event.fields);
    }
  }

  /// Of the first bytes of a response that was cut short, with their count, or of a whole one, with `npos`.
  std::map<SegmentKey, std::vector<std::pair<std::size_t, std::uint64_t>>> checksums_;
  std::int64_t checked_count_ = 0;
};

/// P3: a request gets no bytes if it was sent, or was still held, after a later generation had been acknowledged.
class GenerationCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.is_request("statement") && event.is_success()) {
      acknowledgements_[event.get("viewer")].emplace(event.get<Generation>("generation"), event.time);
    }
    if (!event.is_request("segment") || !(event.is_success() || event.fields.contains("prefix_size"))) {
      return;
    }
    const double last_byte_time = event.is_success() ? event.time : event.get<double>("last_chunk_time");
    // A reply that was already on its way when the statement was acknowledged arrives within this time.
    constexpr double transfer_allowance_s = 1;
    const double latest_stale_time = std::max(event.get<double>("sent_time"), last_byte_time - transfer_allowance_s);
    const auto& acknowledged = acknowledgements_[event.get("viewer")];
    if (std::any_of(acknowledged.upper_bound(event.get<Generation>("generation")), acknowledged.end(),
                    [&](const auto& entry) { return entry.second < latest_stale_time; })) {
      context.report_violation("stale_served", "a request got bytes after a later generation was acknowledged",
                               event.fields);
    }
  }

 private:
  /// For each viewing, when each generation was first acknowledged.
  std::map<std::string, std::map<Generation, double>> acknowledgements_;
};

/// P7: every request ends within 15 s, and a request for playback ends in bytes or a retryable refusal.
class HoldCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name.starts_with("fault") && (event.get("type") == "pause_host" || event.get("type") == "stop_site")) {
      paused_until_[event.get_host()] = event.name == "fault" ? infinite_time : event.time;
    } else if (event.name == "part_checked") {
      max_hold_s_ = std::max(max_hold_s_, event.get<double>("max_hold_s"));
    }
    if (event.name != "request" || event.fields.contains("is_checked")) {
      return;
    }
    // A stopped process holds nothing: its time counts from when it continues.
    const double hold_s = event.time - std::max(event.get<double>("sent_time"), paused_until_[event.get_host()]);
    max_hold_s_ = std::max(max_hold_s_, hold_s);
    if (hold_s > 15) {
      context.report_violation("hold_exceeded", fmt::format("a request was held for {:.1f} s", hold_s), event.fields);
    } else if (event.fields.value("purpose", "") == "play" && is_final_refusal(event)) {
      context.report_violation("hold_exceeded", "a request got neither bytes nor a retryable refusal", event.fields);
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override { summary["max_hold_s"] = max_hold_s_; }

 private:
  static bool is_final_refusal(const Event& request) {
    const int status = request.get<int>("status");
    // A link ends a hold with a redirect to the same URL.
    const bool is_retry_redirect = status == 307 && request.fields.contains("error");
    return status >= 300 && status != 503 && !is_retry_redirect && !request.is_refusal("viewing_closed");
  }

  std::map<int, double> paused_until_;
  double max_hold_s_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_bytes_check() { return std::make_unique<BytesCheck>(); }

std::unique_ptr<Observer> make_generation_check() { return std::make_unique<GenerationCheck>(); }

std::unique_ptr<Observer> make_hold_check() { return std::make_unique<HoldCheck>(); }

}  // namespace playhead::sim
