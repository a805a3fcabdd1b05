#pragma once

#include "cluster/segment_service.hpp"
#include "core/error.hpp"
#include "extraction/remuxer.hpp"
#include "support/test_segments.hpp"

namespace playhead {

/// Saves a segment 50 ms after its film's swarm is alive.
class ModelRemuxer final : public Remuxer {
 public:
  ModelRemuxer(EventLoop& loop, SegmentService& segments, std::map<FilmId, bool>& is_swarm_dead)
      : loop_(loop), segments_(segments), is_swarm_dead_(is_swarm_dead) {}

  Task<> remux_segment(SegmentKey key, Urgency /*urgency*/, TimePoint /*deadline*/, std::stop_token stop) override {
    while (is_swarm_dead_[key.track.film]) {
      co_await loop_.sleep_for(100ms, stop);
    }
    co_await loop_.sleep_for(50ms);
    if (failure) {
      throw Error(*failure, "injected failure");
    }
    remuxed_indexes.push_back(key.index.value);
    for (const RenditionId& rendition : {RenditionId("audio-0"), RenditionId(key.track.rendition)}) {
      key.track.rendition = rendition;
      co_await segments_.publish(key, make_test_bytes(key));
    }
  }

  std::optional<ErrorCode> failure;
  std::vector<std::int64_t> remuxed_indexes;

 private:
  EventLoop& loop_;
  SegmentService& segments_;
  std::map<FilmId, bool>& is_swarm_dead_;
};

}  // namespace playhead
