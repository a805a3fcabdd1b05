#pragma once

#include "core/interval_set.hpp"
#include "net/http/http_client.hpp"
#include "sim/film/segment_timeline.hpp"
#include "sim/history/history.hpp"

namespace playhead::sim {

struct ViewedFilm {
  FilmId id;
  SegmentTimeline timeline;
  std::map<RenditionId, SegmentSet> presaved;
  bool has_source_rendition = false;

  bool is_presaved(const RenditionId& rendition, SegmentIndex index) const {
    return presaved.contains(rendition) && presaved.at(rendition).contains(index);
  }
};

/// What all simulated viewers share. It is thread-safe.
struct ViewerEnvironment {
  Recorder& recorder;
  const std::vector<ViewedFilm>& films;
  std::vector<std::string> host_urls;
  /// Returns the indexes of the hosts that a load balancer would list now. It does not notice failures.
  std::function<std::vector<int>()> list_deployed_hosts;
  std::string viewer_token;
  /// Returns the least floor among the seek points from `begin` to `end` seconds, if there is one and the swarm is
  /// local.
  std::function<std::optional<double>(std::size_t film_index, const RenditionId&, Interval<double>)> find_best_floor_s;
  /// Called when a wait begins. The result is called when it ends, and returns the swarm's members of the `wait` event.
  std::function<std::function<Json()>(std::size_t film_index, const RenditionId&, SegmentIndex)> observe_swarm;
  /// The result tells whether the swarm is still to deliver source of the segments. It is empty unless the swarm is
  /// local.
  std::function<std::function<bool()>(std::size_t film_index, SegmentRange)> make_download_probe;
  std::int64_t byte_divisor = 1;
};

/// What the simulated viewers of one loop share.
struct ViewerContext : ViewerEnvironment {
  EventLoop& loop;
  HttpClient http{loop};
};

}  // namespace playhead::sim
