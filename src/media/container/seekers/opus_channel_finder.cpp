#include "media/container/seekers/opus_channel_finder.hpp"

#include "core/byte_order.hpp"
#include "media/container/audio/audio_codec.hpp"

namespace playhead {
namespace {

/// Tables are repeated at least every 0.5 s, which is this size at 64 Mbit/s.
constexpr std::int64_t maximum_table_distance = 4 << 20;
constexpr std::int64_t transport_packet_size = 188;
constexpr int maximum_channel_count = 8;

/// Returns the `channel_config_code` in the last entry for `packet_id` of a program map table in `data`.
std::optional<std::uint8_t> find_channel_code(std::string_view data, int packet_id) {
  // ISO/IEC 13818-1, 2.4.4.8: the stream type of private data, the packet id, and the size of the descriptors.
  const std::string entry_prefix = encode_integer<3>(0x06E000 | packet_id);
  constexpr std::size_t entry_size = 5;
  constexpr std::string_view descriptor_prefix = "\x7F\x02\x80";
  std::optional<std::uint8_t> code;
  for (std::size_t offset = data.find(entry_prefix); offset != std::string::npos && offset + entry_size < data.size();
       offset = data.find(entry_prefix, offset + 1)) {
    const std::string_view descriptors = data.substr(offset + entry_size, parse_integer<2>(data, offset + 3) & 0xFFF);
    if (const std::size_t position = descriptors.find(descriptor_prefix);
        position != std::string::npos && position + descriptor_prefix.size() < descriptors.size() &&
        descriptors.find("\x05\x04Opus") != std::string::npos) {
      code = parse_integer<1>(descriptors, position + descriptor_prefix.size());
    }
  }
  return code;
}

}  // namespace

int OpusChannelFinder::find_channel_count(std::int64_t offset) {
  const std::int64_t limit = std::max(searched_end_offset_ - transport_packet_size, offset - maximum_table_distance);
  for (std::int64_t end = offset; end > std::max(limit, 0L); end -= BlockCache::block_size) {
    const ByteRange range{std::max({end - BlockCache::block_size - transport_packet_size, limit, 0L}), end};
    if (const auto code = find_channel_code(source_.read_range(range), packet_id_)) {
      channel_count_ = *code <= maximum_channel_count ? *code : AudioCodec::unknown_mapping;
      break;
    }
  }
  searched_end_offset_ = std::max(searched_end_offset_, offset);
  return channel_count_;
}

}  // namespace playhead
