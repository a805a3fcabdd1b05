#include <set>

#include "core/scope_exit.hpp"
#include "media/container/seekers/audio_splitter.hpp"
#include "media/container/seekers/container_seeker.hpp"
#include "media/container/seekers/timestamp_corrector.hpp"

namespace playhead {
namespace {

/// For transport and program streams.
class MpegSeeker final : public ContainerSeeker {
 public:
  MpegSeeker(const OpenContainer& container, bool is_program_stream)
      : ContainerSeeker(container), is_program_stream_(is_program_stream) {
    for (AVStream* stream : list_streams(*container.input.get_format())) {
      if (!is_program_stream && AudioSplitter::supports_codec(stream->codecpar->codec_id)) {
        split_streams_.emplace_back(stream, stream->codecpar->codec_id);
      }
    }
    for (const LateStream& late : container.layout.late_streams) {
      const std::span streams = list_streams(*container.input.get_format());
      const auto stream = std::ranges::find(streams, late.id, &AVStream::id);
      const auto continued = std::ranges::find(streams, late.continued_id, &AVStream::id);
      if (late.continued_id != 0 && stream != streams.end() && continued != streams.end()) {
        track_indexes_[(*stream)->index] = get_track_index((*continued)->index);
      }
    }
    if (!is_program_stream) {
      // A later program map table would change the codecs and parsers of the streams beyond the next seek.
      check_libav_call(
          av_set_options_string(container.input.get_format()->priv_data, "scan_all_pmts=0,skip_changes=1", "=", ","),
          "ignore later program map tables");
    }
    seek_to_offset(0, {});
    read_start_keyframe(read_video_packet());
  }

  std::int64_t seek_to_offset(std::int64_t offset, const Overlay& /*overlay*/) override {
    offset = is_program_stream_ ? get_source().find_signature(offset, pack_start_code) : std::max(offset, 0L);
    container_.input.seek_frame(-1, offset, AVSEEK_FLAG_BYTE);
    unsynchronized_streams_.clear();
    for (const AVStream* stream : list_streams(*container_.input.get_format())) {
      if (offset > container_.input.get_range().begin && stream->codecpar->codec_type != AVMEDIA_TYPE_SUBTITLE) {
        unsynchronized_streams_.insert(stream->index);
      }
    }
    frames_.clear();
    splitters_.clear();
    for (const auto& [stream, codec] : split_streams_) {
      splitters_.try_emplace(stream->index, *stream->codecpar, OpusChannelFinder(get_source(), stream->id));
    }
    corrector_ = TimestampCorrector(offset);
    return offset;
  }

  /// After a seek into a subpicture, libavformat's parser takes its next bytes for a size, and drops later ones.
  void set_reads_subtitles(bool reads_subtitles) override {
    int& flags = container_.input.get_format()->flags;
    flags = reads_subtitles && is_program_stream_ ? flags | AVFMT_FLAG_NOPARSE : flags & ~AVFMT_FLAG_NOPARSE;
  }

 private:
  Packet read_stored_packet() override {
    Packet packet = read_frame();
    while (packet && (packet->stream_index >= container_.stream_count ||
                      unsynchronized_streams_.erase(packet->stream_index) > 0)) {
      packet = read_frame();
    }
    if (packet) {
      corrector_.correct_packet(*packet, packet->stream_index == container_.video.index,
                                container_.layout.timestamp_jumps);
    }
    return packet;
  }

  Packet read_frame() {
    while (frames_.empty()) {
      Packet packet = read_unsplit_packet();
      if (!packet) {
        for (auto& [index, splitter] : std::exchange(splitters_, {})) {
          splitter.flush(frames_);
        }
        frames_.emplace_back();
      } else if (const auto splitter = splitters_.find(packet->stream_index); splitter != splitters_.end()) {
        splitter->second.add_payload(*packet, frames_);
      } else {
        return packet;
      }
    }
    Packet frame = std::move(frames_.front());
    frames_.pop_front();
    return frame;
  }

  /// libavformat can disable its parsers only for all streams, but has none for PCM.
  Packet read_unsplit_packet() {
    const auto set_codecs = [this](std::optional<AVCodecID> replacement) {
      for (const auto& [stream, codec] : split_streams_) {
        stream->codecpar->codec_id = replacement.value_or(codec);
      }
    };
    set_codecs(AV_CODEC_ID_PCM_U8);
    const ScopeExit restore_codecs([&] { set_codecs(std::nullopt); });
    Packet packet = container_.input.read_packet();
    if (packet) {
      packet->stream_index = get_track_index(packet->stream_index);
    }
    return packet;
  }

  int get_track_index(int stream_index) const {
    const auto found = track_indexes_.find(stream_index);
    return found == track_indexes_.end() ? stream_index : found->second;
  }

  const bool is_program_stream_;
  /// From the index of each stream to which audio has moved, to that of the track's first stream.
  std::map<int, int> track_indexes_;
  /// The audio streams that `splitters_` parse, with their first codecs.
  std::vector<std::pair<AVStream*, AVCodecID>> split_streams_;
  /// By stream index.
  std::map<int, AudioSplitter> splitters_;
  /// Their output. Null stands for the end of the file.
  std::deque<Packet> frames_;
  TimestampCorrector corrector_;
  /// The streams whose next packet may be the end of a frame that began before the seek's offset.
  std::set<int> unsynchronized_streams_;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_mpeg_seeker(const OpenContainer& container, bool is_program_stream) {
  return std::make_unique<MpegSeeker>(container, is_program_stream);
}

}  // namespace playhead
