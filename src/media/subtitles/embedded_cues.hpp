#pragma once

#include "core/lru_cache.hpp"
#include "media/container/demux/demuxer.hpp"
#include "media/container/source_layout.hpp"
#include "media/subtitles/cue_packets.hpp"
#include "media/subtitles/matroska_cue_index.hpp"

namespace playhead {

/// Reads the subtitle tracks inside a film's file. A result depends only on the file and the arguments. Packets are
/// cached, so that during sequential encoding a cue that spans segments needs no bytes of an earlier segment.
class EmbeddedCues {
 public:
  /// The arguments must outlive this object.
  EmbeddedCues(Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline)
      : demuxer_(demuxer), layout_(layout), timeline_(timeline) {}

  /// With an index of the track, it reads just the cues that are visible during the segment, however early they began.
  /// Otherwise it scans the file from a fixed time before the segment. Throws like require_cue_count().
  CuePackets read_packets(int stream_index, SegmentIndex index, std::size_t maximum_count);

 private:
  /// A packet that the container's index lists. Times are source times; the duration is 0 if it is unknown.
  struct IndexEntry {
    double begin_s = 0;
    double duration_s = 0;
    std::optional<MatroskaCue> block;
  };
  using TrackIndex = std::vector<IndexEntry>;

  std::map<int, TrackIndex> read_track_indexes() const;
  /// Both read the latest packets first, so that those are cached even if an earlier one cannot be read.
  std::vector<SharedPacket> read_indexed_packets(const AVStream& stream, const TrackIndex& entries, TimeWindow window,
                                                 std::size_t maximum_count);
  std::vector<SharedPacket> scan_packets(const AVStream& stream, SegmentIndex index);
  /// Returns null if the index is wrong.
  SharedPacket read_entry(const AVStream& stream, const IndexEntry& entry);
  /// Returns the packets of all subtitle tracks that are stored among the segment's video.
  std::vector<SharedPacket> scan_segment(SegmentIndex index);

  Demuxer& demuxer_;
  const SourceLayout& layout_;
  const Timeline& timeline_;
  /// By stream index.
  std::optional<std::map<int, TrackIndex>> track_indexes_;
  LruCache<const IndexEntry*, SharedPacket> indexed_packets_{8 << 20};
  LruCache<SegmentIndex, std::vector<SharedPacket>> scanned_segments_{32};
};

}  // namespace playhead
