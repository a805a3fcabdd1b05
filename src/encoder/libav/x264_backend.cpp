#include <future>

#include <sys/utsname.h>

extern "C" {
#include <libavutil/cpu.h>
}

#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "encoder/backend.hpp"
#include "encoder/libav/audio_encoder.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/fragment_muxer.hpp"
#include "encoder/libav/poster.hpp"
#include "encoder/libav/settings.hpp"
#include "encoder/libav/subtitle_encoder.hpp"
#include "encoder/libav/video_remuxer.hpp"
#include "encoder/libav/video_transcoder.hpp"
#include "media/ladder.hpp"

namespace playhead {
namespace {

class X264FilmEncoder final : public FilmEncoder {
 public:
  X264FilmEncoder(const MediaIndex& media, SourceReader& source, ContainerState state)
      : media_(media),
        source_(source),
        layout_(std::move(state.layout)),
        cache_(source, std::move(state.header_blocks)),
        demuxer_(cache_, layout_),
        subtitles_(media.info, layout_, demuxer_, source) {}

  RenditionBytes encode_segment(SegmentIndex index, const std::vector<RenditionId>& renditions,
                                EncodeMonitor& monitor) override {
    const ByteRange range = media_.segments.at(index.value).range;
    cache_.clear();
    if (select_renditions(renditions, RenditionKind::subtitles).size() < renditions.size()) {
      cache_.prefetch_range(range.begin, range.size());
    }
    const SegmentContext segment{demuxer_, layout_, media_.info.timeline, index};

    // x264 finishes its last frames while the audio waits for the bytes after the video.
    std::map<RenditionId, std::future<Bytes>> pending_video;
    for (const Rendition& rendition : select_renditions(renditions, RenditionKind::video)) {
      pending_video[rendition.id] =
          rendition.id == source_rendition
              ? std::async(std::launch::deferred,
                           [bytes = remux_video_segment(segment, rendition, monitor)] { return bytes; })
              : transcoder_.start_segment(segment, rendition, monitor);
    }
    RenditionBytes outputs;
    std::vector<Rendition> optional_tracks;
    for (const RenditionKind kind : {RenditionKind::audio, RenditionKind::subtitles}) {
      for (const Rendition& track : select_renditions(renditions, kind)) {
        if (track.is_optional() && !pending_video.empty()) {
          optional_tracks.push_back(track);
        } else {
          outputs[track.id] = encode_track(segment, track);
        }
      }
    }
    outputs.merge(encode_cached_tracks(segment, optional_tracks));
    for (auto& [id, video] : pending_video) {
      outputs[id] = video.get();
    }
    return outputs;
  }

  Bytes make_poster(EncodeMonitor& monitor) override {
    cache_.clear();
    const std::optional<int>& file_index = layout_.poster_file_index;
    const auto poster = file_index ? make_poster_from_image(source_.load_file(*file_index).view()) : std::nullopt;
    return poster ? *poster : make_poster_from_film(demuxer_, layout_, media_.info, monitor);
  }

 private:
  Bytes encode_track(const SegmentContext& segment, const Rendition& track) {
    return track.kind == RenditionKind::audio ? encode_audio_segment(segment, track)
                                              : subtitles_.encode_segment(segment.index, track.id);
  }

  /// Returns the segments of those `tracks` that can be made from the bytes that have been read.
  RenditionBytes encode_cached_tracks(const SegmentContext& segment, const std::vector<Rendition>& tracks) {
    cache_.set_cached_only(true);
    const ScopeExit reset_cache_mode([this] { cache_.set_cached_only(false); });
    RenditionBytes outputs;
    for (const Rendition& track : tracks) {
      try {
        if (!layout_.tracks.at(track.id).file_index) {
          outputs.emplace(track.id, encode_track(segment, track));
        }
      } catch (const Error&) {
        // A job for the track alone makes it, or reports the cause.
        continue;
      }
    }
    return outputs;
  }

  std::vector<Rendition> select_renditions(const std::vector<RenditionId>& ids, RenditionKind kind) const {
    std::vector<Rendition> selected;
    std::ranges::copy_if(media_.info.renditions, std::back_inserter(selected), [&](const Rendition& rendition) {
      return rendition.kind == kind && std::ranges::find(ids, rendition.id) != ids.end();
    });
    return selected;
  }

  const MediaIndex& media_;
  SourceReader& source_;
  const SourceLayout layout_;
  BlockCache cache_;
  Demuxer demuxer_;
  SubtitleEncoder subtitles_;
  VideoTranscoder transcoder_;
};

/// Returns a segment of one black frame. x264 writes its version and all its parameters into it.
Bytes encode_sample_segment() {
  const Frame frame = make_black_frame();
  EncodeMonitor monitor;
  const Timeline timeline{.frame_count = 1};
  VideoEncoder encoder(build_video_ladder(frame->width, frame->height).front(), timeline, {}, {}, {}, monitor);
  encoder.add_frame(*frame);
  return encoder.finish_segment().segment;
}

class X264Backend final : public Backend {
 public:
  X264Backend() { disable_libav_log(); }

  ProfileId get_profile() const override {
    // Floating-point audio decoders round differently with these x86 extensions.
    constexpr int relevant_cpu_flags = AV_CPU_FLAG_AVX | AV_CPU_FLAG_AVXSLOW | AV_CPU_FLAG_AVX2 | AV_CPU_FLAG_FMA3;
    utsname system{};
    check_system_call(::uname(&system), "uname");
    const Json description = {x264_backend_revision,
                              codec_thread_count,
                              x264_options,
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
      } else if (rendition.kind != RenditionKind::subtitles) {
        const CodecContext encoder = rendition.kind == RenditionKind::video
                                         ? open_x264_encoder(rendition, index.info.timeline)
                                         : open_aac_encoder(rendition);
        segments[rendition.id] = FragmentMuxer(*encoder, {}).get_init_segment();
      }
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
