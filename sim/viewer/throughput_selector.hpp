#pragma once

#include <array>
#include <map>

#include "core/ids.hpp"

namespace playhead::sim {

/// Chooses a stock player's rendition as hls.js does: by the lower of two moving averages of its throughput, in which a
/// held request counts as a slow transfer.
class ThroughputSelector {
 public:
  /// `bandwidths` are those of the master playlist, and must not be empty.
  explicit ThroughputSelector(std::map<RenditionId, double> bandwidths) : bandwidths_(std::move(bandwidths)) {}

  /// Makes the viewer's connection just sustain `rendition`. A new limit replaces the averages.
  void set_limit(const RenditionId& rendition);
  void record_download(const RenditionId& rendition, double duration_s, double elapsed_s);
  RenditionId select_rendition(bool can_use_source);
  RenditionId get_lowest_rendition() const;

 private:
  std::map<RenditionId, double> bandwidths_;
  double limit_bandwidth_ = 0;
  double selected_bandwidth_ = 0;
  /// The fast and the slow one, in bits per second.
  std::array<double, 2> averages_{};
};

}  // namespace playhead::sim
