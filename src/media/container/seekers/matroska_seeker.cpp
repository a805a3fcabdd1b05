#include "media/container/demux/ebml_reader.hpp"
#include "media/container/index/matroska_scan.hpp"
#include "media/container/seekers/container_seeker.hpp"

namespace playhead {
namespace {

class MatroskaSeeker final : public ContainerSeeker {
 public:
  explicit MatroskaSeeker(const OpenContainer& container) : ContainerSeeker(container) {
    // The demuxer has read the id of the first cluster, and loads the cues at the first seek.
    start_.offset = container.header_end_offset - top_level_id_size;
    set_reads_subtitles(false);
    seek_to_offset(start_.offset, {});
    collect_keyframes(cursor_timestamp + 2);
    std::ranges::sort(keyframes_, {}, [](const SeekPoint& point) { return std::pair(point.offset, point.time_s); });
    remove_misplaced_keyframes();
    // A track with a FourCC may be in AVI compatibility mode, whose packets have only decoding times.
    if (!keyframes_.empty() && keyframes_.front().offset == start_.offset && container.video.codecpar->codec_tag == 0) {
      start_ = keyframes_.front();
    } else {
      read_start_keyframe(read_video_packet());
    }
  }

  bool has_plain_video_track() const override { return true; }

  std::int64_t seek_to_offset(std::int64_t offset, const Overlay& overlay) override {
    offset = find_cluster(get_source(), std::max(offset, start_.offset));
    seek_to_cluster(container_.input, container_.video, offset, overlay);
    origin_ = overlay.bytes.empty() ? std::optional(PacketPosition{offset, -1, offset}) : std::nullopt;
    return offset;
  }

  void seek_to_block(ByteRange block) override {
    const Overlay header = make_cluster_header(block);
    seek_to_cluster(container_.input, container_.video, header.offset, header);
    origin_ = {block.end, -1, block.end};
  }

  /// Follows the headers of the elements from `origin_` on, which the demuxer has read.
  std::optional<PacketPosition> locate_packet(const AVPacket& packet) const override {
    for (std::optional position = origin_; position && position->offset <= packet.pos;) {
      const auto [id, content] = read_ebml_header(get_source(), position->offset);
      const bool is_top_level = position->offset >= position->cluster_end_offset;
      if (content.begin <= position->offset || content.end > get_source().get_size() ||
          is_top_level != (id == EbmlId::cluster)) {
        break;
      }
      if (is_top_level) {
        position = {content.begin, -1, content.end};
      } else if (content.end > packet.pos) {
        return position->timestamp >= 0 ? position : std::nullopt;
      } else {
        if (id == EbmlId::cluster_timestamp) {
          position->timestamp = EbmlReader(get_source().read_range({position->offset, content.end})).find_integer(id);
        }
        position->offset = content.end;
      }
    }
    return std::nullopt;
  }

  void seek_to_packet(const PacketPosition& position) override {
    const Overlay header = make_cluster_header({position.offset, position.cluster_end_offset}, position.timestamp);
    seek_to_cluster(container_.input, container_.video, header.offset, header);
    origin_ = position;
  }

  void set_reads_subtitles(bool reads_subtitles) override {
    for (AVStream* stream : list_streams(*container_.input.get_format())) {
      if (stream->codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE) {
        stream->discard = reads_subtitles ? AVDISCARD_DEFAULT : AVDISCARD_ALL;
      }
    }
  }

 private:
  /// The element at which the last seek has continued. A timestamp of -1 is unknown.
  std::optional<PacketPosition> origin_;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_matroska_seeker(const OpenContainer& container) {
  return std::make_unique<MatroskaSeeker>(container);
}

}  // namespace playhead
