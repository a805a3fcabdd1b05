#include "extraction/worker_remuxer.hpp"

#include "coordination/publication.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "extraction/extraction_protocol.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

constexpr Duration urgent_deadline_distance = 6s;

/// The first call waits for all of the predicted range, and a later one for what a job has missed.
Task<> fill_buffer(SourceBuffer& buffer, ByteDemand& demand, std::stop_token stop) {
  co_await buffer.fetch_range(demand, stop);
  demand.range = {};
  if (buffer.is_missing_bytes()) {
    co_await buffer.fetch_missing_bytes(demand, stop);
  }
}

}  // namespace

Task<> WorkerRemuxer::remux_segment(SegmentKey key, Urgency urgency, TimePoint deadline, std::stop_token stop) {
  const auto& [film, profile, rendition] = key.track;
  if (profile != launcher_.get_profile()) {
    indexes_.request_profile_move(film, profile);
  }
  require_profile(launcher_.get_profile(), profile);
  const auto media = co_await indexes_.load_media_index(film, profile, stop);
  const std::shared_ptr<FilmSource> source = source_manager_.find_source(film);
  if (!source) {
    throw Error(ErrorCode::cancelled, fmt::format("the source of film {} has been closed", film));
  }
  const auto buffer = std::make_shared<SourceBuffer>(source_manager_, catalogue_, film, source);
  ByteDemand demand{media->segments.at(key.index.value).range, urgency, deadline};
  // For a waiting viewer, the first attempt starts the worker and opens the film while the bytes download.
  if (urgency != Urgency::waiting) {
    co_await fill_buffer(*buffer, demand, stop);
  }

  const std::vector<RenditionId> tracks = list_audio_and_subtitle_renditions(media->info);
  EncodeRequest request{key, tracks};
  request.renditions.push_back(rendition);
  const bool is_urgent = urgency != Urgency::speculative && deadline < loop_.now() + urgent_deadline_distance;
  const RenditionBytes outputs =
      co_await (is_urgent ? urgent_worker_ : background_worker_).make_outputs(request, media, buffer, [&] {
        return fill_buffer(*buffer, demand, stop);
      });
  log_debug("segment_verified", describe_segment(key));
  co_await publish_outputs(loop_, segments_, key, outputs);
  get_counter("playhead_remuxed_segments_total", "Segments of the source rendition that this host has saved.")
      .Increment();
  loop_.spawn(request_backfill(rpc_, rpc_.get_local_host(), list_omitted_segments(key, tracks, outputs)));
}

}  // namespace playhead
