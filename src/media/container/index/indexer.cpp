#include "media/container/index/indexer.hpp"

#include "media/container/audio/alternate_audio.hpp"
#include "media/container/audio/audio_tracks.hpp"
#include "media/container/demux/box_reader.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/container/index/dolby_vision_probe.hpp"
#include "media/container/index/index_scan.hpp"
#include "media/container/index/late_streams.hpp"
#include "media/container/index/segment_sources.hpp"
#include "media/container/index/source_rendition.hpp"
#include "media/container/index/stream_parts.hpp"
#include "media/container/index/subtitle_tracks.hpp"
#include "media/container/index/tracks.hpp"
#include "media/container/timing/film_timeline.hpp"

namespace playhead {
namespace {

/// Typical sizes of a header with its first frame, and of the cues of a feature-length Matroska file.
constexpr std::int64_t head_prefetch_size = 48 << 10;
constexpr std::int64_t tail_prefetch_size = 64 << 10;
constexpr int maximum_part_search_count = 3;

/// Announces the reads that follow from a parser's current one, so that they do not cost a round trip each.
class ReadAheadReader final : public SourceReader {
 public:
  explicit ReadAheadReader(SourceReader& source) : source_(source), prefetched_tail_offset_(source.get_size()) {}

  std::int64_t get_size() const override { return source_.get_size(); }
  void prefetch(std::int64_t offset, std::int64_t size) override { source_.prefetch(offset, size); }

  /// Call this once the index has been read.
  void stop_read_ahead() { prefetched_tail_offset_ = 0; }

  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    // What begins in the last 0.5% of a file is an index that extends to its end.
    if (const std::int64_t remainder = get_size() - offset;
        remainder < get_size() / 200 && offset < prefetched_tail_offset_) {
      prefetch(offset, remainder);
      prefetched_tail_offset_ = offset;
    }
    return source_.read(offset, buffer);
  }

 private:
  SourceReader& source_;
  std::int64_t prefetched_tail_offset_;
};

/// Prefetches the header, the index and the first frame, as far as their positions can be guessed.
void prefetch_header(BlockCache& source) {
  source.prefetch_range(0, head_prefetch_size);
  source.prefetch_range(source.get_size() - tail_prefetch_size, tail_prefetch_size);
  const bool is_mp4 = source.read_block_suffix(0).find("ftyp") == 4;
  if (const auto movie_box = is_mp4 ? BoxReader(source).find_box("moov") : std::nullopt) {
    source.prefetch_range(movie_box->range.begin, movie_box->range.size() + head_prefetch_size);
  }
}

/// Opens the file. Records the blocks that have been read, which include those that opening it again reads.
void open_demuxer(std::optional<Demuxer>& demuxer, BlockCache& cache, ContainerState& state) {
  demuxer.emplace(cache, state.layout);
  state.header_blocks = cache.get_blocks();
}

/// Like open_demuxer(), but passes over a first part whose video has no keyframe.
void open_first_video(std::optional<Demuxer>& demuxer, BlockCache& cache, ContainerState& state) {
  try {
    open_demuxer(demuxer, cache, state);
  } catch (const Error& error) {
    if (error.get_origin() != FailureOrigin::source) {
      throw;
    }
    cache.trim();
    state.layout.parts = find_stream_parts(cache, state.layout);
    if (state.layout.parts.ranges.empty()) {
      throw;
    }
    cache.clear();
    open_demuxer(demuxer, cache, state);
  }
}

/// Measures the film, and opens it again if it has several parts.
MeasuredFilm measure_parts(std::optional<Demuxer>& demuxer, BlockCache& cache, ContainerState& state) {
  const SourceLayout unmeasured_layout = state.layout;
  const auto update_parts = [&] {
    StreamParts parts = find_stream_parts(cache, state.layout);
    if (parts.ranges.size() <= state.layout.parts.ranges.size()) {
      return false;
    }
    state.layout = unmeasured_layout;
    state.layout.parts = std::move(parts);
    cache.clear();
    open_demuxer(demuxer, cache, state);
    return true;
  };
  update_parts();
  MeasuredFilm film = measure_film(*demuxer, state.layout);
  // A short part shows only by the timestamp jump at its end.
  for (int round = 0; round < maximum_part_search_count && !state.layout.timestamp_jumps.empty() && update_parts();
       ++round) {
    film = measure_film(*demuxer, state.layout);
  }
  return film;
}

void record_omitted_streams(const Demuxer& demuxer, SourceLayout& layout) {
  for (const auto& [type, kind] :
       {std::pair(AVMEDIA_TYPE_AUDIO, RenditionKind::audio), {AVMEDIA_TYPE_SUBTITLE, RenditionKind::subtitles}}) {
    int index = 0;
    for (const AVStream* stream : demuxer.get_streams()) {
      if (stream->codecpar->codec_type != type) {
        continue;
      }
      const auto has_stream = [stream](const auto& entry) {
        return !entry.second.file_index && entry.second.stream_index == stream->index;
      };
      if (std::ranges::none_of(layout.tracks, has_stream)) {
        layout.omitted_streams.emplace_back(kind, index);
      }
      ++index;
    }
  }
}

void apply_audio_corrections(SourceLayout& layout) {
  for (auto& [id, track] : layout.tracks) {
    track.is_damaged = layout.corrections.damaged_audio_tracks.contains(id.value);
    if (const auto found = layout.corrections.grid_shifts.find(id.value);
        found != layout.corrections.grid_shifts.end()) {
      track.grid_shifts = found->second;
    }
  }
}

}  // namespace

MediaIndex build_media_index(SourceReader& source, const std::string& corrections) {
  const std::vector<Sidecar> sidecars = source.list_sidecars();
  const auto first_audio = std::ranges::find(sidecars, SidecarKind::audio, &Sidecar::kind);
  SourceSlice film(source, {0, first_audio == sidecars.end() ? source.get_size() : first_audio->source_range.begin});
  ReadAheadReader reader(film);
  BlockCache cache(reader);
  prefetch_header(cache);

  ContainerState state;
  state.layout.corrections = parse_index_corrections(corrections);
  std::optional<Demuxer> opened_demuxer;
  open_first_video(opened_demuxer, cache, state);
  reader.stop_read_ahead();
  check_video_stream(*opened_demuxer);
  FilmInfo info;
  const AVCodecParameters& video = *opened_demuxer->get_video_stream().codecpar;
  info.source_pixel_count = std::int64_t{video.width} * video.height;
  HeaderRecorders header_recorders;
  if (needs_index_scan(*opened_demuxer)) {
    state.layout.scanned_entries = scan_index(*opened_demuxer, header_recorders);
    open_demuxer(opened_demuxer, cache, state);
  }
  state.layout.late_streams = find_late_streams(*opened_demuxer, LateStreamSearch::samples);
  // These come last, so that the tracks of the samples keep their numbers.
  std::ranges::copy(state.layout.corrections.late_streams, std::back_inserter(state.layout.late_streams));
  if (!state.layout.late_streams.empty()) {
    cache.clear();
    open_demuxer(opened_demuxer, cache, state);
  }
  const auto [timeline, audio_renditions] = measure_parts(opened_demuxer, cache, state);
  Demuxer& demuxer = *opened_demuxer;
  index_stream_headers(demuxer, std::move(header_recorders), state.layout);
  info.timeline = timeline;
  info.renditions = list_video_renditions(demuxer);
  probe_dolby_vision(demuxer, state.layout);
  if (needs_dolby_vision_decoder(demuxer.get_video_stream())) {
    info.transcode_refusal = "Dolby Vision profile 5 has no HDR10, HLG or SDR base layer to transcode";
  }
  if (const std::optional<Rendition> remuxed = describe_source_rendition(demuxer, state.layout, timeline)) {
    if (!info.transcode_refusal.empty()) {
      info.renditions.clear();
    }
    info.renditions.push_back(*remuxed);
  } else {
    info.file_hdr_format = probe_hdr_format(demuxer);
  }
  info.renditions.insert(info.renditions.end(), audio_renditions.begin(), audio_renditions.end());
  info.chapters = list_chapters(demuxer, state.layout, info.timeline);
  info.title = get_title(demuxer);
  std::vector<SegmentSource> segments = locate_segment_sources(demuxer, state.layout, info);
  add_audio_file_tracks(source, sidecars, info, state.layout);
  apply_audio_corrections(state.layout);
  add_alternate_audio(demuxer, source, info, state.layout);
  for (const Sidecar& sidecar : sidecars) {
    if (sidecar.kind == SidecarKind::poster) {
      state.layout.poster_file_index = sidecar.file_index;
    } else if (sidecar.kind == SidecarKind::font) {
      state.layout.font_file_indexes.push_back(sidecar.file_index);
    }
  }
  for (const auto& [rendition, track] : list_subtitle_tracks(demuxer, state.layout, source)) {
    info.renditions.push_back(rendition);
    state.layout.tracks[rendition.id] = track;
  }
  record_omitted_streams(demuxer, state.layout);
  return {info, source.get_size(), std::move(segments), serialize_container_state(state),
          source.get_size() - film.get_size()};
}

}  // namespace playhead
