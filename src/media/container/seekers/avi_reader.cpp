#include "media/container/seekers/avi_reader.hpp"

namespace playhead {
namespace {

constexpr int chunk_header_size = 8;
/// The size of a read from a byte stream, unless the chunk ends earlier or a block is larger.
constexpr std::int64_t stream_read_size = 4096;
/// A parser that starts within a frame has found the frame boundaries after this time.
constexpr double synchronization_duration_s = 0.1;

int get_block_size(const AVStream& stream) { return std::max(stream.codecpar->block_align, 1); }

/// The other audio codecs are stored in blocks of `block_align` bytes.
bool has_sync_words(AVCodecID codec) {
  return codec == AV_CODEC_ID_MP2 || codec == AV_CODEC_ID_MP3 || codec == AV_CODEC_ID_AC3 ||
         codec == AV_CODEC_ID_EAC3 || codec == AV_CODEC_ID_DTS;
}

}  // namespace

bool is_avi_byte_stream(const AVStream& stream) {
  const auto entries = list_index_entries(stream);
  return stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO && !entries.empty() &&
         (entries.size() == 1 || entries[1].timestamp - entries[0].timestamp >= entries[0].size);
}

AVRational get_avi_index_time_base(const AVStream& stream) {
  return is_avi_byte_stream(stream) ? av_mul_q(stream.time_base, {1, get_block_size(stream)}) : stream.time_base;
}

AviReader::AviReader(BlockCache& source, const AVStream& stream, double time_s)
    : source_(source),
      stream_(stream),
      is_byte_stream_(is_avi_byte_stream(stream)),
      time_base_(get_avi_index_time_base(stream)),
      entries_(list_index_entries(stream)) {
  const bool is_video = stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
  if (is_video || (is_byte_stream_ && has_sync_words(stream.codecpar->codec_id))) {
    parser_.reset(av_parser_init(stream.codecpar->codec_id));
    parser_codec_.reset(avcodec_alloc_context3(nullptr));
    check_libav_call(avcodec_parameters_to_context(parser_codec_.get(), stream.codecpar), "configure a parser");
  }
  if (entries_.empty()) {
    return;
  }
  const std::int64_t first_timestamp = entries_.front().timestamp;
  const double margin_s = is_byte_stream_ && parser_ ? synchronization_duration_s : 0;
  const std::int64_t timestamp = std::max<std::int64_t>(std::llround((time_s - margin_s) / av_q2d(time_base_)), 0);
  const int flags = AVSEEK_FLAG_BACKWARD | (is_video ? 0 : AVSEEK_FLAG_ANY);
  entries_ = entries_.subspan(std::max(av_index_search_timestamp(const_cast<AVStream*>(&stream), timestamp, flags), 0));
  position_ = parser_origin_ = std::max(timestamp - timestamp % get_block_size(stream), first_timestamp);
  is_synchronized_ = position_ == first_timestamp;
}

Packet AviReader::read_packet() {
  if (!is_byte_stream_) {
    return read_chunk_packet();
  }
  if (parser_) {
    return read_parsed_packet();
  }
  const std::string bytes = read_stream_bytes();
  return bytes.empty() ? nullptr : make_packet(bytes, position_ - std::ssize(bytes));
}

Packet AviReader::make_packet(std::string_view bytes, std::int64_t timestamp) const {
  Packet packet = playhead::make_packet(bytes);
  packet->stream_index = stream_.index;
  packet->time_base = time_base_;
  packet->dts = timestamp;
  return packet;
}

/// The result is shorter than `size` at the end of the chunk or of the file.
std::string AviReader::read_chunk(const AVIndexEntry& entry, std::int64_t begin, std::int64_t size) {
  const std::int64_t offset = entry.pos + chunk_header_size + begin;
  return source_.read_range({offset, offset + std::min(size, entry.size - begin)});
}

Packet AviReader::read_chunk_packet() {
  if (entries_.empty() || entries_.front().pos >= source_.get_size()) {
    return nullptr;
  }
  const AVIndexEntry& entry = entries_.front();
  Packet packet = make_packet(read_chunk(entry, 0, entry.size), entry.timestamp);
  entries_ = entries_.subspan(1);
  packet->pos = entry.pos;
  bool is_keyframe = (entry.flags & AVINDEX_KEYFRAME) != 0;
  if (parser_ && is_keyframe && packet->size > 0) {
    // Some muxers flag every frame.
    std::uint8_t* frame = nullptr;
    int frame_size = 0;
    parser_->flags |= PARSER_FLAG_COMPLETE_FRAMES;
    av_parser_parse2(parser_.get(), parser_codec_.get(), &frame, &frame_size, packet->data, packet->size,
                     AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0);
    is_keyframe = parser_->key_frame == 1 || parser_->pict_type == AV_PICTURE_TYPE_I;
  }
  packet->flags = is_keyframe ? AV_PKT_FLAG_KEY : 0;
  return packet;
}

/// Returns whole blocks, and reads the next chunk only to complete one.
std::string AviReader::read_stream_bytes() {
  const std::size_t block_size = get_block_size(stream_);
  const std::size_t maximum_size = block_size < 32 ? stream_read_size / block_size * block_size : block_size;
  std::string bytes;
  while (!entries_.empty() && (bytes.empty() || bytes.size() % block_size != 0)) {
    const AVIndexEntry& entry = entries_.front();
    position_ = std::max(position_, entry.timestamp);
    const std::string part =
        read_chunk(entry, position_ - entry.timestamp, static_cast<std::int64_t>(maximum_size - bytes.size()));
    entries_ = entries_.subspan(part.empty() ? 1 : 0);
    position_ += std::ssize(part);
    bytes += part;
  }
  return bytes;
}

Packet AviReader::read_parsed_packet() {
  while (true) {
    if (unparsed_bytes_.empty()) {
      unparsed_bytes_ = read_stream_bytes();
    }
    // An empty input flushes the parser.
    const Packet input = make_packet(unparsed_bytes_, 0);
    std::uint8_t* frame = nullptr;
    int frame_size = 0;
    unparsed_bytes_.erase(0, av_parser_parse2(parser_.get(), parser_codec_.get(), &frame, &frame_size, input->data,
                                              input->size, AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0));
    // The first output after a seek begins with the end of an earlier frame.
    if (frame_size > 0 && std::exchange(is_synchronized_, true)) {
      return make_packet({reinterpret_cast<char*>(frame), static_cast<std::size_t>(frame_size)},
                         parser_origin_ + parser_->frame_offset);
    }
    if (input->size == 0) {
      return nullptr;
    }
  }
}

}  // namespace playhead
