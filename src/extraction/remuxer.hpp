#pragma once

#include "core/byte_demand.hpp"
#include "core/event_loop.hpp"
#include "core/segment_key.hpp"

namespace playhead {

/// Makes segments of `source_rendition` on the host that has the film's swarm session.
class Remuxer {
 public:
  virtual ~Remuxer() = default;

  /// Returns once `key` is saved, with its audio. `urgency` and `deadline` are those of its source reads. `stop` ends
  /// only a wait for source bytes. Throws the errors of SegmentProducer::StartedJob.
  virtual Task<> remux_segment(SegmentKey key, Urgency urgency, TimePoint deadline, std::stop_token stop) = 0;
};

}  // namespace playhead
