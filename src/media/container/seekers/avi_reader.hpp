#pragma once

#include "media/container/demux/block_cache.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// Reads one stream of an AVI file by its index. libavformat's demuxer derives timestamps by counting the chunks since
/// a seek, which goes wrong at empty chunks, and it stamps an audio frame with the time of the chunk that holds it.
class AviReader {
 public:
  /// Starts at the last keyframe of `stream` at or before `time_s`, or else at the first.
  AviReader(BlockCache& source, const AVStream& stream, double time_s);

  /// Returns one or more whole frames with their exact decoding time, or null at the end.
  Packet read_packet();

 private:
  Packet make_packet(std::string_view bytes, std::int64_t timestamp) const;
  std::string read_chunk(const AVIndexEntry& entry, std::int64_t begin, std::int64_t size);
  Packet read_chunk_packet();
  std::string read_stream_bytes();
  Packet read_parsed_packet();
  static void free_parser(AVCodecParserContext** parser) { av_parser_close(*parser); }

  BlockCache& source_;
  const AVStream& stream_;
  const bool is_byte_stream_;
  const AVRational time_base_;
  /// The chunks that have not been read completely.
  std::span<const AVIndexEntry> entries_;
  /// For a byte stream, the positions of the next byte and of the first byte that the parser got.
  std::int64_t position_ = 0;
  std::int64_t parser_origin_ = 0;
  std::string unparsed_bytes_;
  bool is_synchronized_ = true;
  CodecContext parser_codec_;
  LibavPointer<AVCodecParserContext, free_parser> parser_;
};

/// Whether the chunks of the AVI `stream` are arbitrary parts of constant-rate audio, and not frames.
bool is_avi_byte_stream(const AVStream& stream);
/// Returns the unit of the timestamps in the index of the AVI `stream`. A byte stream counts bytes.
AVRational get_avi_index_time_base(const AVStream& stream);

}  // namespace playhead
