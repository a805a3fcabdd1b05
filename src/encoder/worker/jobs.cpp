#include "encoder/worker/jobs.hpp"

#include <unistd.h>

#include "core/error.hpp"
#include "core/log.hpp"
#include "core/lru_cache.hpp"
#include "encoder/worker/resource_guard.hpp"
#include "media/container/index/indexer.hpp"
#include "media/container/scan/source_scan.hpp"
#include "media/thumbnails.hpp"

namespace playhead {
namespace {

/// Returns the result of `job`. If that has exceeded `maximum_heap_size`, calls `discard_state` and throws instead.
auto run_within_heap_limit(const auto& job, const std::function<void()>& discard_state = [] {}) {
  try {
    auto result = job();
    if (!take_heap_limit_failure()) {
      return result;
    }
  } catch (const std::exception&) {
    if (!take_heap_limit_failure()) {
      throw;
    }
  }
  discard_state();
  throw Error(ErrorCode::unsupported_media,
              fmt::format("decoding the film needs more than a worker's {} MiB of memory", maximum_heap_size >> 20));
}

/// The films of a worker's latest jobs.
class OpenFilms {
 public:
  OpenFilms(HostConnection& host, Backend& backend, OpenFilmLimits limits)
      : host_(host), backend_(backend), heap_limit_(limits.heap_size), films_(limits.film_count) {}

  FilmEncoder& prepare_encoder(const EncodeRequest& request) {
    const SourceKey id(request.key.track.film, request.key.track.profile);
    if (const SourceKey previous_id = std::exchange(previous_id_, id); request.discard_previous_state) {
      films_.erase(previous_id);
    } else if (const auto previous = previous_id == id ? std::nullopt : films_.find(previous_id)) {
      (*previous)->encoder->release_source_bytes();
    }
    auto film = films_.find(id).value_or(nullptr);
    if (!film) {
      close_films_above_heap_limit();
      ++opened_count_;
      film = std::make_shared<OpenFilm>(host_, backend_);
      films_.insert(id, film, 1);
    }
    if (request.is_scanned) {
      film->encoder->trust_scan();
    }
    return *film->encoder;
  }

  /// Exits if other films may hold a part of the heap, so that a new worker repeats the job.
  void discard_oversized_film() {
    if (std::exchange(opened_count_, 0) > 1) {
      exit_for_resource_shortage();
    }
    films_.erase(previous_id_);
    // The decoder's threads may have failed again before they were joined.
    take_heap_limit_failure();
  }

 private:
  /// The profile of a track includes the tag of its source.
  using SourceKey = std::pair<FilmId, ProfileId>;

  struct OpenFilm {
    OpenFilm(HostConnection& host, Backend& backend)
        : media(parse_media_index(host.load_index())),
          source(host, media.source_size),
          encoder(backend.open_film(media, source)) {}

    MediaIndex media;
    HostSourceReader source;
    std::unique_ptr<FilmEncoder> encoder;
  };

  void close_films_above_heap_limit() {
    for (auto& [id, film] : films_.list_entries()) {
      if (get_used_heap_size() <= heap_limit_) {
        break;
      }
      film.reset();
      films_.erase(id);
    }
  }

  HostConnection& host_;
  Backend& backend_;
  std::size_t heap_limit_;
  LruCache<SourceKey, std::shared_ptr<OpenFilm>> films_;
  SourceKey previous_id_;
  std::size_t opened_count_ = 0;
};

RenditionBytes make_outputs(FilmEncoder& encoder, const EncodeRequest& request, EncodeMonitor& monitor) {
  const RenditionId& id = request.key.track.rendition;
  if (const std::optional<std::int64_t> sheet_index = find_thumbnail_sheet(id)) {
    return {{id, encoder.make_thumbnail_sheet(*sheet_index, monitor)}};
  }
  if (is_film_resource(id)) {
    return {{id, id == poster_rendition ? encoder.make_poster(monitor) : encoder.collect_fonts()}};
  }
  return encoder.encode_segment(request.key.index, request.renditions, monitor);
}

}  // namespace

std::unique_ptr<Backend> make_backend(const BackendOptions& options) {
  return options.name == "simulated" ? make_simulated_backend(options) : make_x264_backend();
}

void serve_segment_jobs(HostConnection& host, Backend& backend, int slot, OpenFilmLimits limits) {
  OpenFilms films(host, backend, limits);
  while (true) {
    const auto request = host.receive_job().get<EncodeRequest>();
    const auto log_event = [&](std::string_view event, Json fields) {
      const auto& [track, index] = request.key;
      fields.update({{"pid", ::getpid()},
                     {"slot", slot},
                     {"film", track.film},
                     {"rendition", track.rendition},
                     {"index", index}});
      log_debug(event, fields);
    };
    host.set_needs_fragments(request.needs_fragments);
    log_event("segment_begun", {{"run_id", request.run_id}});
    try {
      const RenditionBytes outputs =
          run_within_heap_limit([&] { return make_outputs(films.prepare_encoder(request), request, host); },
                                [&films] { films.discard_oversized_film(); });
      const auto [cpu_time, first_read_time, last_read_time] = host.get_statistics();
      log_event("segment_encoded",
                {{"cpu_s", cpu_time}, {"first_read_time", first_read_time}, {"last_read_time", last_read_time}});
      host.send_outputs(outputs);
    } catch (const std::exception& failure) {
      log_event("segment_abandoned", {{"reason", failure.what()}, {"cpu_s", host.get_statistics().cpu_time}});
      host.send_failure(failure);
    }
  }
}

void serve_index_job(HostConnection& host, Backend& backend) {
  const auto request = host.receive_job().get<IndexRequest>();
  HostSourceReader source(host, request.source_size);
  try {
    const MediaIndex media = run_within_heap_limit([&] { return build_media_index(source, request.corrections); });
    RenditionBytes outputs = backend.make_init_segments(media);
    outputs[media_index_rendition] = serialize_media_index(media);
    if (const std::size_t size = outputs[media_index_rendition].size(); size > MessageChannel::maximum_payload_size) {
      throw Error(ErrorCode::unsupported_media,
                  fmt::format("the container's headers and index take {} MiB, and the limit is {} MiB; remux the file",
                              size >> 20, MessageChannel::maximum_payload_size >> 20));
    }
    host.send_outputs(outputs);
  } catch (const std::exception& failure) {
    host.send_failure(failure);
  }
}

void serve_scan_job(HostConnection& host, Backend& /*backend*/) {
  const auto request = host.receive_job().get<IndexRequest>();
  HostSourceReader source(host, request.source_size);
  try {
    const ScanResult result = run_within_heap_limit(
        [&] { return scan_source(source, parse_media_index(host.load_index()), request.corrections); });
    host.send_outputs({{scan_result_rendition, Bytes(dump_json(result))}});
  } catch (const std::exception& failure) {
    host.send_failure(failure);
  }
}

Bytes compute_reference(Backend& backend, SourceReader& source, const RenditionId& rendition, SegmentIndex index,
                        bool is_scanned) {
  const std::string corrections = is_scanned ? scan_source(source, build_media_index(source), "").corrections : "";
  // Workers see the index only after it has passed through the stored format.
  const MediaIndex media = parse_media_index(serialize_media_index(build_media_index(source, corrections)));
  const Rendition* found = media.info.find_rendition(rendition);
  if (!found) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no rendition {}", rendition));
  }
  if (index == init_segment_index && found->kind != RenditionKind::subtitles) {
    return backend.make_init_segments(media).at(found->id);
  }
  if (index.value < 0 || index.value >= std::ssize(media.segments)) {
    throw Error(ErrorCode::not_found,
                fmt::format("rendition {} has only the segments 0 to {}", rendition, media.segments.size() - 1));
  }
  EncodeMonitor monitor;
  return run_within_heap_limit(
      [&] { return backend.open_film(media, source)->encode_segment(index, {rendition}, monitor).at(rendition); });
}

}  // namespace playhead
