#include "edge/links/link_playlists.hpp"

#include <regex>

#define ZLIB_CONST
#include <zlib.h>

#include "core/scope_exit.hpp"
#include "edge/links/byte_ranges.hpp"
#include "edge/links/stock_players.hpp"
#include "media/language.hpp"
#include "media/link_variants.hpp"

namespace playhead {
namespace {

std::optional<RenditionId> find_chosen_track(const ApiRequest& request, const FilmInfo& info, const char* parameter,
                                             RenditionKind kind) {
  const auto found = request.target.query.find(parameter);
  if (found == request.target.query.end()) {
    return std::nullopt;
  }
  RenditionId id(found->second);
  const Rendition* track = info.find_rendition(id);
  const bool is_off = kind == RenditionKind::subtitles && id.value == "off";
  if (!is_off && (track == nullptr || track->kind != kind || track->is_alternate_audio())) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no {} track '{:.100}'",
                                                  kind == RenditionKind::audio ? "audio" : "subtitle", id));
  }
  return id;
}

/// Returns the chosen text track if the player must be told of it in an .m3u file, and otherwise null.
const Rendition* find_link_file_subtitles(const ApiRequest& request, const FilmInfo& info) {
  const auto chosen = find_chosen_track(request, info, "default_subtitles", RenditionKind::subtitles);
  const Rendition* track = chosen ? info.find_rendition(*chosen) : nullptr;
  return track != nullptr && !track->is_bitmap && identify_player(request.http).reads_subtitles_from_link_file
             ? track
             : nullptr;
}

/// Returns the code of ISO 639-1, by which VLC selects a track, or an empty string.
std::string find_vlc_language(const Rendition& track) {
  const std::string tag = find_language_tag(track.language);
  return tag.substr(0, tag.find('-')).size() == 2 ? tag.substr(0, 2) : "";
}

void set_default_track(FilmInfo& info, RenditionKind kind, const std::optional<RenditionId>& id) {
  for (std::vector<Rendition>* tracks : {&info.renditions, &info.alternate_audio}) {
    for (Rendition& track : *tracks) {
      if (id && track.kind == kind) {
        track.is_default = track.id == id || track.stereo_rendition == id;
      }
    }
  }
}

/// `source` needs no encoder for a scrub.
RenditionId choose_keyframe_video(const FilmInfo& info, const std::vector<RenditionId>& videos) {
  constexpr int max_source_width = 1920;
  const auto get_cost = [&](const RenditionId& id) {
    const Rendition& video = info.get_rendition(id);
    const bool is_free = id == source_rendition && video.codecs.starts_with("avc") && video.width <= max_source_width;
    return std::tuple(!is_free, id == source_rendition, video.bits_per_second);
  };
  return std::ranges::min(videos, {}, get_cost);
}

FilmInfo select_ladder(const FilmInfo& info) {
  FilmInfo ladder{.renditions = info.renditions};
  std::erase_if(ladder.renditions, std::not_fn(&Rendition::is_transcode));
  return ladder;
}

LinkOffer offer_videos(const ApiRequest& request, const FilmInfo& info, const RenditionId& claimed,
                       const std::set<RenditionId>& omitted) {
  std::vector<RenditionId> videos = claimed == auto_rendition ? list_link_videos(info) : std::vector{claimed};
  const auto is_offered = [&](const RenditionId& video) { return !omitted.contains(video); };
  const PlayerTraits player = identify_player(request.http);
  const RenditionId single = choose_single_video(info, claimed);
  if (player.is_libavformat) {
    return {{is_offered(single) ? single : std::ranges::find_if(info.renditions, is_offered, &Rendition::id)->id}};
  }
  if (player.needs_aligned_variants) {
    videos = single == source_rendition || claimed != auto_rendition ? std::vector{single}
                                                                     : list_link_videos(select_ladder(info));
  }
  std::erase_if(videos, std::not_fn(is_offered));
  return {.videos = videos,
          .keyframe_video = choose_keyframe_video(info, videos),
          .is_adaptive = claimed == auto_rendition};
}

/// Returns the track that the query names, or else a default track without which the film cannot be followed.
std::optional<RenditionId> choose_burnt_in_subtitles(const ApiRequest& request, const FilmInfo& info,
                                                     const RenditionId& claimed) {
  using enum RenditionKind;
  const auto find_default = [&](RenditionKind kind) {
    return std::ranges::find_if(info.renditions,
                                [=](const Rendition& track) { return track.kind == kind && track.is_default; });
  };
  if (claimed == source_rendition || !info.renditions.front().is_transcode()) {
    return std::nullopt;
  }
  if (const std::optional<RenditionId> chosen = find_chosen_track(request, info, "default_subtitles", subtitles)) {
    const Rendition* track = info.find_rendition(*chosen);
    return track != nullptr && track->can_be_burnt_in ? chosen : std::nullopt;
  }
  const auto track = find_default(subtitles);
  const auto sound = find_default(audio);
  if (claimed != auto_rendition || track == info.renditions.end() || !track->can_be_burnt_in ||
      sound == info.renditions.end()) {
    return std::nullopt;
  }
  const std::optional<RenditionId> chosen_sound = find_chosen_track(request, info, "default_audio", audio);
  const std::string spoken = find_language_tag(info.get_rendition(chosen_sound.value_or(sound->id)).language);
  const std::string written = find_language_tag(track->language);
  const bool has_text = std::ranges::any_of(info.renditions, [&](const Rendition& other) {
    return other.kind == subtitles && !other.is_bitmap && other.is_forced == track->is_forced &&
           find_language_tag(other.language) == written;
  });
  const auto get_language = [](const std::string& tag) { return tag.substr(0, tag.find('-')); };
  const bool is_foreign = !spoken.empty() && !written.empty() && get_language(spoken) != get_language(written);
  return is_foreign && !has_text ? std::optional(track->id) : std::nullopt;
}

bool accepts_gzip(const HttpHeaders& headers) {
  constexpr std::size_t max_header_size = 200;
  static const std::regex accepted(R"((^|[ ,])gzip *($|,|; *q=(1|0\.0*[1-9])))", std::regex::icase);
  const std::string_view encodings = get_header(headers, "accept-encoding").substr(0, max_header_size);
  return std::regex_search(encodings.begin(), encodings.end(), accepted);
}

std::string compress_gzip(std::string_view text) {
  constexpr int gzip_window_bits = MAX_WBITS + 16;
  z_stream stream{};
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, gzip_window_bits, MAX_MEM_LEVEL - 1, Z_DEFAULT_STRATEGY) !=
      Z_OK) {
    throw std::bad_alloc();
  }
  const ScopeExit end_of_stream([&stream] { deflateEnd(&stream); });
  std::string compressed(deflateBound(&stream, text.size()), 0);
  stream.next_in = reinterpret_cast<const Bytef*>(text.data());
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(compressed.data());
  stream.avail_out = static_cast<uInt>(compressed.size());
  deflate(&stream, Z_FINISH);
  compressed.resize(stream.total_out);
  return compressed;
}

}  // namespace

std::string append_query_parameter(const std::string& url, std::string_view name, std::string_view value) {
  return fmt::format("{}{}{}={}", url, url.find('?') == std::string::npos ? '?' : '&', name,
                     encode_url_component(value));
}

std::int64_t get_start_ms(const ApiRequest& request) { return request.find_query_integer("start_ms").value_or(0); }

PlainListing make_plain_listing(const ApiRequest& request, const FilmInfo& info, const RenditionId& claimed) {
  return {
      claimed == source_rendition || (claimed == auto_rendition && info.find_rendition(source_rendition) != nullptr),
      static_cast<double>(get_start_ms(request)) / 1000};
}

FilmInfo apply_track_choice(const ApiRequest& request, FilmInfo info) {
  using enum RenditionKind;
  set_default_track(info, audio, find_chosen_track(request, info, "default_audio", audio));
  set_default_track(info, subtitles, find_chosen_track(request, info, "default_subtitles", subtitles));
  if (const std::optional<RenditionId> only = find_chosen_track(request, info, "audio", audio)) {
    set_default_track(info, audio, only);
    std::erase_if(info.renditions, [&](const Rendition& track) { return track.kind == audio && track.id != only; });
  }
  if (const Rendition* chosen = find_link_file_subtitles(request, info)) {
    // VLC numbers a playlist's tracks in the order in which their segments arrive, so only a language identifies one.
    std::erase_if(info.renditions, [language = find_vlc_language(*chosen)](const Rendition& track) {
      return track.kind == subtitles && !track.is_default && (language.empty() || find_vlc_language(track) == language);
    });
  }
  return info;
}

FilmInfo omit_unplayable_renditions(const PlayerTraits& player, FilmInfo info, const RenditionId& claimed) {
  if (claimed == auto_rendition && info.renditions.front().is_transcode()) {
    std::erase_if(info.renditions, [&](const Rendition& video) {
      return video.id == source_rendition && ((player.is_chromium && video.has_recovery_points) ||
                                              (player.needs_single_video_codec && !video.codecs.starts_with("avc")));
    });
  }
  return info;
}

std::vector<RenditionId> list_fallback_videos(const PlayerTraits& player, const FilmInfo& info,
                                              const RenditionId& requested) {
  const Rendition& video = info.get_rendition(requested);
  const RenditionId subtitles = SubtitledVideo::parse_id(requested).subtitles;
  const FilmInfo playable = subtitles.value.empty()
                                ? omit_unplayable_renditions(player, {.renditions = info.renditions}, auto_rendition)
                                : select_ladder(info);
  std::vector<RenditionId> fallbacks;
  for (const RenditionId& id : list_link_videos(playable)) {
    const Rendition& other = info.get_rendition(id);
    if (other.bits_per_second < video.bits_per_second && other.codecs.starts_with("avc") &&
        video.codecs.starts_with("avc")) {
      fallbacks.push_back(SubtitledVideo{id, subtitles}.make_id());
    }
  }
  return fallbacks;
}

std::string format_subtitle_option(const ApiRequest& request, const FilmInfo& info) {
  const Rendition* track = find_link_file_subtitles(request, info);
  if (track == nullptr) {
    return "";
  }
  const std::string language = find_vlc_language(*track);
  return language.empty() ? "#EXTVLCOPT:sub-track=0\n" : fmt::format("#EXTVLCOPT:sub-language={}\n", language);
}

std::string append_track_choice(const ApiRequest& request, std::string url) {
  for (const char* parameter : {"audio", "default_audio", "default_subtitles"}) {
    if (const auto found = request.target.query.find(parameter); found != request.target.query.end()) {
      url = append_query_parameter(url, parameter, found->second);
    }
  }
  return url;
}

LinkOffer make_link_offer(const ApiRequest& request, const FilmInfo& info, const RenditionId& claimed,
                          const std::set<RenditionId>& omitted) {
  const std::optional<RenditionId> subtitles = choose_burnt_in_subtitles(request, info, claimed);
  if (!subtitles) {
    return offer_videos(request, info, claimed, omitted);
  }
  const FilmInfo ladder = select_ladder(info);
  std::set<RenditionId> omitted_transcodes = omitted;
  omitted_transcodes.erase(ladder.renditions.back().id);
  LinkOffer offer = offer_videos(request, ladder, claimed, omitted_transcodes);
  for (RenditionId& video : offer.videos) {
    video = SubtitledVideo{video, *subtitles}.make_id();
  }
  if (offer.keyframe_video) {
    offer.keyframe_video = SubtitledVideo{*offer.keyframe_video, *subtitles}.make_id();
  }
  return offer;
}

HttpResponse make_playlist_response(const ApiRequest& request, const std::string& content_type, std::string text) {
  const HttpHeaders& headers = request.http.headers;
  // Below this size, compression saves no packet.
  constexpr std::size_t min_compressed_size = 1400;
  if (text.size() < min_compressed_size || headers.contains("range") || !accepts_gzip(headers)) {
    return make_media_response(request.http, content_type, Bytes(std::move(text)));
  }
  HttpResponse response = make_media_response(request.http, content_type, Bytes(compress_gzip(text)));
  response.headers["Content-Encoding"] = "gzip";
  return response;
}

}  // namespace playhead
