#include "media/subtitles/embedded_cues.hpp"

#include <ranges>

#include "core/byte_order.hpp"
#include "core/scope_exit.hpp"
#include "media/container/demux/backward_seek.hpp"
#include "media/container/index/subtitle_tracks.hpp"

namespace playhead {
namespace {

/// How long before a segment a cue is searched for if no index gives its duration.
constexpr double search_duration_s = 10;
/// How far apart in time a subtitle packet and the video next to it in the file are assumed to be at most.
constexpr double maximum_skew_s = 0.25;
/// libavformat returns the samples of an MP4 fragment in the order of the file unless their times differ by a second.
/// It compares the tracks in pairs, so that can add up twice.
constexpr double maximum_fragment_skew_s = 2 + maximum_skew_s;
/// An MPEG multiplexer sends video ahead of its time by the decoder's buffer, and subtitles only shortly before theirs.
constexpr double maximum_transport_stream_skew_s = 3;
constexpr double maximum_program_stream_skew_s = 1;
/// This many video frames can be stored ahead of their time.
constexpr int maximum_reorder_depth = 4;
/// An MP4 timed text sample of this size fills the gap between two cues.
constexpr int empty_sample_size = 2;

double get_maximum_skew_s(Container container) {
  switch (container) {
    case Container::fragmented_mp4:
      return maximum_fragment_skew_s;
    case Container::mpegts:
      return maximum_transport_stream_skew_s;
    case Container::mpegps:
      return maximum_program_stream_skew_s;
    default:
      return maximum_skew_s;
  }
}

/// Is given the packets of a bitmap track from the latest to the earliest.
class BitmapDependencies {
 public:
  explicit BitmapDependencies(AVCodecID codec) : codec_(codec) {}

  /// Returns whether `packet` or a later one needs segments, objects, regions or palettes of earlier packets.
  bool add_packet(const AVPacket& packet) {
    // A presentation segment begins a PGS display set, whose other segments can be packets of their own.
    constexpr int presentation_segment_type = 0x16;
    constexpr int composition_state_offset = 10;
    constexpr int object_count_offset = 13;
    if (codec_ != AV_CODEC_ID_HDMV_PGS_SUBTITLE) {
      return codec_ == AV_CODEC_ID_DVB_SUBTITLE;
    }
    if (packet.size <= object_count_offset || packet.data[0] != presentation_segment_type) {
      return true;
    }
    needs_objects_ =
        packet.data[composition_state_offset] == 0 && (needs_objects_ || packet.data[object_count_offset] > 0);
    return needs_objects_;
  }

 private:
  const AVCodecID codec_;
  bool needs_objects_ = false;
};

/// Joins the consecutive `parts` that a program stream has of DVD subpictures. The first part of each has a timestamp
/// and begins with the size. Leaves out the subpictures that lack a part.
std::vector<SharedPacket> join_subpictures(const std::vector<SharedPacket>& parts) {
  std::vector<SharedPacket> subpictures;
  SharedPacket first;
  std::string data;
  for (const SharedPacket& part : parts) {
    if (part->pts != AV_NOPTS_VALUE && (!first || part->pts != first->pts)) {
      first = part;
      data.clear();
    }
    data += first ? get_packet_data(*part) : "";
    // HD DVD has a size of 4 bytes after one of 0.
    constexpr std::size_t header_size = 6;
    if (data.size() >= header_size &&
        data.size() >= (parse_integer<2>(data, 0) != 0 ? parse_integer<2>(data, 0) : parse_integer<4>(data, 2))) {
      Packet subpicture = make_packet(std::exchange(data, {}));
      check_libav_call(av_packet_copy_props(subpicture.get(), std::exchange(first, nullptr).get()), "copy a packet");
      subpictures.emplace_back(std::move(subpicture));
    }
  }
  return subpictures;
}

}  // namespace

CuePackets EmbeddedCues::read_packets(int stream_index, SegmentIndex index, std::size_t maximum_count) {
  if (!track_indexes_) {
    track_indexes_ = read_track_indexes();
  }
  demuxer_.set_reads_subtitles(true);
  const ScopeExit skip_subtitles([this] { demuxer_.set_reads_subtitles(false); });
  const AVStream& stream = demuxer_.get_stream(stream_index);
  const TrackIndex& entries = (*track_indexes_)[stream_index];
  return {&stream, layout_.start_s,
          entries.empty() && !demuxer_.has_packet_index()
              ? scan_packets(stream, index)
              : read_indexed_packets(stream, entries, layout_.get_segment_window(timeline_, index), maximum_count),
          identify_subtitle_codec(demuxer_, stream)};
}

std::map<int, EmbeddedCues::TrackIndex> EmbeddedCues::read_track_indexes() const {
  std::vector<const AVStream*> streams;
  std::ranges::copy_if(list_streams(demuxer_.get_format()), std::back_inserter(streams), is_subtitle_stream);
  std::vector<std::vector<MatroskaCue>> matroska_tracks;
  if (demuxer_.get_container() == Container::matroska) {
    matroska_tracks = read_matroska_cue_index(demuxer_.get_source());
  }
  std::map<int, TrackIndex> indexes;
  for (std::size_t number = 0; number < streams.size(); ++number) {
    const AVStream& stream = *streams[number];
    TrackIndex& entries = indexes[stream.index];
    if (matroska_tracks.size() == streams.size()) {
      for (const MatroskaCue& cue : matroska_tracks[number]) {
        entries.push_back({to_source_time_s(cue.timestamp, stream), to_source_time_s(cue.duration, stream), cue});
      }
    } else if (demuxer_.get_container() == Container::mp4) {
      const std::span samples = list_index_entries(stream);
      for (const AVIndexEntry& sample : samples) {
        const double begin_s = to_source_time_s(sample.timestamp, stream);
        const double end_s =
            &sample == &samples.back() ? layout_.end_s : to_source_time_s((&sample + 1)->timestamp, stream);
        if (sample.size > empty_sample_size) {
          entries.push_back({begin_s, end_s - begin_s});
        }
      }
    }
    std::ranges::sort(entries, {}, [](const IndexEntry& entry) {
      return std::pair(entry.begin_s, entry.block ? entry.block->cluster_offset + entry.block->relative_offset : 0);
    });
  }
  return indexes;
}

std::vector<SharedPacket> EmbeddedCues::read_indexed_packets(const AVStream& stream, const TrackIndex& entries,
                                                             TimeWindow window, std::size_t maximum_count) {
  const bool is_bitmap = is_bitmap_stream(stream);
  std::vector<SharedPacket> packets;
  const auto end = std::ranges::lower_bound(entries, window.end_s, {}, &IndexEntry::begin_s);
  const auto is_visible = [&](const IndexEntry& entry) {
    const double text_duration_s = entry.duration_s > 0 ? entry.duration_s : search_duration_s;
    return entry.begin_s + (is_bitmap ? maximum_bitmap_duration_s : text_duration_s) > window.begin_s;
  };
  require_cue_count(std::count_if(entries.begin(), end, is_visible), maximum_count);
  BitmapDependencies dependencies(stream.codecpar->codec_id);
  for (const IndexEntry& entry : std::span(entries.begin(), end) | std::views::reverse) {
    if (const SharedPacket packet = is_visible(entry) ? read_entry(stream, entry) : nullptr) {
      packets.push_back(packet);
      if (is_bitmap && !dependencies.add_packet(*packet) && entry.begin_s <= window.begin_s) {
        break;
      }
    }
  }
  std::ranges::reverse(packets);
  return packets;
}

SharedPacket EmbeddedCues::read_entry(const AVStream& stream, const IndexEntry& entry) {
  if (const auto cached = indexed_packets_.find(&entry)) {
    return *cached;
  }
  if (!entry.block) {
    demuxer_.seek_to_time(stream, entry.begin_s);
  } else if (const auto block = find_cue_block(demuxer_.get_source(), *entry.block)) {
    demuxer_.seek_to_block(*block);
  } else {
    return nullptr;
  }
  Packet packet = demuxer_.read_packet();
  if (!packet || packet->stream_index != stream.index) {
    return nullptr;
  }
  if (entry.block) {
    packet->pts = packet->dts = entry.block->timestamp;
  } else if (packet->duration == 0) {
    packet->duration = std::llround(entry.duration_s / av_q2d(stream.time_base));
  }
  SharedPacket shared_packet = std::move(packet);
  indexed_packets_.insert(&entry, shared_packet, shared_packet->size + packet_overhead_size);
  return shared_packet;
}

std::vector<SharedPacket> EmbeddedCues::scan_packets(const AVStream& stream, SegmentIndex index) {
  const double earliest_s = timeline_.get_segment_start_s(index) - search_duration_s;
  // Neighbouring scans overlap, so the key removes duplicates. It also restores the order of the file.
  std::map<std::tuple<std::int64_t, std::int64_t, int>, SharedPacket> packets;
  for (; index.value >= 0 && timeline_.get_segment_start_s(index + 1) > earliest_s; index = index - 1) {
    for (const SharedPacket& packet : scan_segment(index)) {
      if (packet->stream_index == stream.index) {
        packets[{packet->pos, packet->pts, packet->size}] = packet;
      }
    }
  }
  const auto values = std::views::values(packets);
  const std::vector<SharedPacket> stored(values.begin(), values.end());
  const bool has_parts =
      demuxer_.get_container() == Container::mpegps && stream.codecpar->codec_id == AV_CODEC_ID_DVD_SUBTITLE;
  return has_parts ? join_subpictures(stored) : stored;
}

std::vector<SharedPacket> EmbeddedCues::scan_segment(SegmentIndex index) {
  if (auto cached = scanned_segments_.find(index)) {
    return *std::move(cached);
  }
  const TimeWindow window = layout_.get_segment_window(timeline_, index);
  const AVStream& video = demuxer_.get_video_stream();
  const BackwardSeek seek(demuxer_, layout_, video,
                          layout_.get_latest_time_s(layout_.get_frame_number(window.begin_s)));
  const double skew_s = get_maximum_skew_s(demuxer_.get_container());
  std::vector<SharedPacket> packets;
  for (int late_frame_count = 0; late_frame_count <= maximum_reorder_depth;) {
    Packet packet = demuxer_.read_packet();
    if (!packet) {
      break;
    }
    if (packet->stream_index == video.index) {
      late_frame_count += get_packet_time_s(*packet) > window.end_s + skew_s ? 1 : 0;
    } else if (is_subtitle_stream(&demuxer_.get_stream(packet->stream_index)) && packet->size > 0) {
      packets.emplace_back(std::move(packet));
    }
  }
  scanned_segments_.insert(index, packets, 1);
  return packets;
}

}  // namespace playhead
