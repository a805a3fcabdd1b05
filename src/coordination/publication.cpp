#include "coordination/publication.hpp"

#include "core/future.hpp"

namespace playhead {

std::vector<RenditionId> list_audio_and_subtitle_renditions(const FilmInfo& info) {
  std::vector<RenditionId> renditions;
  for (const Rendition& rendition : info.renditions) {
    if (rendition.kind != RenditionKind::video) {
      renditions.push_back(rendition.id);
    }
  }
  return renditions;
}

void require_profile(const ProfileId& local, const ProfileId& requested) {
  if (local != requested) {
    throw Error(ErrorCode::profile_mismatch, fmt::format("this host makes profile {}, not {}", local, requested));
  }
}

Task<> publish_concurrently(EventLoop& loop, SegmentService& segments, SegmentKey key, RenditionBytes outputs) {
  std::vector<Future<>> publications;
  for (const auto& [rendition, bytes] : outputs) {
    key.track.rendition = rendition;
    publications.push_back(start_task(loop, segments.publish(key, bytes)));
  }
  for (const Future<>& publication : publications) {
    co_await publication.get();
  }
}

Task<> publish_outputs(EventLoop& loop, SegmentService& segments, SegmentKey last_key, RenditionBytes outputs) {
  const Bytes last_output = outputs.at(last_key.track.rendition);
  outputs.erase(last_key.track.rendition);
  co_await publish_concurrently(loop, segments, last_key, std::move(outputs));
  co_await segments.publish(last_key, last_output);
}

}  // namespace playhead
