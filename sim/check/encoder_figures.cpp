#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

/// A segment that was begun this shortly before the end of the run had no time to be saved.
constexpr double save_allowance_s = 10;

/// Counts starts, repositions and duplicate segments from what the workers begin and the stores save.
class EncoderFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "presaved") {
      saved_.insert_listed(event);
    } else if (event.name == "statement") {
      observe_statement(event);
    } else if (event.name == "segment_begun" && event.is_transcoding()) {
      observe_begin(event);
    } else if (event.name == "segment_saved" && event.get("origin") == "encoded" && event.get<int>("index") >= 0) {
      observe_save(event);
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    const auto is_barren = [&](const auto& entry) { return entry.second < context.run.duration_s - save_allowance_s; };
    summary["encoder"].update({{"start_count", start_count_},
                               {"reposition_count", reposition_count_},
                               {"barren_start_count", std::ranges::count_if(unsaved_starts_, is_barren)},
                               {"max_starts_per_jump", max_starts_per_jump_},
                               {"encoded_segment_counts", encoded_counts_},
                               {"duplicate_segment_count", duplicate_count_},
                               {"duplicate_segment_ratio", duplicate_count_ / std::max<double>(1, distinct_count_)}});
  }

 private:
  struct Encoder {
    int pid = 0;
    SegmentKey next_segment;
  };
  /// The consecutive seeks on a film that have the same target.
  struct Jump {
    double position_s = 0;
    std::map<RenditionId, int> start_counts;
  };

  void observe_statement(const Event& event) {
    const auto generation = event.get<Generation>("generation");
    Generation& latest = generations_.try_emplace(event.get("viewer"), generation).first->second;
    if (std::exchange(latest, generation) == generation || event.get("state") != "waiting") {
      return;
    }
    if (Jump& jump = jumps_[event.get_film()]; jump.position_s != event.get<double>("position_s")) {
      jump = {.position_s = event.get<double>("position_s")};
    }
  }

  void observe_begin(const Event& event) {
    const SegmentKey key = event.get_segment();
    const int pid = event.get<int>("pid");
    const Encoder previous =
        std::exchange(encoders_[{event.get_host(), event.get<int>("slot")}], {pid, {key.track, key.index + 1}});
    if (previous.pid == pid && previous.next_segment == key) {
      return;
    }
    ++(previous.pid == pid ? reposition_count_ : start_count_);
    unsaved_starts_.emplace(std::pair(event.get_host(), key), event.time);
    if (const auto jump = jumps_.find(key.track.film); jump != jumps_.end()) {
      max_starts_per_jump_ = std::max(max_starts_per_jump_, ++jump->second.start_counts[key.track.rendition]);
    }
  }

  void observe_save(const Event& event) {
    const SegmentKey key = event.get_segment();
    ++encoded_counts_[key.track.rendition.value];
    ++(saved_.contains(key) ? duplicate_count_ : distinct_count_);
    saved_.insert(key);
    if (const auto [first, last] = unsaved_starts_.equal_range({event.get_host(), key}); first != last) {
      unsaved_starts_.erase(std::prev(last));
    }
  }

  /// By host index and slot.
  std::map<std::pair<int, int>, Encoder> encoders_;
  std::map<std::string, Generation> generations_;
  std::map<FilmId, Jump> jumps_;
  SegmentKeySet saved_;
  /// The times of the starts and repositions whose first segment has not been saved, by host index and segment.
  std::multimap<std::pair<int, SegmentKey>, double> unsaved_starts_;
  std::map<std::string, int> encoded_counts_;
  int start_count_ = 0;
  int reposition_count_ = 0;
  int max_starts_per_jump_ = 0;
  int distinct_count_ = 0;
  int duplicate_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_encoder_figures() { return std::make_unique<EncoderFigures>(); }

}  // namespace playhead::sim
