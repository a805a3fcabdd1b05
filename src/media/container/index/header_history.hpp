#pragma once

#include <functional>

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Records how the headers of one stream change, given all of its packets in order.
class HeaderRecorder {
 public:
  void add_packet(const AVCodecParameters& codec, const AVPacket& packet);
  /// Returns the headers at each keyframe at which they differ from those at the previous one. It omits in-band headers
  /// if the extradata of `codec` has them all.
  std::vector<StreamHeaders> get_history(const AVCodecParameters& codec) const;

 private:
  StreamHeaders headers_;
  std::vector<StreamHeaders> history_;
  std::int64_t previous_offset_ = -1;
};

/// By stream index.
using HeaderRecorders = std::map<int, HeaderRecorder>;

/// Fills in the headers of the video and of the audio tracks of `layout`. `recorders` is empty unless it has been given
/// the whole file. Otherwise this reads the first packets, or all of a small file that does not repeat its headers.
void index_stream_headers(Demuxer& demuxer, HeaderRecorders recorders, SourceLayout& layout);

/// Whether a new decoder for `stream` with `headers` decodes `packet`, which `demuxer` has just read.
using DecodingProbe = std::function<bool(const Demuxer& demuxer, const StreamHeaders& headers, const AVPacket& packet)>;

/// Returns `headers` if they decode `target`, a keyframe or audio packet that `demuxer` has just read. Otherwise it
/// bisects the film for the packet from which they stop decoding, and adds the headers that precede that packet. The
/// position of `demuxer` does not change.
StreamHeaders search_stream_headers(const Demuxer& demuxer, const SourceLayout& layout, const AVPacket& target,
                                    StreamHeaders headers, const DecodingProbe& is_decodable);

}  // namespace playhead
