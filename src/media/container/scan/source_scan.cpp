#include "media/container/scan/source_scan.hpp"

#include "media/container/audio/audio_file.hpp"
#include "media/container/index/indexer.hpp"
#include "media/container/index/late_streams.hpp"
#include "media/container/scan/audio_checks.hpp"
#include "media/container/scan/moved_audio_check.hpp"
#include "media/container/scan/packet_checks.hpp"
#include "media/container/scan/time_coverage.hpp"

namespace playhead {
namespace {

/// One correction can uncover another, as a jump in a part that had been skipped.
constexpr int maximum_pass_count = 4;
constexpr std::array track_sets{&IndexCorrections::damaged_audio_tracks, &IndexCorrections::off_grid_audio_tracks};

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

/// How much of the film's own file an index plays.
struct PlayedContent {
  double video_duration_s = 0;
  /// The sum over the tracks.
  double audio_duration_s = 0;
  std::int64_t audio_track_count = 0;
  std::int64_t subtitle_track_count = 0;
  std::int64_t jump_count = 0;
  /// The PIDs that continue an audio track.
  std::int64_t move_count = 0;

  /// Audio that has moved to another PID joins its track, so only the duration of the sound must stay, less the
  /// time for which both PIDs carry it.
  bool lacks_content_of(const PlayedContent& previous) const {
    // Each range between two jumps can lose a slot at either end when it is shifted.
    const double tolerance_s = 2 * TimeCoverage::slot_duration_s * static_cast<double>(1 + jump_count);
    const double overlap_s = maximum_move_overlap_s * static_cast<double>(move_count - previous.move_count);
    return video_duration_s < previous.video_duration_s - tolerance_s ||
           audio_duration_s + overlap_s <
               previous.audio_duration_s - tolerance_s * static_cast<double>(previous.audio_track_count) ||
           subtitle_track_count < previous.subtitle_track_count;
  }
};

/// The outcome of a scan of one kind of file. `result.corrections` is not set.
struct Findings {
  IndexCorrections corrections;
  ScanResult result;
  /// The tracks of audio files are numbered from here on.
  std::int64_t embedded_track_count = 0;
};

/// Reads the film's own file once, and adds to `corrections` where it contradicts `index`. Adds its bit rates to
/// `result`.
PlayedContent check_index(SourceReader& film, const MediaIndex& index, IndexCorrections& corrections,
                          ScanResult& result) {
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
  std::vector coverages(demuxer.get_streams().size(), TimeCoverage(state.layout));
  while (const Packet packet = demuxer.read_packet()) {
    packet->pos = offset = packet->pos >= 0 ? packet->pos : offset;
    if (packet->stream_index < std::ssize(coverages)) {
      coverages[packet->stream_index].add_packet(*packet);
    }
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

  PlayedContent content{.video_duration_s = coverages.at(demuxer.get_video_stream().index).measure_duration_s(),
                        .jump_count = std::ssize(state.layout.timestamp_jumps),
                        .move_count = std::ranges::count_if(
                            state.layout.late_streams, [](const LateStream& late) { return late.continued_id != 0; })};
  for (const Rendition& rendition : index.info.renditions) {
    if (rendition.kind == RenditionKind::audio) {
      content.audio_duration_s += coverages.at(state.layout.get_track(rendition).stream_index).measure_duration_s();
      ++content.audio_track_count;
    }
    content.subtitle_track_count += rendition.kind == RenditionKind::subtitles ? 1 : 0;
  }
  return content;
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

/// Starts from the sampled index, so that the findings depend only on the file, and replace wrong earlier ones.
Findings scan_film_file(SourceReader& film, std::size_t maximum_size) {
  IndexCorrections candidate;
  MediaIndex index = build_media_index(film);
  Findings accepted;
  PlayedContent accepted_content;
  for (int pass = 1;; ++pass) {
    IndexCorrections found = candidate;
    ScanResult result;
    const PlayedContent content = check_index(film, index, found, result);
    if (content.lacks_content_of(accepted_content)) {
      return accepted;
    }
    // No check depends on these, and workers rely on them even if the other findings are dropped.
    candidate.damaged_audio_tracks = found.damaged_audio_tracks;
    accepted = {candidate, std::move(result), content.audio_track_count};
    accepted_content = content;
    if (found == candidate || pass == maximum_pass_count || format_corrections(found).size() > maximum_size) {
      return accepted;
    }
    MediaIndex corrected = build_corrected_index(film, candidate, found);
    if (describe_index(corrected) == describe_index(index)) {
      return accepted;
    }
    candidate = std::move(found);
    index = std::move(corrected);
  }
}

/// `index` has been made with `previous`, and so does not show what those have corrected.
Findings scan_audio_files(SourceReader& source, const MediaIndex& index, const IndexCorrections& previous) {
  Findings findings{.corrections = {.variable_rate_file_indexes = previous.variable_rate_file_indexes}};
  IndexCorrections& corrections = findings.corrections;
  const SourceLayout layout = parse_container_state(index.container_state).layout;
  for (const auto& [id, track] : layout.tracks) {
    if (!track.audio_file) {
      findings.embedded_track_count += index.info.get_rendition(id).kind == RenditionKind::audio ? 1 : 0;
      continue;
    }
    if (has_unindexed_rate_change(source, track)) {
      corrections.variable_rate_file_indexes.insert(track.file_index.value());
    }
    for (const auto member : track_sets) {
      if ((previous.*member).contains(id.value)) {
        (corrections.*member).insert(id.value);
      }
    }
    if (const auto found = previous.audio_format_times_s.find(id.value); found != previous.audio_format_times_s.end()) {
      corrections.audio_format_times_s.insert(*found);
    }
  }
  check_audio_files(source, index, corrections, findings.result);
  return findings;
}

/// Adds `files` to `film`, whose index may number the tracks of audio files differently.
void merge_findings(Findings& film, const Findings& files) {
  const auto renumber_track = [&](const std::string& id) {
    const std::size_t begin = id.find('-') + 1;
    std::size_t digit_count = 0;
    const std::int64_t number = std::stol(id.substr(begin), &digit_count);
    return std::string(id).replace(begin, digit_count,
                                   std::to_string(number + film.embedded_track_count - files.embedded_track_count));
  };
  film.corrections.variable_rate_file_indexes = files.corrections.variable_rate_file_indexes;
  for (const auto member : track_sets) {
    for (const std::string& id : files.corrections.*member) {
      (film.corrections.*member).insert(renumber_track(id));
    }
  }
  for (const auto& [id, time_s] : files.corrections.audio_format_times_s) {
    film.corrections.audio_format_times_s[renumber_track(id)] = time_s;
  }
  for (const auto& [id, rates] : files.result.audio_bit_rates) {
    film.result.audio_bit_rates[renumber_track(id)] = rates;
  }
}

}  // namespace

ScanResult scan_source(SourceReader& source, const MediaIndex& index, const std::string& corrections) {
  const IndexCorrections previous = parse_index_corrections(corrections);
  const Findings file_findings = scan_audio_files(source, index, previous);
  // The files beside the film affect nothing that the passes check.
  SourceSlice film(source, {0, index.get_film_size()});
  Findings findings =
      scan_film_file(film, maximum_corrections_size - format_corrections(file_findings.corrections).size());
  merge_findings(findings, file_findings);
  findings.result.corrections =
      findings.corrections == previous ? corrections : format_corrections(findings.corrections);
  return findings.result;
}

}  // namespace playhead
