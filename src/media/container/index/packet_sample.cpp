#include "media/container/index/packet_sample.hpp"

#include <set>

#include "media/container/index/matroska_scan.hpp"

namespace playhead {
namespace {

/// How far from an end of the file the packets of an audio stream are searched for without skipping any.
constexpr std::int64_t maximum_edge_size = 8 << 20;
constexpr std::int64_t initial_tail_size = 256 << 10;
/// If the last indexed keyframe is further from the end of the file, the index is taken to be incomplete.
constexpr std::int64_t maximum_keyframe_interval_size = 64 << 20;
constexpr double initial_tail_duration_s = 1;
constexpr double last_blocks_duration_s = 0.6;

/// Whether `sample` holds several packets of each stream.
bool has_streams(const PacketSample& sample, std::span<const int> stream_indexes) {
  return std::ranges::all_of(stream_indexes, [&](int index) { return sample.select_stream(index).size() > 1; });
}

double get_packet_duration_s(const AVPacket& packet, AVCodecParameters& codec) {
  return packet.duration > 0 || codec.sample_rate <= 0
             ? static_cast<double>(packet.duration) * av_q2d(packet.time_base)
             : 1.0 * av_get_audio_frame_duration2(&codec, packet.size) / codec.sample_rate;
}

bool is_never_complete(const PacketSample& /*sample*/) { return false; }

std::int64_t get_sample_size(const PacketSample& sample) {
  return sample.records.empty() ? 0 : sample.records.back().offset - sample.records.front().offset;
}

/// A sample of a framed container begins at a keyframe or a cluster; that of another may begin among reordered frames.
bool is_tail_sufficient(const Demuxer& demuxer, const PacketSample& sample, std::span<const int> audio_indexes) {
  return sample.select_stream(demuxer.get_video_stream().index).size() >
             (demuxer.has_framed_packets() ? 0 : maximum_reordered_frame_count) &&
         (has_streams(sample, audio_indexes) || get_sample_size(sample) > maximum_edge_size);
}

PacketSample read_tail_by_time(Demuxer& demuxer, std::span<const int> audio_indexes) {
  double end_s = demuxer.get_stated_end_s();
  for (double duration_s = initial_tail_duration_s;; duration_s *= 2) {
    const double time_s = end_s - duration_s;
    demuxer.seek_to_time(demuxer.get_video_stream(), time_s);
    PacketSample sample = read_sample(demuxer, 0, is_never_complete);
    if (time_s <= demuxer.get_start().time_s || is_tail_sufficient(demuxer, sample, audio_indexes)) {
      return sample;
    }
    end_s = sample.records.empty() ? end_s : std::min(end_s, sample.records.front().time_s);
  }
}

/// Returns the blocks in about the last `size` bytes of the Matroska `cluster`.
PacketSample read_cluster_end(Demuxer& demuxer, ByteRange cluster, std::int64_t size) {
  demuxer.get_source().prefetch_range(cluster.end - size, size);
  demuxer.seek_to_offset(cluster.begin, hide_cluster_head(demuxer.get_source(), cluster, size));
  return read_sample(demuxer, cluster.begin, is_never_complete);
}

/// Whether the decoder outputs the first frame at once, so that the frames are stored in the order of their times.
bool has_no_reordering(Demuxer& demuxer) {
  const AVStream& video = demuxer.get_video_stream();
  if ((avcodec_descriptor_get(video.codecpar->codec_id)->props & AV_CODEC_PROP_REORDER) == 0) {
    return true;
  }
  const CodecContext decoder = open_probing_decoder(video);
  demuxer.seek_to_start();
  return decoder && avcodec_send_packet(decoder.get(), demuxer.read_video_packet().get()) >= 0 &&
         decoder->has_b_frames == 0;
}

/// Returns as few blocks as possible of the last `cluster`, if the last of them ends at the header's duration.
std::optional<PacketSample> confirm_stated_end(Demuxer& demuxer, ByteRange cluster, std::int64_t maximum_size) {
  const AVRational frame_rate = demuxer.get_video_stream().avg_frame_rate;
  for (std::int64_t size = BlockCache::block_size; size < maximum_size && frame_rate.num > 0; size *= 2) {
    demuxer.get_source().prefetch_range(cluster.end - size, size);
    if (!find_last_blocks(demuxer.get_source(), {cluster.end - size, cluster.end}).empty()) {
      PacketSample sample = read_cluster_end(demuxer, cluster, size);
      const bool is_confirmed =
          !sample.records.empty() &&
          std::llround((demuxer.get_stated_end_s() - sample.records.back().time_s) * av_q2d(frame_rate)) == 1;
      return is_confirmed ? std::optional(std::move(sample)) : std::nullopt;
    }
  }
  return std::nullopt;
}

/// Returns the last blocks of an indexed Matroska file, or nothing if that takes its whole last keyframe interval. Each
/// part of the file that it touches can cost a piece of the torrent.
std::optional<PacketSample> read_last_blocks(Demuxer& demuxer, std::span<const int> audio_indexes) {
  BlockCache& source = demuxer.get_source();
  const SeekPoint& keyframe = demuxer.get_keyframes().back();
  const std::int64_t interval_size = source.get_size() - keyframe.offset;
  const double bytes_per_second =
      static_cast<double>(keyframe.offset) / std::max(keyframe.time_s - demuxer.get_start().time_s, 1.0);
  const std::int64_t block_range_size =
      std::max<std::int64_t>(initial_tail_size, std::llround(last_blocks_duration_s * bytes_per_second));
  const bool can_skip_blocks = interval_size > 2 * block_range_size && interval_size <= maximum_keyframe_interval_size;
  const ByteRange interval{keyframe.offset, source.get_size()};
  if (can_skip_blocks && demuxer.get_streams().size() == 1 && has_no_reordering(demuxer)) {
    if (auto sample = confirm_stated_end(demuxer, find_last_cluster(source, interval), block_range_size)) {
      return sample;
    }
  }
  const auto is_sufficient = [&](const PacketSample& sample) {
    return sample.select_stream(demuxer.get_video_stream().index).size() > maximum_reordered_frame_count &&
           has_streams(sample, audio_indexes);
  };
  // Only a cluster's header has an absolute time. It is searched for from the end while that is the shorter way.
  for (std::int64_t size = 2 * block_range_size; size < std::min(interval_size * 2 / 3, maximum_edge_size); size *= 2) {
    source.prefetch_range(source.get_size() - size, size);
    if (PacketSample sample = read_sample_at(demuxer, source.get_size() - size, is_never_complete);
        is_sufficient(sample)) {
      return sample;
    }
  }
  if (!can_skip_blocks) {
    return std::nullopt;
  }
  PacketSample sample = read_cluster_end(demuxer, find_last_cluster(source, interval), block_range_size);
  return is_sufficient(sample) ? std::optional(std::move(sample)) : std::nullopt;
}

}  // namespace

std::vector<PacketRecord> PacketSample::select_stream(int stream_index) const {
  std::vector<PacketRecord> selected;
  std::ranges::copy_if(records, std::back_inserter(selected),
                       [=](const PacketRecord& record) { return record.stream_index == stream_index; });
  return selected;
}

bool PacketSample::has_stream(int stream_index) const {
  return std::ranges::find(records, stream_index, &PacketRecord::stream_index) != records.end();
}

PacketSample read_sample(Demuxer& demuxer, std::int64_t offset, const SamplePredicate& is_complete) {
  PacketSample sample{offset};
  std::map<int, std::size_t> latest_records;
  while (const Packet packet = demuxer.read_packet()) {
    AVCodecParameters& codec = *demuxer.get_stream(packet->stream_index).codecpar;
    if (packet->size == 0 ||
        (codec.codec_type != AVMEDIA_TYPE_AUDIO && packet->stream_index != demuxer.get_video_stream().index)) {
      continue;
    }
    offset = packet->pos >= 0 ? packet->pos : offset;
    if (const auto time_s = get_packet_time_s(*packet)) {
      const double unit_s = av_q2d(packet->time_base);
      latest_records[packet->stream_index] = sample.records.size();
      sample.records.push_back({packet->stream_index, *time_s,
                                packet->dts == AV_NOPTS_VALUE ? *time_s : static_cast<double>(packet->dts) * unit_s,
                                get_packet_duration_s(*packet, codec), offset});
      if (is_complete(sample)) {
        break;
      }
    } else if (const auto latest = latest_records.find(packet->stream_index); latest != latest_records.end()) {
      ++sample.records[latest->second].packet_count;
    }
  }
  return sample;
}

PacketSample read_sample_at(Demuxer& demuxer, std::int64_t offset, const SamplePredicate& is_complete) {
  demuxer.seek_to_offset(offset);
  return read_sample(demuxer, offset, is_complete);
}

PacketSample read_head_sample(Demuxer& demuxer, std::span<const int> audio_indexes) {
  demuxer.seek_to_start();
  // The second packet of an audio stream shows whether the timestamp of the first is damaged.
  std::multiset<int> missing_indexes(audio_indexes.begin(), audio_indexes.end());
  missing_indexes.insert(audio_indexes.begin(), audio_indexes.end());
  missing_indexes.insert(demuxer.get_video_stream().index);
  return read_sample(demuxer, 0, [&](const PacketSample& sample) {
    missing_indexes.extract(sample.records.back().stream_index);
    return missing_indexes.empty() || get_sample_size(sample) > maximum_edge_size;
  });
}

PacketSample read_tail_sample(Demuxer& demuxer, std::span<const int> audio_indexes) {
  if (!demuxer.can_seek_to_offset()) {
    return read_tail_by_time(demuxer, audio_indexes);
  }
  BlockCache& source = demuxer.get_source();
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  if (auto sample = keyframes.empty() ? std::nullopt : read_last_blocks(demuxer, audio_indexes)) {
    return std::move(*sample);
  }
  std::int64_t size = keyframes.empty() ? initial_tail_size : source.get_size() - keyframes.back().offset;
  for (size = size > maximum_keyframe_interval_size ? initial_tail_size : size;; size *= 2) {
    const std::int64_t offset = std::max(source.get_size() - size, 0L);
    source.prefetch_range(offset, size);
    PacketSample sample = read_sample_at(demuxer, offset, is_never_complete);
    if (offset == 0 || is_tail_sufficient(demuxer, sample, audio_indexes)) {
      return sample;
    }
  }
}

}  // namespace playhead
