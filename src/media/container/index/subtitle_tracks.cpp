#include "media/container/index/subtitle_tracks.hpp"

#include <set>

#include "media/container/caption_data.hpp"
#include "media/container/demux/ebml_reader.hpp"
#include "media/container/index/matroska_scan.hpp"
#include "media/container/index/tracks.hpp"
#include "media/container/index/vobsub_index.hpp"
#include "media/media_limits.hpp"
#include "media/track_labels.hpp"

namespace playhead {
namespace {

using Tracks = std::vector<std::pair<Rendition, SourceTrack>>;

Tracks list_embedded_tracks(const Demuxer& demuxer) {
  Tracks tracks;
  for (const AVStream* stream : demuxer.get_streams()) {
    const AVCodecID codec = identify_subtitle_codec(demuxer, *stream);
    // The index of an AVI file does not give the times of subtitle packets.
    if (stream->codecpar->codec_type != AVMEDIA_TYPE_SUBTITLE || avcodec_find_decoder(codec) == nullptr ||
        demuxer.get_container() == Container::avi) {
      continue;
    }
    if (const int properties = avcodec_descriptor_get(codec)->props;
        (properties & (AV_CODEC_PROP_TEXT_SUB | AV_CODEC_PROP_BITMAP_SUB)) != 0) {
      Rendition track = describe_stream(demuxer.get_source(), demuxer.get_format(), *stream);
      track.is_default = (stream->disposition & AV_DISPOSITION_DEFAULT) != 0;
      track.is_bitmap = (properties & AV_CODEC_PROP_BITMAP_SUB) != 0;
      track.is_styled = codec == AV_CODEC_ID_ASS;
      tracks.emplace_back(track, SourceTrack{stream->index});
    }
  }
  return tracks;
}

/// Video with captions has their data in every frame or GOP, if only as padding, and nearly always uses CC1.
void append_caption_tracks(Tracks& tracks, Demuxer& demuxer, std::set<int> channels) {
  const AVStream& video = demuxer.get_video_stream();
  if (!can_have_captions(*video.codecpar)) {
    return;
  }
  demuxer.seek_to_start();
  Packet packet = demuxer.read_video_packet();
  while (packet && (packet->flags & AV_PKT_FLAG_KEY) == 0) {
    demuxer.get_source().trim();
    packet = demuxer.read_video_packet();
  }
  if (packet && !extract_caption_pairs(*packet, 0).empty()) {
    channels.insert(1);
  }
  for (const int channel : channels) {
    tracks.emplace_back(Rendition{.id = RenditionId(fmt::format("subtitles-cc{}", channel)),
                                  .name = channel == 1 ? "Closed captions" : fmt::format("Closed captions {}", channel),
                                  .is_hearing_impaired = true},
                        SourceTrack{.stream_index = video.index, .caption_channel = channel});
  }
}

void append_sidecar_tracks(Tracks& tracks, const Sidecar& sidecar, SourceReader& source) {
  SourceTrack location{.file_index = sidecar.file_index, .data_file_index = sidecar.data_file_index};
  if (!sidecar.data_file_index) {
    tracks.emplace_back(sidecar.track, location);
    return;
  }
  for (const VobSubTrack& track : parse_vobsub_index(source.load_file(sidecar.file_index).view())) {
    tracks.emplace_back(sidecar.track, location).first.language = track.language;
    ++location.stream_index;
  }
}

}  // namespace

AVCodecID identify_subtitle_codec(const Demuxer& demuxer, const AVStream& stream) {
  if (stream.codecpar->codec_id != AV_CODEC_ID_NONE || !is_subtitle_stream(&stream) ||
      demuxer.get_container() != Container::matroska) {
    return stream.codecpar->codec_id;
  }
  const std::string content = read_track_entry(demuxer.get_source(), demuxer.get_format(), stream);
  const EbmlReader entry(content);
  return entry.find_element(EbmlId::codec_id).content.starts_with("S_TEXT/WEBVTT") ? AV_CODEC_ID_WEBVTT
                                                                                   : AV_CODEC_ID_NONE;
}

Tracks list_subtitle_tracks(Demuxer& demuxer, const SourceLayout& layout, SourceReader& source) {
  Tracks tracks = list_embedded_tracks(demuxer);
  // VobSub comes last, so that the ids of the other tracks do not depend on an .idx file, which may be unavailable.
  std::set<std::optional<int>> omitted_file_indexes;
  // The numbers of the tracks after an omitted .idx file are unknown.
  std::size_t numbered_count = maximum_tracks_per_kind;
  for (const bool is_vobsub : {false, true}) {
    for (const Sidecar& sidecar : source.list_sidecars()) {
      if (sidecar.kind != SidecarKind::subtitles || sidecar.data_file_index.has_value() != is_vobsub) {
        continue;
      }
      if (sidecar.is_omitted) {
        omitted_file_indexes.insert(sidecar.file_index);
      }
      if (sidecar.is_omitted && is_vobsub) {
        numbered_count = std::min(numbered_count, tracks.size());
      } else {
        append_sidecar_tracks(tracks, sidecar, source);
      }
    }
  }
  // An id names the same track whichever files are omitted, because the keys of segments do not depend on those.
  for (std::size_t number = 0; auto& [track, location] : tracks) {
    track.id = RenditionId(number < numbered_count ? fmt::format("subtitles-{}", number)
                                                   : fmt::format("subtitles-{}-{}", location.file_index.value_or(0),
                                                                 location.stream_index));
    ++number;
  }
  std::erase_if(tracks, [&](const auto& track) { return omitted_file_indexes.contains(track.second.file_index); });
  append_caption_tracks(tracks, demuxer, layout.corrections.caption_channels);
  tracks.resize(std::min(tracks.size(), maximum_tracks_per_kind));
  bool has_default = false;
  for (auto& [track, location] : tracks) {
    track.kind = RenditionKind::subtitles;
    track.can_be_burnt_in = track.is_bitmap;
    track.is_default = track.is_default && !std::exchange(has_default, true);
    infer_flags_from_name(track);
  }
  return tracks;
}

}  // namespace playhead
