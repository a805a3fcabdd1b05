#include "indexing/previous_index.hpp"

#include "core/future.hpp"
#include "core/log.hpp"

namespace playhead {

Task<std::optional<MediaIndex>> fetch_previous_index(EventLoop& loop, SegmentService& segments,
                                                     std::shared_ptr<const FilmRecord> film,
                                                     std::vector<ProfileId> profiles) {
  std::erase(profiles, ProfileId());
  for (const ProfileId& profile : profiles) {
    const SegmentKey key = make_media_index_key(film->id, film->get_track_profile(profile));
    // A fetch that throws does not show that the index is lost.
    const std::optional<Bytes> stored = co_await segments.fetch(key, {.is_exhaustive = true});
    try {
      if (stored) {
        co_return co_await run_blocking(loop, [&stored] { return parse_media_index(*stored); });
      }
    } catch (const Error& error) {
      log_debug("previous_index_unavailable", {{"film", film->id}, {"reason", error.what()}});
    }
  }
  co_return std::nullopt;
}

}  // namespace playhead
