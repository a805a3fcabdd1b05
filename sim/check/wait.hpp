#pragma once

#include <array>
#include <map>

#include "core/json.hpp"

namespace playhead::sim {

/// A wait that is cut short earlier than this is dropped; a longer one is unserved.
inline constexpr double promised_wait_s = 4;

/// The stages of a cold wait, in order.
inline constexpr std::array wait_stage_names{"statement", "plan",         "first_block", "last_block",
                                             "encode",    "verification", "sync",        "transfer"};

/// The time from a viewer's action until it can play: to the fragments of a streamed response that it needs first, or
/// else to the last byte of its first segment.
struct Wait {
  bool is_open() const { return kind == "open"; }

  std::string viewer_id;
  /// The type of the action.
  std::string kind;
  FilmId film;
  std::string film_name;
  RenditionId rendition;
  SegmentIndex index;
  double start_time = 0;
  double wait_s = 0;
  bool has_tolerance = false;
  bool is_served = false;
  bool is_presaved = false;
  bool is_cold = false;
  bool has_corrupt_peers = false;
  /// The time until the first `over_capacity` refusal.
  std::optional<double> refusal_s;
  /// Absent for a warm wait, and in a split run if another part has the film's swarm.
  std::optional<double> floor_s;
  /// For a cold wait with a tolerance, the least floor among the seek points within it.
  std::optional<double> best_floor_s;
  /// Empty for a warm wait.
  std::map<std::string, double> stages_s;
  /// What held the viewer up, and for how long. Empty for a wait of up to 2 s.
  std::map<std::string, double> causes_s;
  /// For a streamed response, the time to its end, or until the viewer left it.
  std::optional<double> last_byte_s;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Wait, viewer_id, kind, film, film_name, rendition, index, start_time,
                                                wait_s, has_tolerance, is_served, is_presaved, is_cold,
                                                has_corrupt_peers, refusal_s, floor_s, best_floor_s, stages_s, causes_s,
                                                last_byte_s)

/// Returns the longest stage of `wait` and its longest cause, as in "plan: starved".
std::string describe_delay(const Wait& wait);

/// Returns the count, the nearest-rank percentiles and the maximum.
Json compute_percentiles(std::vector<double> durations_s);

/// Returns the members "waits", "wait_stages", "slow_wait_counts" and "unserved_count" of a summary.
Json summarize_waits(const std::vector<Wait>& waits);

}  // namespace playhead::sim
