#pragma once

#include "core/lru_cache.hpp"
#include "core/segment_key.hpp"
#include "edge/viewing/link_homes.hpp"

namespace playhead {

/// A link's latest response of `source`. Unlike a Viewing, it outlasts a pause.
struct SourceHistory {
  SegmentRange range;
  bool is_complete = false;
  /// The latest audio segment that has been requested since then. It begins as 0 for the first response, which a
  /// player may only probe.
  std::optional<SegmentIndex> audio_index;
  /// The latest request of each audio track, also before that response.
  std::map<RenditionId, SegmentIndex> last_audio_indexes;
  /// The latest audio segment that has been requested out of sequence since the response.
  std::optional<SegmentIndex> sought_audio_index;

  /// Returns whether a request for segment `index` of the audio track `rendition` would be out of sequence.
  bool is_audio_seek(const RenditionId& rendition, SegmentIndex index) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceHistory, range, is_complete, audio_index, last_audio_indexes,
                                   sought_audio_index)

/// Keeps each link's SourceHistory on its home, so that it covers the responses of all hosts.
class SourceHistories {
 public:
  SourceHistories(EventLoop& loop, LinkHomes& homes)
      : loop_(loop),
        update_(homes, "link.update_source_history", std::bind_front(&SourceHistories::apply_update, this)) {}

  Task<std::optional<SourceHistory>> find_history(const ViewingId& id) const {
    return update_.call(id, {}, loop_.now());
  }
  /// Returns the history before the request.
  Task<std::optional<SourceHistory>> record_audio_request(const ViewingId& id, const SegmentKey& key) const {
    return update_.call(id, {Event::audio_request, {key.index, key.index + 1}, key.track.rendition}, loop_.now());
  }
  // These return at once.
  void record_opening(const ViewingId& id) const { update_.notify(id, {Event::opening}); }
  void record_response(const ViewingId& id, SegmentRange range) const { update_.notify(id, {Event::response, range}); }
  /// The last segment of the response that ends at `end` is being sent.
  void record_completion(const ViewingId& id, SegmentIndex end) const {
    update_.notify(id, {Event::completion, {end, end}});
  }

 private:
  enum class Event { none, opening, response, completion, audio_request };

  struct Update {
    Event event = Event::none;
    SegmentRange range;
    RenditionId rendition;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Update, event, range, rendition)
  };

  /// Returns the history before `update`.
  Task<std::optional<SourceHistory>> apply_update(HomeCall call, Update update);

  EventLoop& loop_;
  LruCache<ViewerKey, SourceHistory> histories_{20'000};
  HomeMethod<Update, std::optional<SourceHistory>> update_;
};

}  // namespace playhead
