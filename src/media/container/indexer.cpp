#include "media/container/indexer.hpp"

#include "media/container/container_scan.hpp"
#include "media/container/segment_sources.hpp"
#include "media/container/subtitle_tracks.hpp"
#include "media/container/tracks.hpp"
#include "media/container/video_timing.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// Typical sizes of a header with its first frame, and of the cues of a feature-length Matroska file.
constexpr std::int64_t head_prefetch_size = 48 << 10;
constexpr std::int64_t tail_prefetch_size = 64 << 10;
constexpr double maximum_output_frame_rate = 30.5;

/// Announces the reads that follow from a parser's current one, so that they do not cost a round trip each.
class ReadAheadReader final : public SourceReader {
 public:
  explicit ReadAheadReader(SourceReader& source) : source_(source), prefetched_tail_offset_(source.get_size()) {}

  std::int64_t get_size() const override { return source_.get_size(); }
  void prefetch(std::int64_t offset, std::int64_t size) override { source_.prefetch(offset, size); }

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
  if (const auto movie_box = is_mp4 ? find_top_level_box(source, "moov") : std::nullopt) {
    source.prefetch_range(movie_box->begin, movie_box->size() + head_prefetch_size);
  }
}

Timeline measure_timeline(Demuxer& demuxer, SourceLayout& layout) {
  const AVRational source_rate = measure_frame_rate(demuxer);
  layout.start_s = demuxer.get_start().time_s;
  layout.end_s = measure_video_end_s(demuxer, source_rate);
  layout.frames_per_second = av_q2d(source_rate);
  if (const double duration_s = layout.end_s - layout.start_s;
      duration_s <= 0 || duration_s > maximum_film_duration_s) {
    throw Error(ErrorCode::unsupported_media,
                fmt::format("the video timestamps run from {:.3f} s to {:.3f} s, which is not a duration of 0 to {} s",
                            layout.start_s, layout.end_s, maximum_film_duration_s));
  }
  AVRational rate = source_rate;
  for (; av_q2d(rate) > maximum_output_frame_rate; layout.frame_step *= 2) {
    rate = av_mul_q(rate, {1, 2});
  }
  const std::int64_t source_frame_count = std::max(layout.get_frame_number(layout.end_s), 1L);
  return {rate.num, rate.den, (source_frame_count + layout.frame_step - 1) / layout.frame_step};
}

}  // namespace

MediaIndex build_media_index(SourceReader& source) {
  ReadAheadReader reader(source);
  BlockCache cache(reader);
  prefetch_header(cache);

  Demuxer demuxer(cache);
  ContainerState state{.header_blocks = cache.get_blocks()};
  FilmInfo info{.renditions = list_video_renditions(demuxer)};
  info.timeline = measure_timeline(demuxer, state.layout);
  info.chapters = list_chapters(demuxer, info.timeline);
  info.title = get_title(demuxer);
  for (const auto& tracks : {list_audio_tracks(demuxer), list_subtitle_tracks(demuxer, source)}) {
    for (const auto& [rendition, track] : tracks) {
      info.renditions.push_back(rendition);
      state.layout.tracks[rendition.id] = track;
    }
  }
  return {info, source.get_size(), locate_segment_sources(demuxer, state.layout, info.timeline),
          serialize_container_state(state)};
}

}  // namespace playhead
