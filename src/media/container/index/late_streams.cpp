#include "media/container/index/late_streams.hpp"

#include "core/byte_order.hpp"
#include "media/container/seekers/container_seeker.hpp"

namespace playhead {
namespace {

/// At a DVD's bit rate, a sample lasts about as long as a line of dialogue.
constexpr std::int64_t sample_size = 2 << 20;
constexpr std::int64_t stream_sample_count = 16;
/// Damage can imitate the header of a few packets.
constexpr int minimum_audio_packet_count = 8;
/// Bounds the search for a stream's first whole frame.
constexpr int maximum_search_packet_count = 500;

constexpr int first_subpicture_id = 0x20;
constexpr int subpicture_stream_count = 32;

/// Counts in how many of a DVD's data search information (DSI) packets each subpicture stream has an address.
class SubpictureDeclarations {
 public:
  void add_navigation_packet(std::string_view data) {
    // The table SP_SYNCA, whose entry is 0 for a stream that does not exist.
    constexpr std::size_t table_offset = 0x1A3;
    constexpr std::size_t packet_size = 0x3FA;
    if (data.size() == packet_size && data.front() == 1) {
      ++packet_count_;
      for (std::size_t index = 0; index < counts_.size(); ++index) {
        counts_[index] += parse_integer<4>(data, table_offset + 4 * index) != 0 ? 1 : 0;
      }
    }
  }

  /// It takes a majority, because a damaged packet can name any stream.
  bool is_declared(int stream_number) const { return 2 * counts_.at(stream_number) > packet_count_; }

 private:
  int packet_count_ = 0;
  std::array<int, subpicture_stream_count> counts_{};
};

/// libavformat creates a stream at its first packet, so this shows it an empty subpicture.
void add_subpicture_stream(FormatInput& input, int id) {
  using namespace std::string_literals;
  input.set_overlay({0, "\0\0\1\xBD\0\x0A\x81\0\0"s + static_cast<char>(id) + "\0\6\0\0\0\0"s});
  input.seek_frame(-1, 0, AVSEEK_FLAG_BYTE);
  input.read_packet();
  input.set_overlay({});
}

int get_stream_id(const FormatInput& input, const AVPacket& packet) {
  return list_streams(*input.get_format())[packet.stream_index]->id;
}

}  // namespace

std::vector<LateStream> find_late_streams(const Demuxer& demuxer, LateStreamSearch search) {
  if (demuxer.get_container() != Container::mpegps) {
    return {};
  }
  BlockCache& source = demuxer.get_source();
  const bool reads_samples = search == LateStreamSearch::samples;
  const std::int64_t stride =
      reads_samples ? std::max(source.get_size() / stream_sample_count, sample_size) : sample_size;
  for (std::int64_t offset = 0; reads_samples && offset < source.get_size(); offset += stride) {
    source.prefetch_range(offset, sample_size);
  }
  FormatInput input(source);
  check_libav_call(input.open_format(*demuxer.get_format().iformat, AVFMT_FLAG_NOPARSE), "read the header again");
  std::map<int, std::int64_t> first_offsets;
  std::map<int, int> packet_counts;
  SubpictureDeclarations declarations;
  for (std::int64_t offset = 0; offset < source.get_size(); offset += stride) {
    source.trim();
    input.seek_frame(-1, source.find_signature(offset, pack_start_code), AVSEEK_FLAG_BYTE);
    for (Packet packet = input.read_packet(); packet && packet->pos < offset + sample_size;
         packet = input.read_packet()) {
      first_offsets.try_emplace(packet->stream_index, packet->pos);
      ++packet_counts[packet->stream_index];
      if (list_streams(*input.get_format())[packet->stream_index]->codecpar->codec_id == AV_CODEC_ID_DVD_NAV) {
        declarations.add_navigation_packet(get_packet_data(*packet));
      }
    }
  }
  std::vector<LateStream> streams;
  for (const auto& [index, offset] : first_offsets) {
    const AVStream& stream = *list_streams(*input.get_format())[index];
    const AVMediaType type = stream.codecpar->codec_type;
    if (std::ranges::count(demuxer.get_streams(), stream.id, &AVStream::id) == 0 &&
        (type == AVMEDIA_TYPE_SUBTITLE ||
         (type == AVMEDIA_TYPE_AUDIO && packet_counts[index] >= minimum_audio_packet_count))) {
      streams.push_back({stream.id, offset});
    }
  }
  std::ranges::sort(streams, {}, &LateStream::offset);
  for (int number = 0; number < subpicture_stream_count && stride > sample_size; ++number) {
    if (const int id = first_subpicture_id + number;
        declarations.is_declared(number) && std::ranges::count(demuxer.get_streams(), id, &AVStream::id) == 0 &&
        std::ranges::count(streams, id, &LateStream::id) == 0) {
      streams.push_back({id, LateStream::unknown_offset});
    }
  }
  return streams;
}

void add_late_streams(FormatInput& input, std::span<const LateStream> streams) {
  for (const auto& [id, offset, continued_id] : streams) {
    if (offset == LateStream::unknown_offset) {
      add_subpicture_stream(input, id);
      continue;
    }
    if (!input.get_range().contains(offset)) {
      continue;
    }
    input.seek_frame(-1, offset, AVSEEK_FLAG_BYTE);
    for (int count = 0; count < maximum_search_packet_count; ++count) {
      const Packet packet = input.read_packet();
      if (!packet || (get_stream_id(input, *packet) == id && packet->pts != AV_NOPTS_VALUE)) {
        break;
      }
    }
  }
}

}  // namespace playhead
