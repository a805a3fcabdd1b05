#include "media/container/scan/source_scan.hpp"

#include "media/container/audio/audio_file.hpp"
#include "media/container/index/indexer.hpp"
#include "media/container/index/late_streams.hpp"
#include "media/container/scan/audio_checks.hpp"
#include "media/container/scan/packet_checks.hpp"

namespace playhead {
namespace {

/// One correction can uncover another, as a jump in a part that had been skipped.
constexpr int maximum_pass_count = 4;

std::string format_corrections(const IndexCorrections& corrections) {
  return corrections == IndexCorrections() ? "" : dump_json(corrections);
}

/// Returns all of `index` on which playlists and segments depend, but the estimated bit rates.
Json describe_index(const MediaIndex& index) {
  FilmInfo info = index.info;
  for (std::vector<Rendition>* renditions : {&info.renditions, &info.alternate_audio}) {
    for (Rendition& rendition : *renditions) {
      rendition.bits_per_second = rendition.peak_bits_per_second = 0;
    }
  }
  const Timeline& timeline = info.timeline;
  return {info, timeline.cuts ? Json(*timeline.cuts) : Json(), parse_container_state(index.container_state).layout};
}

/// Reads the film's own file once, and adds to `corrections` where it contradicts `index`. Adds its bit rates to
/// `result`.
void check_index(SourceReader& film, const MediaIndex& index, IndexCorrections& corrections, ScanResult& result) {
  ContainerState state = parse_container_state(index.container_state);
  BlockCache cache(film, std::move(state.header_blocks));
  cache.set_sequential();
  Demuxer demuxer(cache, state.layout);
  for (const LateStream& stream : find_late_streams(demuxer, LateStreamSearch::whole_file)) {
    corrections.late_streams.push_back(stream);
  }

  const ScanContext context{demuxer, state.layout, index.info, corrections, result};
  const PacketChecks checks = make_packet_checks(context);
  demuxer.seek_to_start();
  std::int64_t offset = 0;
  while (const Packet packet = demuxer.read_packet()) {
    packet->pos = offset = packet->pos >= 0 ? packet->pos : offset;
    for (const std::unique_ptr<PacketCheck>& check : checks) {
      if (packet->size > 0 && packet->stream_index == demuxer.get_video_stream().index) {
        check->add_video_packet(*packet);
      } else if (packet->size > 0) {
        check->add_other_packet(*packet);
      }
    }
  }
  std::ranges::for_each(checks, &PacketCheck::finish);
  check_indexed_audio(demuxer, context);
}

/// Returns the index of `film` with `corrections`, but keeps the false keyframes of `previous` if without the new ones
/// the intervals would be too long for `source_rendition`.
MediaIndex build_corrected_index(SourceReader& film, const IndexCorrections& previous, IndexCorrections& corrections) {
  MediaIndex index = build_media_index(film, format_corrections(corrections));
  if (corrections.false_keyframe_indexes != previous.false_keyframe_indexes &&
      !index.info.find_rendition(source_rendition)) {
    corrections.false_keyframe_indexes = previous.false_keyframe_indexes;
    return build_media_index(film, format_corrections(corrections));
  }
  return index;
}

}  // namespace

ScanResult scan_source(SourceReader& source, const MediaIndex& index, const std::string& corrections) {
  IndexCorrections accepted = parse_index_corrections(corrections);
  for (const auto& [id, track] : parse_container_state(index.container_state).layout.tracks) {
    if (track.audio_file && has_unindexed_rate_change(source, track)) {
      accepted.variable_rate_file_indexes.insert(track.file_index.value());
    }
  }
  ScanResult audio_file_result;
  check_audio_files(source, index, accepted, audio_file_result);

  // The files beside the film affect nothing that the passes check.
  SourceSlice film(source, {0, index.get_film_size()});
  MediaIndex film_index = build_media_index(film, corrections);
  for (int pass = 1;; ++pass) {
    IndexCorrections found = accepted;
    ScanResult result = audio_file_result;
    check_index(film, film_index, found, result);
    // No check depends on these, and workers rely on them even if the other findings are dropped.
    accepted.damaged_audio_tracks = found.damaged_audio_tracks;
    result.corrections = format_corrections(accepted);
    if (found == accepted || pass == maximum_pass_count ||
        format_corrections(found).size() > maximum_corrections_size) {
      return result;
    }
    MediaIndex corrected = build_corrected_index(film, accepted, found);
    if (describe_index(corrected) == describe_index(film_index)) {
      return result;
    }
    accepted = std::move(found);
    film_index = std::move(corrected);
  }
}

}  // namespace playhead
