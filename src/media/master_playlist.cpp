#include "media/master_playlist.hpp"

#include <set>

#include <fmt/ranges.h>

#include "media/language.hpp"
#include "media/playlist_entries.hpp"
#include "media/track_labels.hpp"

namespace playhead {
namespace {

constexpr std::string_view playlist_header = "#EXTM3U\n#EXT-X-VERSION:7\n";
constexpr std::string_view universal_audio_codec = "mp4a.40.2";
/// A keyframe's assumed share of the bytes of its entry, on average and at most.
constexpr double mean_keyframe_share = 0.2;
constexpr double peak_keyframe_share = 0.5;

/// The alternative renditions of one kind.
struct MediaGroup {
  std::string id;
  std::vector<const Rendition*> tracks;
};

/// How a playlist refers to the media playlists of one host.
struct Origin {
  /// Empty, or a URL that ends in a slash.
  std::string base_url;
  std::string group_suffix;
  std::string query;
  /// Empty, or the PATHWAY-ID attribute with a leading comma.
  std::string pathway;

  std::string make_uri(const RenditionId& id) const { return fmt::format("{}{}/index.m3u8{}", base_url, id, query); }
};

/// Returns the attributes by which a player chooses among tracks by itself, each with a leading comma.
std::string format_selection_attributes(const Rendition& track) {
  const bool is_subtitles = track.kind == RenditionKind::subtitles;
  const std::string language = find_language_tag(track.language);
  std::string attributes = fmt::format(R"(,LANGUAGE="{}")", language.empty() ? "und" : language);
  if (is_subtitles && track.is_forced) {
    attributes += ",FORCED=YES";
  }
  if (is_subtitles && track.is_hearing_impaired) {
    attributes += R"(,CHARACTERISTICS="public.accessibility.transcribes-spoken-dialog,)"
                  R"(public.accessibility.describes-music-and-sound")";
  } else if (!is_subtitles && track.is_visual_impaired) {
    attributes += R"(,CHARACTERISTICS="public.accessibility.describes-video")";
  }
  return attributes;
}

std::string format_channels(const Rendition& track) {
  if (track.kind != RenditionKind::audio) {
    return "";
  }
  return track.audio_object_count > 0 ? fmt::format(R"(,CHANNELS="{}/JOC")", track.audio_object_count)
                                      : fmt::format(R"(,CHANNELS="{}")", track.channel_count);
}

std::string format_media_tags(const FilmInfo& info, const MediaGroup& group, const Origin& origin) {
  const std::map<RenditionId, std::string> labels = make_track_labels(info);
  // The tracks with AUTOSELECT=YES must differ in these attributes, and include the default (RFC 8216, 4.3.4.1).
  std::set<std::string> selectable;
  if (const auto found = std::ranges::find_if(group.tracks, &Rendition::is_default); found != group.tracks.end()) {
    selectable.insert(format_selection_attributes(**found));
  }
  std::string tags;
  for (const Rendition* track : group.tracks) {
    const std::string attributes = format_selection_attributes(*track);
    const bool is_selectable =
        track->is_default || (!track->is_commentary && !track->is_bitmap && selectable.insert(attributes).second);
    tags += fmt::format(R"(#EXT-X-MEDIA:TYPE={},GROUP-ID="{}{}",NAME="{}"{},DEFAULT={},AUTOSELECT={}{},URI="{}")"
                        "\n",
                        track->kind == RenditionKind::audio ? "AUDIO" : "SUBTITLES", group.id, origin.group_suffix,
                        labels.at(track->is_alternate_audio() ? track->stereo_rendition : track->id), attributes,
                        track->is_default ? "YES" : "NO", is_selectable ? "YES" : "NO", format_channels(*track),
                        origin.make_uri(track->id));
  }
  return tags;
}

std::string format_picture_attributes(const Rendition& video) {
  return fmt::format(
      "RESOLUTION={}x{},VIDEO-RANGE={}{}", video.width, video.height, Json(video.video_range).get<std::string>(),
      video.supplemental_codecs.empty() ? "" : fmt::format(R"(,SUPPLEMENTAL-CODECS="{}")", video.supplemental_codecs));
}

std::string format_variant(const FilmInfo& info, const RenditionId& id, const MediaGroup& audio,
                           const MediaGroup& subtitles, const Origin& origin) {
  const Rendition& video = info.get_rendition(id);
  std::int64_t peak_bits_per_second = get_peak_bit_rate(video);
  std::int64_t mean_bits_per_second = video.bits_per_second;
  std::vector<std::string> codecs{video.codecs};
  std::string groups;
  for (const auto& [attribute, group] : {std::pair("AUDIO", &audio), {"SUBTITLES", &subtitles}}) {
    std::int64_t group_peak = 0;
    std::int64_t group_mean = 0;
    for (const Rendition* track : group->tracks) {
      group_peak = std::max(group_peak, get_peak_bit_rate(*track));
      if (track->kind == RenditionKind::audio) {
        group_mean = std::max(group_mean, track->bits_per_second);
        if (std::ranges::count(codecs, track->codecs) == 0) {
          codecs.push_back(track->codecs);
        }
      }
    }
    peak_bits_per_second += group_peak;
    mean_bits_per_second += group_mean;
    groups += group->tracks.empty() ? "" : fmt::format(R"(,{}="{}{}")", attribute, group->id, origin.group_suffix);
  }
  return fmt::format(
      "#EXT-X-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={},CODECS=\"{}\",{},FRAME-RATE={:.3f},"
      "CLOSED-CAPTIONS=NONE{}{}\n{}\n",
      peak_bits_per_second, mean_bits_per_second, fmt::join(codecs, ","), format_picture_attributes(video),
      1 / info.timeline.get_frame_time_s(1), groups, origin.pathway, origin.make_uri(id));
}

std::string format_keyframe_variant(const FilmInfo& info, const RenditionId& id, const Origin& origin) {
  const Rendition& video = info.get_rendition(id);
  return fmt::format(
      R"(#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={},CODECS="{}",{}{},URI="{}{}keyframes=1")"
      "\n",
      std::llround(peak_keyframe_share * static_cast<double>(get_peak_bit_rate(video))),
      std::llround(mean_keyframe_share * static_cast<double>(video.bits_per_second)), video.codecs,
      format_picture_attributes(video), origin.pathway, origin.make_uri(id), origin.query.empty() ? '?' : '&');
}

std::string format_variants(const FilmInfo& info, const std::vector<RenditionId>& videos,
                            const std::vector<MediaGroup>& audio_groups, const MediaGroup& subtitles,
                            const Origin& origin) {
  std::string tags;
  std::string variants;
  for (const MediaGroup& audio : audio_groups) {
    tags += format_media_tags(info, audio, origin);
    for (const RenditionId& id : videos) {
      variants += format_variant(info, id, audio, subtitles, origin);
    }
  }
  return tags + format_media_tags(info, subtitles, origin) + variants;
}

MediaGroup collect_tracks(const FilmInfo& info, RenditionKind kind) {
  MediaGroup group{kind == RenditionKind::audio ? "AUDIO" : "SUBTITLES"};
  for (const Rendition& track : info.renditions) {
    if (track.kind == kind) {
      group.tracks.push_back(&track);
    }
  }
  return group;
}

/// Returns the stereo group, and then the surround group if it differs. Each has every track. All videos go with both,
/// so that a switch of the video never changes the audio.
std::vector<MediaGroup> list_audio_groups(const FilmInfo& info, const LinkOffer& offer) {
  const bool has_source = std::ranges::count(offer.videos, source_rendition) > 0;
  MediaGroup stereo = collect_tracks(info, RenditionKind::audio);
  // Shaka Player takes the first track, whichever is the default.
  if (const auto found = std::ranges::find_if(stereo.tracks, &Rendition::is_default); found != stereo.tracks.end()) {
    std::rotate(stereo.tracks.begin(), found, found + 1);
  }
  MediaGroup surround{"SURROUND"};
  for (const Rendition*& track : stereo.tracks) {
    const Rendition* alternate = has_source || offer.is_adaptive ? info.find_alternate_audio(track->id) : nullptr;
    const bool is_universal =
        alternate != nullptr && alternate->channel_count <= 2 && alternate->codecs == universal_audio_codec;
    // A transcode's run makes the stereo track anyway.
    if (is_universal && has_source) {
      track = alternate;
    }
    surround.tracks.push_back(alternate == nullptr || is_universal ? track : alternate);
  }
  return surround.tracks == stereo.tracks ? std::vector{stereo} : std::vector{stereo, surround};
}

}  // namespace

std::string format_master_playlist(const FilmInfo& info) {
  std::vector<RenditionId> videos;
  std::ranges::transform(collect_tracks(info, RenditionKind::video).tracks, std::back_inserter(videos), &Rendition::id);
  return fmt::format("{}{}{}", playlist_header,
                     info.find_rendition(source_rendition) != nullptr ? "" : "#EXT-X-INDEPENDENT-SEGMENTS\n",
                     format_variants(info, videos, {collect_tracks(info, RenditionKind::audio)},
                                     collect_tracks(info, RenditionKind::subtitles), {}));
}

std::string format_master_playlist(const FilmInfo& info, const LinkOffer& offer) {
  const std::vector<MediaGroup> audio_groups = list_audio_groups(info, offer);
  MediaGroup subtitles = collect_tracks(info, RenditionKind::subtitles);
  std::erase_if(subtitles.tracks, std::mem_fn(&Rendition::is_bitmap));
  const std::string query = offer.start_ms > 0 ? fmt::format("?start_ms={}", offer.start_ms) : "";
  std::string playlist = fmt::format("{}#EXT-X-INDEPENDENT-SEGMENTS\n", playlist_header);
  std::vector<Origin> origins{{.query = query}};
  if (!offer.pathways.steering_url.empty()) {
    playlist +=
        fmt::format("#EXT-X-CONTENT-STEERING:SERVER-URI=\"{}\",PATHWAY-ID=\"0\"\n", offer.pathways.steering_url);
    origins.front().pathway = R"(,PATHWAY-ID="0")";
    for (const std::string& url : offer.pathways.base_urls) {
      origins.push_back(
          {url + "/", fmt::format("-{}", origins.size()), query, fmt::format(R"(,PATHWAY-ID="{}")", origins.size())});
    }
  }
  for (const Origin& origin : origins) {
    if (offer.keyframe_video) {
      playlist += format_keyframe_variant(info, *offer.keyframe_video, origin);
    }
    playlist += format_variants(info, offer.videos, audio_groups, subtitles, origin);
  }
  return playlist;
}

}  // namespace playhead
