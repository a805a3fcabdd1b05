#include "media/container/audio/audio_tracks.hpp"

#include "media/container/audio/audio_extent.hpp"
#include "media/container/audio/audio_file.hpp"
#include "media/container/index/tracks.hpp"
#include "media/container/index/video_selection.hpp"
#include "media/media_limits.hpp"
#include "media/track_labels.hpp"

namespace playhead {
namespace {

constexpr std::int64_t audio_bits_per_second = 128'000;
/// Timestamps with at least this unit need a frame grid to be exact to the sample.
constexpr double coarse_time_base_s = 1e-4;

std::optional<double> find_frame_grid_origin_s(const Demuxer& demuxer, const AVStream& stream,
                                               const PacketSample& head) {
  const std::vector<PacketRecord> records = head.select_stream(stream.index);
  const bool needs_grid = !demuxer.has_packet_index() && av_q2d(stream.time_base) >= coarse_time_base_s;
  return needs_grid && !records.empty() ? std::optional(records.front().time_s) : std::nullopt;
}

Rendition describe_output(Rendition track, std::size_t number) {
  track.id = RenditionId(fmt::format("audio-{}", number));
  track.kind = RenditionKind::audio;
  track.bits_per_second = audio_bits_per_second;
  track.codecs = "mp4a.40.2";
  infer_flags_from_name(track);
  return track;
}

}  // namespace

std::vector<int> list_audio_streams(const Demuxer& demuxer) {
  std::vector<int> indexes;
  const AVStream* unsupported_stream = nullptr;
  for (const AVStream* stream : demuxer.get_streams()) {
    if (demuxer.get_initial_stream(stream->index).codecpar->codec_type != AVMEDIA_TYPE_AUDIO ||
        indexes.size() == maximum_tracks_per_kind ||
        !is_in_same_program(demuxer.get_format(), demuxer.get_video_stream(), *stream)) {
      continue;
    }
    if (avcodec_find_decoder(stream->codecpar->codec_id)) {
      indexes.push_back(stream->index);
    } else {
      unsupported_stream = stream;
    }
  }
  if (indexes.empty() && unsupported_stream) {
    throw_unsupported_codec(demuxer, *unsupported_stream->codecpar);
  }
  return indexes;
}

std::vector<std::pair<Rendition, SourceTrack>> list_audio_tracks(Demuxer& demuxer, const PacketSample& head,
                                                                 const PacketSample& tail) {
  std::vector<std::pair<Rendition, SourceTrack>> tracks;
  for (const int index : list_audio_streams(demuxer)) {
    const AVStream& stream = demuxer.get_stream(index);
    tracks.emplace_back(
        describe_output(describe_stream(demuxer.get_source(), demuxer.get_format(), stream), tracks.size()),
        SourceTrack{
            .stream_index = index,
            .frame_grid_origin_s = find_frame_grid_origin_s(demuxer, stream, head.has_stream(index) ? head : tail),
            .extent = measure_audio_extent(demuxer, stream, head, tail)});
  }
  const auto best = std::ranges::max_element(tracks, {}, [&](const auto& entry) {
    const auto& [rendition, track] = entry;
    const AVStream& stream = demuxer.get_stream(track.stream_index);
    return std::tuple(!track.extent.is_empty(), !rendition.is_commentary && !rendition.is_visual_impaired,
                      (stream.disposition & AV_DISPOSITION_DEFAULT) != 0);
  });
  if (best != tracks.end()) {
    best->first.is_default = true;
  }
  return tracks;
}

void add_audio_file_tracks(SourceReader& source, const std::vector<Sidecar>& sidecars, FilmInfo& info,
                           SourceLayout& layout) {
  std::size_t count = std::ranges::count(info.renditions, RenditionKind::audio, &Rendition::kind);
  const std::size_t embedded_count = count;
  for (const Sidecar& sidecar : sidecars) {
    if (sidecar.kind != SidecarKind::audio) {
      continue;
    }
    // A number must not depend on the content of other files, which may be unavailable.
    std::size_t number = embedded_count + sidecar.audio_file_index;
    for (const auto& [description, track] : list_audio_file_tracks(source, sidecar, layout)) {
      if (count < maximum_tracks_per_kind) {
        Rendition& rendition = info.renditions.emplace_back(describe_output(description, number));
        number += sidecar.audio_file_count;
        rendition.is_default = count++ == 0;
        layout.tracks[rendition.id] = track;
      }
    }
  }
}

}  // namespace playhead
