#include <future>

#include <sys/utsname.h>

extern "C" {
#include <libavutil/cpu.h>
}

#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "encoder/backend.hpp"
#include "encoder/libav/alternate_audio_encoder.hpp"
#include "encoder/libav/audio_encoder.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/mp4_writer.hpp"
#include "encoder/libav/poster.hpp"
#include "encoder/libav/settings.hpp"
#include "encoder/libav/subtitle_encoder.hpp"
#include "encoder/libav/video_remuxer.hpp"
#include "encoder/libav/video_transcoder.hpp"
#include "media/container/timing/timestamp_jumps.hpp"
#include "media/ladder.hpp"

namespace playhead {
namespace {

bool is_among_video(const SourceTrack& track) { return !track.file_index && track.extent.is_interleaved; }

Bytes report_whole_segment(const RenditionId& id, std::future<Bytes> segment, EncodeMonitor& monitor) {
  Bytes bytes = segment.get();
  monitor.report_fragment(id, bytes);
  return bytes;
}

/// Keeps its blocks from segment to segment, because each reads the header again.
struct AudioFile {
  AudioFile(SourceReader& source, ByteRange range) : slice(source, range) {}

  SourceSlice slice;
  BlockCache cache{slice};
};

class X264FilmEncoder final : public FilmEncoder {
 public:
  X264FilmEncoder(const MediaIndex& media, SourceReader& source, ContainerState state)
      : media_(media),
        source_(source),
        layout_(std::move(state.layout)),
        film_(source, {0, media.get_film_size()}),
        cache_(film_, std::move(state.header_blocks)),
        demuxer_(cache_, layout_),
        subtitles_(media.info, layout_, demuxer_, source) {}

  RenditionBytes encode_segment(SegmentIndex index, const std::vector<RenditionId>& renditions,
                                EncodeMonitor& monitor) override {
    const ByteRange range = media_.segments.at(index.value).range;
    // A segment of a keyframe interval may read from its keyframe on.
    cache_.retain_range(range);
    const Rendition& own = media_.info.get_rendition(renditions.back());
    if (own.is_transcode()) {
      require_transcodable_video();
    }
    // Only a transcode whose source is incomplete is made from bytes that are not verified yet.
    cache_.set_reads_in_bulk(!own.is_transcode() || monitor.needs_fragments());
    if (own.kind == RenditionKind::video || (own.kind == RenditionKind::audio && !layout_.get_track(own).file_index)) {
      const std::int64_t begin = find_first_needed_offset(index, renditions);
      cache_.prefetch_range(begin, range.end - begin);
    }
    const SegmentContext segment{demuxer_, layout_, media_.info.timeline, index};

    std::map<RenditionId, std::future<Bytes>> companions;
    // Optional tracks come last, so that they can use the bytes that the default audio has read.
    const auto start_companions = [&](bool is_optional) {
      for (const RenditionId& id : std::span(renditions).first(renditions.size() - 1)) {
        if (const Rendition& track = media_.info.get_rendition(id);
            !track.is_transcode() && track.is_optional() == is_optional) {
          const bool delays_video = is_optional && !track.is_copy() && own.kind == RenditionKind::video;
          cache_.set_cached_only(delays_video);
          const ScopeExit reset_cache_mode([this] { cache_.set_cached_only(false); });
          if (!delays_video || !layout_.get_track(track).file_index) {
            run_companion_step([&] { companions.emplace(id, start_track(segment, track, monitor, delays_video)); });
          }
        }
      }
    };
    const bool is_audio_first = monitor.needs_fragments();
    if (is_audio_first) {
      start_companions(false);
      for (auto& [id, companion] : companions) {
        companion = std::async(std::launch::async, report_whole_segment, id, std::move(companion), std::ref(monitor));
      }
    }
    // Otherwise x264 finishes its last frames while the audio waits for the bytes after the video.
    std::future<RenditionBytes> own_segments =
        own.is_transcode()
            ? start_transcodes(segment, renditions, monitor)
            : std::async(std::launch::deferred, [&own, bytes = start_track(segment, own, monitor)]() mutable {
                return RenditionBytes{{own.id, bytes.get()}};
              });
    if (!is_audio_first) {
      start_companions(false);
    }
    start_companions(true);
    RenditionBytes outputs;
    for (auto& [id, companion] : companions) {
      run_companion_step([&] { outputs.emplace(id, companion.get()); });
    }
    outputs.merge(own_segments.get());
    return outputs;
  }

  Bytes make_poster(EncodeMonitor& monitor) override {
    cache_.clear();
    const std::optional<int>& file_index = layout_.poster_file_index;
    const auto poster = file_index ? make_poster_from_image(source_.load_file(*file_index).view()) : std::nullopt;
    if (poster) {
      return *poster;
    }
    require_transcodable_video();
    return make_poster_from_film(demuxer_, layout_, media_.info, monitor);
  }

  Bytes make_thumbnail_sheet(std::int64_t sheet_index, EncodeMonitor& monitor) override {
    require_transcodable_video();
    cache_.set_reads_in_bulk(false);
    return playhead::make_thumbnail_sheet(
        demuxer_, layout_, media_.info, sheet_index, [this] { cache_.clear(); }, monitor);
  }

  Bytes collect_fonts() override {
    cache_.clear();
    cache_.set_reads_in_bulk(true);
    return subtitles_.collect_fonts();
  }

  void trust_scan() override {
    remuxer_.trust_indexed_headers();
    alternate_audio_.trust_scan();
  }

  void release_source_bytes() override {
    cache_.clear();
    audio_files_.clear();
  }

 private:
  std::int64_t find_first_needed_offset(SegmentIndex index, const std::vector<RenditionId>& renditions) {
    const ByteRange range = media_.segments[index.value].range;
    std::int64_t begin = range.end;
    for (const RenditionId& id : renditions) {
      const Rendition& track = media_.info.get_rendition(id);
      std::optional<std::int64_t> offset;
      if (track.id == source_rendition) {
        offset = remuxer_.find_resume_offset(index);
      } else if (track.is_copied_audio && demuxer_.has_packet_index()) {
        // The index leads to its packets, which are a small part of the range.
        offset = range.end;
      } else if (track.is_copied_audio) {
        offset = alternate_audio_.find_resume_offset(layout_.get_track(track), index);
      }
      begin = std::min(begin, offset.value_or(range.begin));
    }
    return begin;
  }

  void require_transcodable_video() const {
    if (!media_.info.transcode_refusal.empty()) {
      throw Error(ErrorCode::unsupported_media, media_.info.transcode_refusal);
    }
  }

  void require_continuous_timestamps(const SegmentContext& segment) {
    require_no_missed_jump(demuxer_, layout_, segment.get_seek_time_s(),
                           layout_.get_segment_window(segment.timeline, segment.index));
  }

  /// Like start_track(), for the transcodes among `renditions`. An id may name a SubtitledVideo.
  std::future<RenditionBytes> start_transcodes(const SegmentContext& segment,
                                               const std::vector<RenditionId>& renditions, EncodeMonitor& monitor) {
    require_continuous_timestamps(segment);
    std::vector<TranscodeTarget> targets;
    for (const RenditionId& id : renditions) {
      if (const Rendition& video = media_.info.get_rendition(id); video.is_transcode()) {
        const RenditionId subtitles = SubtitledVideo::parse_id(id).subtitles;
        targets.push_back(
            {id, video,
             subtitles.value.empty() ? SubtitleOverlay() : subtitles_.make_overlay(segment.index, subtitles, video)});
      }
    }
    return transcoder_.start_segment(segment, std::move(targets), monitor);
  }

  /// Reads the source before it returns. Video and audio are then encoded side by side.
  std::future<Bytes> start_track(const SegmentContext& segment, const Rendition& track, EncodeMonitor& monitor,
                                 bool delays_video = false) {
    if (track.kind == RenditionKind::audio && is_among_video(layout_.get_track(track))) {
      require_continuous_timestamps(segment);
    }
    std::promise<Bytes> result;
    if (track.is_alternate_audio()) {
      result.set_value(alternate_audio_.make_segment(segment, track, find_audio_file(layout_.get_track(track))));
    } else if (track.kind == RenditionKind::audio) {
      return start_audio_segment(segment, track, find_audio_file(layout_.get_track(track)));
    } else if (track.id == source_rendition) {
      result.set_value(remuxer_.remux_segment(segment, monitor));
    } else {
      result.set_value(subtitles_.encode_segment(segment.index, track.id, delays_video));
    }
    return result.get_future();
  }

  BlockCache* find_audio_file(const SourceTrack& track) {
    if (!track.audio_file) {
      return nullptr;
    }
    BlockCache& cache =
        audio_files_.try_emplace(*track.file_index, source_, track.audio_file->range).first->second.cache;
    cache.trim();
    return &cache;
  }

  /// Omits a track that fails. A job for that track alone makes it, or reports the cause.
  static void run_companion_step(const std::function<void()>& step) {
    try {
      step();
    } catch (const Error& error) {
      if (error.get_origin() == FailureOrigin::transient) {
        throw;
      }
    }
  }

  const MediaIndex& media_;
  SourceReader& source_;
  const SourceLayout layout_;
  SourceSlice film_;
  BlockCache cache_;
  /// By file index.
  std::map<int, AudioFile> audio_files_;
  Demuxer demuxer_;
  SubtitleEncoder subtitles_;
  VideoTranscoder transcoder_;
  VideoRemuxer remuxer_;
  AlternateAudioEncoder alternate_audio_;
};

/// Returns a segment of one black frame. x264 writes its version and all its parameters into it.
Bytes encode_sample_segment() {
  const Frame frame = make_black_frame();
  EncodeMonitor monitor;
  const Timeline timeline{.frame_count = 1};
  VideoEncoder encoder({.rendition = build_video_ladder(frame->width, frame->height).front()}, timeline, {}, {},
                       monitor);
  encoder.add_frame(*frame);
  return Bytes(encoder.finish_pass().bytes);
}

/// libswscale takes twice as long with AVX2's gathers on recent AMD processors, for the same result. libavutil also
/// chooses among floating-point transforms by this flag, which is no part of the profile.
void avoid_gather_instructions() {
#ifdef __x86_64__
  av_force_cpu_flags(av_get_cpu_flags() | AV_CPU_FLAG_SLOW_GATHER);
#endif
}

class X264Backend final : public Backend {
 public:
  X264Backend() {
    disable_libav_log();
    avoid_gather_instructions();
  }

  ProfileId get_profile() const override {
    // Floating-point audio decoders round differently with these x86 extensions.
    constexpr int relevant_cpu_flags = AV_CPU_FLAG_AVX | AV_CPU_FLAG_AVXSLOW | AV_CPU_FLAG_AVX2 | AV_CPU_FLAG_FMA3;
    utsname system{};
    check_system_call(::uname(&system), "uname");
    const Json description = {x264_backend_revision,
                              codec_thread_count,
                              x264_options,
                              maximum_small_picture_size,
                              x264_small_picture_parameters,
                              aac_options,
                              scaler_flags,
                              muxer_options,
                              av_version_info(),
                              system.machine,
                              av_get_cpu_flags() & relevant_cpu_flags,
                              describe_subtitle_libraries()};
    return ProfileId(
        fmt::format("x264-{:016x}", compute_checksum(description.dump().append(encode_sample_segment().view()))));
  }

  RenditionBytes make_init_segments(const MediaIndex& index) override {
    RenditionBytes segments;
    for (const Rendition& rendition : index.info.renditions) {
      if (rendition.id == source_rendition) {
        segments[rendition.id] = make_remuxed_init_segment(index);
      } else if (rendition.kind == RenditionKind::video) {
        segments[rendition.id] = write_init_segment(get_video_timescale(index.info.timeline),
                                                    *open_x264_encoder(rendition, index.info.timeline));
      } else if (rendition.kind == RenditionKind::audio) {
        segments[rendition.id] = write_init_segment(audio_sample_rate, *open_aac_encoder(rendition));
      }
    }
    const SourceLayout layout = parse_container_state(index.container_state).layout;
    for (const Rendition& rendition : index.info.alternate_audio) {
      segments[rendition.id] = make_alternate_init_segment(rendition, layout);
    }
    return segments;
  }

  std::unique_ptr<FilmEncoder> open_film(const MediaIndex& index, SourceReader& source) override {
    return std::make_unique<X264FilmEncoder>(index, source, parse_container_state(index.container_state));
  }
};

}  // namespace

std::unique_ptr<Backend> make_x264_backend() { return std::make_unique<X264Backend>(); }

}  // namespace playhead
