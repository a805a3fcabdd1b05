#include "encoder/worker/jobs.hpp"

#include <list>

#include <unistd.h>

#include "core/error.hpp"
#include "core/log.hpp"
#include "media/container/indexer.hpp"

namespace playhead {
namespace {

/// The films of a worker's latest jobs, the latest first.
class OpenFilms {
 public:
  OpenFilms(HostConnection& host, Backend& backend) : host_(host), backend_(backend) {}

  FilmEncoder& prepare_encoder(const EncodeRequest& request) {
    const FilmId& film = request.key.track.film;
    if (const FilmId previous = std::exchange(previous_film_, film); request.discard_previous_state) {
      films_.remove_if([&previous](const OpenFilm& open) { return open.id == previous; });
    }
    if (const auto found = std::ranges::find(films_, film, &OpenFilm::id); found != films_.end()) {
      films_.splice(films_.begin(), films_, found);
    } else {
      films_.emplace_front(film, host_, backend_);
    }
    if (films_.size() > capacity) {
      films_.pop_back();
    }
    return *films_.front().encoder;
  }

 private:
  static constexpr std::size_t capacity = 3;

  struct OpenFilm {
    OpenFilm(FilmId film, HostConnection& host, Backend& backend)
        : id(std::move(film)),
          media(parse_media_index(host.load_index())),
          source(host, media.source_size),
          encoder(backend.open_film(media, source)) {}

    FilmId id;
    MediaIndex media;
    HostSourceReader source;
    std::unique_ptr<FilmEncoder> encoder;
  };

  HostConnection& host_;
  Backend& backend_;
  std::list<OpenFilm> films_;
  FilmId previous_film_;
};

}  // namespace

std::unique_ptr<Backend> make_backend(const BackendOptions& options) {
  return options.name == "simulated" ? make_simulated_backend(options) : make_x264_backend();
}

void serve_encode_jobs(HostConnection& host, Backend& backend, int slot) {
  OpenFilms films(host, backend);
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
    log_event("segment_begun", {{"run_id", request.run_id}});
    try {
      const RenditionBytes outputs =
          films.prepare_encoder(request).encode_segment(request.key.index, request.renditions, host);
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
  HostSourceReader source(host, host.receive_job().get<std::int64_t>());
  try {
    const MediaIndex media = build_media_index(source);
    RenditionBytes outputs = backend.make_init_segments(media);
    outputs[media_index_rendition] = serialize_media_index(media);
    host.send_outputs(outputs);
  } catch (const std::exception& failure) {
    host.send_failure(failure);
  }
}

Bytes compute_reference(Backend& backend, SourceReader& source, const RenditionId& rendition, SegmentIndex index) {
  // Workers see the index only after it has passed through the stored format.
  const MediaIndex media = parse_media_index(serialize_media_index(build_media_index(source)));
  const Rendition* found = media.info.find_rendition(rendition);
  if (!found) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no rendition {}", rendition));
  }
  if (index == init_segment_index && found->kind != RenditionKind::subtitles) {
    return backend.make_init_segments(media).at(rendition);
  }
  if (index.value < 0 || index.value >= std::ssize(media.segments)) {
    throw Error(ErrorCode::not_found,
                fmt::format("rendition {} has only the segments 0 to {}", rendition, media.segments.size() - 1));
  }
  EncodeMonitor monitor;
  return backend.open_film(media, source)->encode_segment(index, {rendition}, monitor).at(rendition);
}

}  // namespace playhead
