#include "core/byte_order.hpp"
#include "media/container/demux/box_reader.hpp"
#include "media/container/seekers/container_seeker.hpp"

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// Returns the offset of the first fragment at or after `offset`, or the size of the file.
std::int64_t find_fragment(BlockCache& source, std::int64_t offset) {
  const std::int64_t type_offset = source.find_signature(offset + 4, "moof\0\0\0\x10mfhd"sv);
  return type_offset < source.get_size() ? type_offset - 4 : type_offset;
}

Overlay hide_boxes(ByteRange boxes) {
  return boxes.empty() ? Overlay()
                       : Overlay{boxes.begin, encode_integer<4>(1) + "skip" + encode_integer<8>(boxes.size())};
}

/// libavformat gives the samples of a fragment no duration. A subtitle sample lasts until the next one, or until the
/// end of the fragments that have been read.
void restore_subtitle_duration(AVPacket& packet, const AVStream& stream) {
  if (stream.codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE && packet.duration == 0) {
    const auto entries = list_index_entries(stream);
    const auto next = std::ranges::upper_bound(entries, packet.dts, {}, &AVIndexEntry::timestamp);
    packet.duration = av_sat_sub64(next == entries.end() ? stream.duration : next->timestamp, packet.dts);
  }
}

/// Opens the file again at each seek, with the preceding fragments hidden.
class FragmentedMp4Seeker final : public ContainerSeeker {
 public:
  explicit FragmentedMp4Seeker(const OpenContainer& container)
      : ContainerSeeker(container), first_fragment_offset_(BoxReader(get_source()).find_box("moof")->range.begin) {
    seek_to_offset(0, {});
    read_start_keyframe(read_video_packet());
  }

  std::int64_t seek_to_offset(std::int64_t offset, const Overlay& /*overlay*/) override {
    offset = offset < first_fragment_offset_ ? std::max(offset, 0L) : find_fragment(get_source(), offset);
    input_.emplace(get_source()).set_overlay(hide_boxes({first_fragment_offset_, offset}));
    input_->open_format(*container_.input.get_format()->iformat,
                        AVFMT_FLAG_IGNIDX | AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN);
    return seek_offset_ = offset;
  }

 private:
  Packet read_stored_packet() override {
    Packet packet = input_->read_packet();
    // The header can itself list the first packets, which then follow every seek.
    while (packet && packet->pos < seek_offset_) {
      packet = input_->read_packet();
    }
    if (packet) {
      restore_subtitle_duration(*packet, *list_streams(*input_->get_format())[packet->stream_index]);
    }
    return packet;
  }

  const std::int64_t first_fragment_offset_;
  std::optional<FormatInput> input_;
  std::int64_t seek_offset_ = 0;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_fragmented_mp4_seeker(const OpenContainer& container) {
  return std::make_unique<FragmentedMp4Seeker>(container);
}

}  // namespace playhead
