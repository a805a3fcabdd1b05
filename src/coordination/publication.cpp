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

Task<> publish_outputs(EventLoop& loop, SegmentService& segments, SegmentKey last_key, RenditionBytes outputs) {
  std::vector<Future<>> publications;
  for (const auto& [rendition, bytes] : outputs) {
    if (rendition != last_key.track.rendition) {
      const SegmentKey key{{last_key.track.film, last_key.track.profile, rendition}, last_key.index};
      publications.push_back(start_task(loop, segments.publish(key, bytes)));
    }
  }
  for (const Future<>& publication : publications) {
    co_await publication.get();
  }
  co_await segments.publish(last_key, outputs.at(last_key.track.rendition));
}

}  // namespace playhead
