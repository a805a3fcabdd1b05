#include <numeric>
#include <set>

#include "media/container/demux/box_reader.hpp"
#include "media/container/seekers/container_seeker.hpp"

namespace playhead {
namespace {

/// Returns a reader of the boxes in the `trak` of `stream`. libavformat numbers its streams in the order of those.
BoxReader open_track(BlockCache& source, const AVStream& stream) {
  const std::optional<BoxReader::Box> movie = BoxReader(source).find_box("moov");
  BoxReader tracks(source, movie ? movie->content : ByteRange());
  std::optional<BoxReader::Box> track;
  for (int index = 0; index <= stream.index; ++index) {
    track = tracks.find_box("trak");
  }
  return {source, track ? track->content : ByteRange()};
}

/// Returns the composition offset of each of `sample_count` samples from the content of `ctts`, less the first one.
std::vector<std::int64_t> list_composition_offsets(std::string_view content, std::size_t sample_count) {
  const auto get_offset = [content](std::size_t run) -> std::int64_t {
    return static_cast<std::int32_t>(get_box_field(content, 3 + 2 * run));
  };
  std::vector<std::int64_t> offsets;
  for (std::size_t run = 0; run < std::min<std::size_t>(get_box_field(content, 1), content.size() / 8); ++run) {
    offsets.resize(std::min(offsets.size() + get_box_field(content, 2 + 2 * run), sample_count),
                   get_offset(run) - get_offset(0));
  }
  offsets.resize(sample_count, -get_offset(0));
  return offsets;
}

bool is_discarded(const AVIndexEntry& entry) { return (entry.flags & AVINDEX_DISCARD_FRAME) != 0; }

class Mp4Seeker final : public ContainerSeeker {
 public:
  explicit Mp4Seeker(const OpenContainer& container) : ContainerSeeker(container) {
    for (const AVStream* stream : list_streams(*container.input.get_format())) {
      if ((stream == &container.video || stream->codecpar->codec_type == AVMEDIA_TYPE_AUDIO) &&
          get_box_field(open_track(get_source(), *stream).read_content("mdia/minf/stbl/stsd"), 1) > 1) {
        reconfigurable_streams_.insert(stream->index);
      }
    }
    const Packet keyframe = read_indexed_start_keyframe();
    reorder_delay_s_ = start_.time_s - to_source_time_s(keyframe->dts, container.video);
    if ((keyframe->flags & AV_PKT_FLAG_DISCARD) != 0) {
      // An edit list cuts the first frames off.
      start_.time_s = to_source_time_s(std::max(container.video.start_time, 0L), container.video);
    }
    // libavformat applies an edit list by dropping, repeating and flagging the entries of its index.
    const auto entries = list_index_entries(container.video);
    const BoxReader track = open_track(get_source(), container.video);
    if (std::ssize(entries) == container.video.nb_frames && entries.front().timestamp == keyframe->dts &&
        std::ranges::is_sorted(entries, {}, is_discarded)) {
      composition_offsets_ = list_composition_offsets(track.read_content("mdia/minf/stbl/ctts"), entries.size());
      has_plain_video_track_ = get_box_field(track.read_content("mdia/minf/stbl/stsd"), 1) == 1;
    }
    collect_keyframes();
    if (has_plain_video_track_) {
      remove_misplaced_keyframes();
    }
    std::ranges::sort(keyframes_, {}, &SeekPoint::time_s);
  }

  bool has_plain_video_track() const override { return has_plain_video_track_; }

  double estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const override {
    return to_source_time_s(entry.timestamp, stream) + (&stream == &container_.video ? reorder_delay_s_ : 0);
  }

  double get_presentation_time_s(const AVIndexEntry& entry) const override {
    const std::int64_t offset =
        composition_offsets_.empty() ? 0 : composition_offsets_[&entry - list_index_entries(container_.video).data()];
    return to_source_time_s(entry.timestamp + offset, container_.video) + reorder_delay_s_;
  }

  void seek_to_time(const AVStream& stream, double time_s) override {
    select_stream(stream);
    const int result = &stream == &container_.video
                           ? container_.input.seek_to_time(stream, find_decoding_time_s(time_s))
                           : container_.input.seek_to_time(stream, time_s, AVSEEK_FLAG_ANY);
    check_libav_call(result, "seek in the container", ErrorCode::source_damaged);
  }

  std::optional<PacketPosition> locate_packet(const AVPacket& packet) const override {
    return has_plain_video_track_ && packet.stream_index == container_.video.index
               ? std::optional(PacketPosition{packet.pos, packet.dts})
               : std::nullopt;
  }

  void seek_to_packet(const PacketPosition& position) override {
    select_stream(container_.video);
    const double time_s = estimate_entry_time_s(container_.video, {.timestamp = position.timestamp});
    check_libav_call(container_.input.seek_to_time(container_.video, time_s, AVSEEK_FLAG_ANY), "seek in the container",
                     ErrorCode::source_damaged);
  }

 private:
  void select_stream(const AVStream& stream) {
    for (AVStream* candidate : list_streams(*container_.input.get_format())) {
      // FFmpeg 7 passes over a change of sample entry in a discarded stream, and never announces it.
      const bool is_read = candidate == &stream || reconfigurable_streams_.contains(candidate->index);
      candidate->discard = is_read ? AVDISCARD_DEFAULT : AVDISCARD_ALL;
    }
    stream_index_ = stream.index;
  }

  /// libavformat seeks as if every keyframe had the composition offset of the first.
  double find_decoding_time_s(double time_s) const {
    const SeekPoint& keyframe = find_seek_point(keyframes_, time_s);
    if (composition_offsets_.empty()) {
      // After an edit, its offset and `reorder_delay_s_` can differ by some frames, which would reach the next
      // keyframe.
      const bool is_last = &keyframe == &keyframes_.back();
      const double limit_s = is_last ? time_s : std::midpoint(keyframe.time_s, std::next(&keyframe)->time_s);
      return std::max(std::min(time_s, limit_s), keyframe.time_s);
    }
    const auto entries = list_index_entries(container_.video);
    return estimate_entry_time_s(container_.video, *std::ranges::find(entries, keyframe.offset, &AVIndexEntry::pos));
  }

  Packet read_stored_packet() override {
    while (Packet packet = container_.input.read_packet([this](AVPacket& read) { adopt_new_extradata(read); })) {
      if (packet->stream_index == stream_index_) {
        return packet;
      }
    }
    return nullptr;
  }

  /// A track can change its codec configuration. The demuxer announces that only to the decoder that is running, so
  /// this records it for the video decoders that start later, and repeats it in every later audio packet.
  void adopt_new_extradata(AVPacket& packet) {
    AVCodecParameters& codec = *list_streams(*container_.input.get_format())[packet.stream_index]->codecpar;
    if (const std::string_view extradata = get_side_data(packet, AV_PKT_DATA_NEW_EXTRADATA); !extradata.empty()) {
      set_extradata(codec, extradata);
      reconfigured_streams_.insert(packet.stream_index);
    } else if (codec.codec_type == AVMEDIA_TYPE_AUDIO && reconfigured_streams_.contains(packet.stream_index)) {
      set_side_data(packet, AV_PKT_DATA_NEW_EXTRADATA, get_extradata(codec));
    }
  }

  /// The presentation time minus the decoding time of the first video packet.
  double reorder_delay_s_ = 0;
  /// One for each entry of the video's index; empty if an edit list has changed that.
  std::vector<std::int64_t> composition_offsets_;
  bool has_plain_video_track_ = false;
  /// The stream of the last seek.
  int stream_index_ = 0;
  /// The streams that have several sample entries, and those that have changed theirs.
  std::set<int> reconfigurable_streams_;
  std::set<int> reconfigured_streams_;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_mp4_seeker(const OpenContainer& container) {
  return std::make_unique<Mp4Seeker>(container);
}

}  // namespace playhead
