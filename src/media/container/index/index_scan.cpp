#include "media/container/index/index_scan.hpp"

#include <set>

namespace playhead {
namespace {

/// A seek that reads more than this size, or than a quarter of the file, is reading through it.
constexpr std::int64_t maximum_seek_size = 8 << 20;
/// A chunk has a header, an OpenDML index entry and a legacy one.
constexpr std::int64_t avi_overhead_per_chunk = 32;
constexpr std::int64_t maximum_avi_trailer_size = 64 << 10;
constexpr std::int64_t scan_window_size = 8 << 20;

bool has_complete_avi_index(const AVFormatContext& format, std::int64_t file_size) {
  std::int64_t end_offset = 0;
  std::int64_t entry_count = 0;
  for (const AVStream* stream : list_streams(format)) {
    for (const AVIndexEntry& entry : list_index_entries(*stream)) {
      end_offset = std::max(end_offset, entry.pos + entry.size);
      ++entry_count;
    }
  }
  const std::int64_t allowance = entry_count * avi_overhead_per_chunk + maximum_avi_trailer_size + file_size / 200;
  return entry_count > 0 && end_offset + allowance >= file_size;
}

/// Passes each packet of the file to its stream's recorder and to `visit`. `input` must not be open yet.
void scan_packets(const Demuxer& demuxer, FormatInput& input, HeaderRecorders& recorders,
                  const std::function<void(const AVPacket&)>& visit) {
  BlockCache& source = demuxer.get_source();
  // The demuxer may have skipped a damaged part of the header.
  if (input.open_format(*demuxer.get_format().iformat, 0) < 0) {
    return;
  }
  if (!demuxer.has_framed_packets()) {
    input.probe_streams();
  }
  std::int64_t next_window_offset = 0;
  while (const Packet packet = input.read_packet()) {
    if (const std::int64_t offset = avio_tell(input.get_format()->pb); offset >= next_window_offset) {
      source.trim();
      source.prefetch_range(offset, 2 * scan_window_size);
      next_window_offset = offset + scan_window_size;
    }
    if (packet->stream_index < std::ssize(demuxer.get_streams())) {
      recorders[packet->stream_index].add_packet(*demuxer.get_initial_stream(packet->stream_index).codecpar, *packet);
    }
    visit(*packet);
  }
}

}  // namespace

bool needs_index_scan(const Demuxer& demuxer) {
  const Container container = demuxer.get_container();
  if (container != Container::avi && container != Container::other) {
    return false;
  }
  if (std::string_view(demuxer.get_format().iformat->name) == "flv" ||
      demuxer.get_video_stream().codecpar->format == AV_PIX_FMT_PAL8) {
    return true;
  }
  const std::int64_t file_size = demuxer.get_source().get_size();
  FormatInput input(demuxer.get_source());
  input.open_format(*demuxer.get_format().iformat, 0);
  if (container == Container::avi) {
    return !has_complete_avi_index(*input.get_format(), file_size);
  }
  input.probe_streams();
  input.limit_read_size(std::min(maximum_seek_size, file_size / 4));
  return !demuxer.has_timestamps() || input.seek_to_time(demuxer.get_video_stream(), demuxer.get_stated_end_s()) < 0 ||
         input.has_reached_read_limit();
}

std::vector<ScannedEntry> scan_index(const Demuxer& demuxer, HeaderRecorders& recorders) {
  BlockCache& source = demuxer.get_source();
  const int video_index = demuxer.get_video_stream().index;
  FormatInput input(source);
  std::vector<ScannedEntry> entries;
  std::set<std::int64_t> keyframe_timestamps;
  std::int64_t frame_count = 0;
  scan_packets(demuxer, input, recorders, [&](const AVPacket& packet) {
    if (packet.stream_index != video_index) {
      return;
    }
    if ((packet.flags & AV_PKT_FLAG_KEY) != 0) {
      keyframe_timestamps.insert(packet.dts);
      if (!demuxer.has_timestamps()) {
        entries.push_back({packet.pos, frame_count, 0, static_cast<std::int16_t>(video_index), AVINDEX_KEYFRAME});
      }
    }
    ++frame_count;
  });
  source.clear();
  if (!demuxer.has_timestamps()) {
    return entries;
  }
  for (const AVStream* stream : list_streams(*input.get_format())) {
    for (const AVIndexEntry& entry : list_index_entries(*stream)) {
      // The AVI demuxer takes each chunk that it finds for a keyframe.
      const bool is_delta_frame = demuxer.get_container() == Container::avi && stream->index == video_index &&
                                  !keyframe_timestamps.contains(entry.timestamp);
      if (demuxer.get_container() == Container::avi || stream->index == video_index) {
        entries.push_back({entry.pos, entry.timestamp, entry.size, static_cast<std::int16_t>(stream->index),
                           static_cast<std::int16_t>(is_delta_frame ? 0 : entry.flags)});
      }
    }
  }
  return entries;
}

HeaderRecorders scan_stream_headers(const Demuxer& demuxer) {
  FormatInput input(demuxer.get_source(), demuxer.get_format_range());
  HeaderRecorders recorders;
  scan_packets(demuxer, input, recorders, [](const AVPacket& /*packet*/) {});
  return recorders;
}

}  // namespace playhead
