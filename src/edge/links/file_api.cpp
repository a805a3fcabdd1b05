#include "edge/links/file_api.hpp"

#include "edge/admin/film_api.hpp"
#include "edge/links/byte_ranges.hpp"
#include "edge/links/link_retry.hpp"
#include "edge/viewing/media_api.hpp"
#include "media/release/sidecar_files.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {

Task<HttpResponse> FileApi::open_viewing(const ApiRequest& request) {
  HttpResponse response = co_await viewing_api_.open_viewing(request);
  const RequestBody body(request.http.body);
  if (response.status != 200 || !body.contains("original") || !body.get_boolean("original")) {
    co_return response;
  }
  Json reply = Json::parse(response.body.view());
  const ViewingId id = decode_viewing_id(reply.at("viewing_id"));
  const auto film =
      co_await wait_for_ready_film(loop_, catalogue_, id.claims.film, hold_timeout_, request.disconnected);
  reply.update(describe_files(id, *co_await load_files(film, loop_.now() + hold_timeout_, request.disconnected)));
  co_return make_json_response(reply);
}

Task<HttpResponse> FileApi::get_file(const ApiRequest& request) {
  try {
    co_return co_await make_file_response(request, identify_player(request.http), false);
  } catch (const Error& error) {
    if (!is_end_of_hold(error)) {
      throw;
    }
    co_return redirect_after_hold(request.http, error);
  }
}

Task<HttpResponse> FileApi::resume_file(const ApiRequest& request) {
  return make_file_response(request, {.follows_redirect_after_seek = false, .resumes_file = false}, true);
}

Task<HttpResponse> FileApi::make_file_response(const ApiRequest& request, PlayerTraits player, bool is_resumed) {
  const TimePoint deadline = request.received_at + hold_timeout_;
  const std::string& name = request.path_parameters.at("name");
  const auto [id, record] = co_await viewing_api_.resolve_viewing(request, true);
  const std::shared_ptr<const FilmFiles> film = co_await load_files(record, deadline, request.disconnected);
  const auto file = std::ranges::find(film->files, name, &LinkedFile::name);
  if (file == film->files.end()) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no file '{:.100}'", name));
  }
  // The type is not derived from the torrent's file name, so that no browser runs the content on this origin.
  auto [response, range] =
      make_range_response(request.http, "application/octet-stream", file->size,
                          fmt::format("\"{}{}-{}\"", record->id, record->get_source_tag(), file->size));
  if (range && !range->empty()) {
    response.max_bytes_per_second = run_ahead_speed * film->partition->get_bytes_per_second();
    response.stream = co_await file_links_.open_stream(
        {id, file->file_index ? nullptr : film->partition, file->file_index, *range, request.disconnected,
         std::bind_front(&Catalogue::require_source_tag, &catalogue_, record->id, record->get_source_tag()), is_resumed,
         request.http.admit_bytes},
        deadline, player.follows_redirect_after_seek || (has_read_timeout(request.http) && !is_resumed));
    if (!file->file_index) {
      response.stream = observer_.observe_file(request, film->partition, range->begin, *std::move(response.stream));
    }
    if (!player.resumes_file) {
      // A stopping host does not wait for this token, because the response lasts as long as the film.
      response.unresumable_token = std::make_shared<int>();
      response.resource_range = range;
    }
  }
  co_return response;
}

Task<HttpResponse> FileApi::get_link_file(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request, true);
  const std::shared_ptr<const FilmFiles> files =
      co_await load_files(film, loop_.now() + hold_timeout_, request.disconnected);
  const std::string entry = format_vlc_selection(*files, request.get_query("default_audio")) +
                            format_vlc_selection(*files, request.get_query("default_subtitles")) +
                            make_file_url(id, files->files.front());
  const double start_s = static_cast<double>(request.find_query_integer("start_ms").value_or(0)) / 1000;
  co_return make_link_file_response(film->title, format_link_file(film->title, entry, start_s));
}

Task<std::string> FileApi::find_file_url(ViewingId id, std::shared_ptr<const FilmRecord> film, std::stop_token stop) {
  const std::shared_ptr<const FilmFiles> files =
      co_await load_files(std::move(film), loop_.now() + hold_timeout_, std::move(stop));
  co_return make_file_url(id, files->files.front());
}

Task<std::shared_ptr<const FileApi::FilmFiles>> FileApi::load_files(std::shared_ptr<const FilmRecord> film,
                                                                    TimePoint deadline, std::stop_token stop) {
  if (auto cached = films_.find({film->id, film->get_track_profile()})) {
    co_return *std::move(cached);
  }
  co_await indexes_.load_timeline(film, deadline, stop);
  const std::shared_ptr<const MediaIndex> media =
      co_await indexes_.load_media_index(film->id, film->get_track_profile(), stop);
  const TorrentDescription torrent = co_await catalogue_.load_torrent(film->id);
  catalogue_.require_source_tag(film->id, film->get_source_tag());
  const TorrentContents contents = co_await run_blocking(loop_, [&torrent] { return inspect_torrent(torrent); });
  const ReleaseFile& source_file = contents.source_file.value();

  std::vector<ByteRange> ranges(media->segments.size());
  std::ranges::transform(media->segments, ranges.begin(), &SegmentSource::range);
  const std::int64_t size = media->get_film_size();
  FilmFiles result{{{source_file.path.filename(), size}},
                   std::make_shared<FilePartition>(media->info.timeline, ranges, size)};
  const auto add_file = [&](int file_index, const std::string& prefix, bool is_subtitle_track) {
    const ReleaseFile& file = *std::ranges::find(contents.files, file_index, &ReleaseFile::index);
    result.files.push_back({prefix + file.path.filename().string(), file.size, file_index, is_subtitle_track});
  };
  // The library need not have a subtitle file that gives the film no track, and a player would wait for it.
  const auto track_file_indexes = co_await run_blocking(loop_, [&media] { return list_track_file_indexes(*media); });
  for (int number = 0; const Sidecar& sidecar : find_sidecars(contents.files, source_file)) {
    if (sidecar.kind != SidecarKind::subtitles) {
      continue;
    }
    // Files in different directories can have one name.
    const std::string prefix = fmt::format("{}-", ++number);
    if (track_file_indexes && !track_file_indexes->contains(sidecar.file_index)) {
      continue;
    }
    add_file(sidecar.file_index, prefix, true);
    if (sidecar.data_file_index) {
      add_file(*sidecar.data_file_index, prefix, false);
    }
  }
  const auto track_files = co_await run_blocking(loop_, [&media] { return find_track_files(*media); });
  for (const Rendition& track : media->info.renditions) {
    const auto file_index =
        track_files && track_files->contains(track.id) ? std::optional(track_files->at(track.id)) : std::nullopt;
    if (track.kind == RenditionKind::subtitles || (track.kind == RenditionKind::audio && !file_index)) {
      result.tracks.push_back({track.id, track.kind, file_index});
    }
  }
  // A player also numbers the streams that give the film no track.
  for (const auto& [kind, index] : co_await run_blocking(loop_, [&media] { return list_omitted_streams(*media); })) {
    const auto successor = std::ranges::find_if(result.tracks, [kind, count = index](const LinkedTrack& track) mutable {
      return track.kind == kind && count-- == 0;
    });
    result.tracks.insert(successor,
                         {RenditionId(fmt::format("{}-unsupported-{}", Json(kind).get<std::string>(), index)), kind});
  }
  // A player numbers the tracks of subtitle files in the order in which it is given those.
  std::ranges::sort(result.files, {}, [&result](const LinkedFile& file) {
    return file.file_index
               ? std::ranges::find(result.tracks, file.file_index, &LinkedTrack::file_index) - result.tracks.begin()
               : -1;
  });
  const auto files = std::make_shared<const FilmFiles>(std::move(result));
  films_.insert({film->id, film->get_track_profile()}, files, 1);
  co_return files;
}

std::string FileApi::make_file_url(const ViewingId& id, const LinkedFile& file) const {
  return viewing_api_.make_link_url(id, fmt::format("{}/{}", original_rendition, encode_url_component(file.name)), 0);
}

std::string FileApi::format_vlc_selection(const FilmFiles& film, const std::string& track) {
  const auto selected = std::ranges::find(film.tracks, RenditionId(track), &LinkedTrack::id);
  // VLC ignores a playlist's option that loads a subtitle file, and should not show another language instead.
  if (track == "off" || (selected != film.tracks.end() && selected->file_index)) {
    return "#EXTVLCOPT:sub-language=none\n";
  }
  if (selected == film.tracks.end()) {
    return "";
  }
  return fmt::format("#EXTVLCOPT:{}-track={}\n", selected->kind == RenditionKind::audio ? "audio" : "sub",
                     std::ranges::count(film.tracks.begin(), selected, selected->kind, &LinkedTrack::kind));
}

Json FileApi::describe_files(const ViewingId& id, const FilmFiles& film) const {
  std::vector<RenditionId> track_ids(film.tracks.size());
  std::ranges::transform(film.tracks, track_ids.begin(), &LinkedTrack::id);
  Json subtitle_urls = Json::array();
  for (const LinkedFile& file : film.files) {
    if (file.is_subtitle_track) {
      subtitle_urls.push_back(make_file_url(id, file));
    }
  }
  return {{"file_url", make_file_url(id, film.files.front())},
          {"size_bytes", film.files.front().size},
          {"subtitle_urls", subtitle_urls},
          {"file_tracks", track_ids}};
}

}  // namespace playhead
