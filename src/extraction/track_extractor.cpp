#include "extraction/track_extractor.hpp"

#include "coordination/publication.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "extraction/extraction_protocol.hpp"

namespace playhead {
namespace {

/// The source of a subtitle segment is fetched after that of this much of the film. With a swarm at twice the bitrate,
/// the picture is then far enough ahead to outlast the download of another 2 MiB piece.
constexpr Duration subtitle_deadline_delay = 10s;
/// How long after the latest request an extraction waits for the swarm.
constexpr Duration extraction_lifetime = 90s;
/// Beyond this many extractions, a segment is made only on request.
constexpr std::size_t maximum_backfill_count = 1024;

}  // namespace

TrackExtractor::TrackExtractor(EventLoop& loop, Rpc& rpc, Catalogue& catalogue, SegmentService& segments,
                               FilmSourceManager& source_manager, FilmIndexes& indexes, WorkerLauncher& launcher)
    : loop_(loop),
      catalogue_(catalogue),
      segments_(segments),
      source_manager_(source_manager),
      indexes_(indexes),
      launcher_(launcher),
      worker_(loop, launcher, "extract") {
  rpc.register_method(extract_segment_method, std::bind_front(&TrackExtractor::handle_extract, this));
  rpc.register_method(backfill_segments_method, std::bind_front(&TrackExtractor::handle_backfill, this));
}

Task<Bytes> TrackExtractor::handle_extract(SegmentKey key, RpcContext context) {
  const auto media = co_await indexes_.load_media_index(key.track.film, key.track.profile, context.stop);
  const Rendition* track = media->info.find_rendition(key.track.rendition);
  if (track == nullptr || !track->is_optional()) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no optional track {}", key.track.rendition));
  }
  if (key.track.profile != launcher_.get_profile()) {
    indexes_.request_profile_move(key.track.film, key.track.profile);
  }
  const Duration delay = track->kind == RenditionKind::subtitles ? subtitle_deadline_delay : Duration();
  co_return co_await start_extraction(key, {.deadline = loop_.now() + delay}).get(no_deadline, context.stop);
}

NoMessage TrackExtractor::handle_backfill(const std::vector<SegmentKey>& keys, const RpcContext& /*context*/) {
  for (const SegmentKey& key : keys) {
    if (source_manager_.find_source(key.track.film) && extractions_.size() < maximum_backfill_count) {
      start_extraction(key, {.urgency = Urgency::speculative, .deadline = loop_.now()});
    }
  }
  return {};
}

Future<Bytes> TrackExtractor::start_extraction(const SegmentKey& key, const ByteDemand& read_priority) {
  const auto [entry, is_new] = extractions_.try_emplace(key, Future<Bytes>(loop_), read_priority);
  Extraction& extraction = entry->second;
  if (read_priority.urgency < extraction.read_priority.urgency) {
    extraction.read_priority = read_priority;
    std::exchange(extraction.interruption, {}).request_stop();
  }
  extraction.expiry =
      loop_.schedule(loop_.now() + extraction_lifetime, [&extraction] { extraction.interruption.request_stop(); });
  const Future<Bytes> result = extraction.result;
  if (is_new) {
    loop_.spawn(run_extraction(key));
  }
  return result;
}

Task<> TrackExtractor::run_extraction(SegmentKey key) {
  Extraction& extraction = extractions_.at(key);
  std::string outcome = "saved";
  try {
    const Bytes bytes = co_await make_segment(key, extraction);
    co_await segments_.publish(key, bytes);
    extraction.result.set_value(bytes);
  } catch (const std::exception& failure) {
    const Error error = Error::from_exception(failure);
    outcome = get_error_name(error.get_code());
    log_debug("extraction_failed", {{"key", key}, {"cause", error.to_json()}});
    extraction.result.set_error(error);
  }
  extractions_.erase(key);
  get_counter("playhead_extractions_total",
              "Segments of optional tracks that were made apart from the video, by outcome.", {{"outcome", outcome}})
      .Increment();
}

Task<Bytes> TrackExtractor::make_segment(SegmentKey key, Extraction& extraction) {
  const FilmId& film = key.track.film;
  require_profile(launcher_.get_profile(), key.track.profile);
  const auto media = co_await indexes_.load_media_index(film, key.track.profile, extraction.interruption.get_token());
  std::shared_ptr<FilmSource> source = source_manager_.find_source(film);
  if (!source) {
    source = source_manager_.open_source(film, co_await catalogue_.load_torrent(film));
  }
  const auto buffer = std::make_shared<SourceBuffer>(source_manager_, catalogue_, film, source);
  const RenditionBytes outputs = co_await worker_.make_outputs({key, {key.track.rendition}}, media, buffer,
                                                               [&] { return fill_buffer(*buffer, extraction); });
  co_return outputs.at(key.track.rendition);
}

Task<> TrackExtractor::fill_buffer(SourceBuffer& buffer, const Extraction& extraction) {
  while (buffer.is_missing_bytes()) {
    const std::stop_token stop = extraction.interruption.get_token();
    try {
      co_await buffer.fetch_missing_bytes(extraction.read_priority, stop);
    } catch (const Error&) {
      const bool has_new_read_priority = stop != extraction.interruption.get_token();
      if (!has_new_read_priority) {
        throw;
      }
    }
  }
}

}  // namespace playhead
