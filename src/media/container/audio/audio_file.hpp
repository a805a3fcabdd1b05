#pragma once

#include <deque>

#include "media/container/demux/format_input.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Returns the tracks of the audio file `sidecar`, without ids. It logs a warning and returns none if the file is
/// damaged, is less than half as long as the film that `layout` describes, or could be sought only after a read of very
/// many bytes.
std::vector<std::pair<Rendition, SourceTrack>> list_audio_file_tracks(SourceReader& source, const Sidecar& sidecar,
                                                                      const SourceLayout& layout);

/// Reads all of the audio file of `track` if its layout assumes a constant frame size. Returns whether that is wrong.
bool has_unindexed_rate_change(SourceReader& source, const SourceTrack& track);

/// Consecutive packets of an audio file beside the film, with the film's source times. It opens the file anew, so the
/// packets do not depend on earlier reads.
class AudioFileReader {
 public:
  /// `file` is the slice of the source for `track`. Throws ErrorCode::source_damaged.
  AudioFileReader(BlockCache& file, const SourceTrack& track, const SourceLayout& layout);

  const AVStream& get_stream() const;
  /// Like read_audio_packets(). Call it once.
  std::vector<Packet> read_packets(TimeWindow window);
  /// Throws ErrorCode::source_damaged unless an intact file can have no sound in `window`: before its start, after its
  /// end, or in a gap between its timestamps.
  void require_silence(TimeWindow window);

 private:
  /// These take and return times of the file.
  bool has_gap(TimeWindow times);
  std::optional<double> find_frame_time_s(std::int64_t offset) const;
  Packet seek_in_container(double time_s);
  Packet seek_by_bytes(double time_s);
  Packet seek_in_elementary_stream(double time_s);
  Packet read_packet();
  Packet read_matroska_packet();

  FormatInput input_;
  const int stream_index_;
  const AudioFileLayout& file_;
  /// The source time of the film at time 0 of the file.
  const double shift_s_;
  /// In an elementary stream, the time of the next packet.
  std::optional<double> counted_time_s_;
  /// In Matroska, the end of the packet that libavformat has returned last, and the packets that are not passed on yet.
  std::int64_t end_offset_ = 0;
  std::deque<Packet> pending_packets_;
  /// The time of the file at which read_packets() begins.
  double begin_s_ = 0;
};

}  // namespace playhead
