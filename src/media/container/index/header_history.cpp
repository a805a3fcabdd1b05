#include "media/container/index/header_history.hpp"

#include <numeric>

#include "media/container/audio/audio_packets.hpp"
#include "media/container/demux/backward_seek.hpp"
#include "media/container/index/index_scan.hpp"

namespace playhead {
namespace {

/// A file up to this size is read whole if it begins with in-band headers and does not repeat them.
constexpr std::int64_t maximum_unrepeated_scanned_size = 64 << 20;
/// A search reads every packet of a range of this duration.
constexpr double search_resolution_s = 2;
/// Each round of a search finds one change of the headers.
constexpr int maximum_search_round_count = 8;

/// A demuxer without timestamp inference does not flag audio packets.
bool is_sync_packet(const AVCodecParameters& codec, const AVPacket& packet) {
  return codec.codec_type == AVMEDIA_TYPE_AUDIO || (packet.flags & AV_PKT_FLAG_KEY) != 0;
}

/// Returns null at the end.
Packet read_keyframe(Demuxer& demuxer, HeaderRecorder& recorder) {
  while (Packet packet = demuxer.read_video_packet()) {
    recorder.add_packet(*demuxer.get_video_stream().codecpar, *packet);
    if ((packet->flags & AV_PKT_FLAG_KEY) != 0) {
      return packet;
    }
  }
  return nullptr;
}

/// Returns whether the file is worth a scan, because the video does not repeat its in-band headers.
bool record_first_video_headers(Demuxer& demuxer, HeaderRecorder& recorder, SourceLayout& layout) {
  const AVCodecParameters& codec = *demuxer.get_video_stream().codecpar;
  demuxer.seek_to_start();
  const Packet first = read_keyframe(demuxer, recorder);
  layout.has_in_band_headers = first && has_sequence_header(codec, *first);
  // Discs and broadcasts must repeat the sequence header of MPEG-2, so its second keyframe is not worth a read.
  if (!layout.has_in_band_headers || codec.codec_id == AV_CODEC_ID_MPEG2VIDEO ||
      demuxer.get_source().get_size() > maximum_unrepeated_scanned_size) {
    return false;
  }
  HeaderRecorder unused_recorder;
  const Packet second = read_keyframe(demuxer, unused_recorder);
  return second && !has_sequence_header(codec, *second);
}

void record_first_audio_headers(Demuxer& demuxer, HeaderRecorder& recorder, const SourceLayout& layout,
                                const SourceTrack& track) {
  const AVCodecParameters& codec = *demuxer.get_initial_stream(track.stream_index).codecpar;
  if (codec.codec_id == AV_CODEC_ID_AAC && codec.extradata_size == 0) {
    const double time_s = std::max(track.extent.first.time_s, layout.start_s);
    for (const Packet& packet : read_audio_packets(demuxer, layout, track, time_s, {time_s, time_s})) {
      recorder.add_packet(codec, *packet);
    }
  }
}

/// Reads one stream with a Demuxer of its own.
class HeaderSearch {
 public:
  HeaderSearch(BlockCache& source, const SourceLayout& layout, int stream_index, const DecodingProbe& is_decodable)
      : demuxer_(source, layout),
        layout_(layout),
        stream_(demuxer_.get_stream(stream_index)),
        is_decodable_(is_decodable),
        searched_time_s_(layout.start_s) {}

  /// Updates `headers` at one point before `target_s` from which they fail, and after the point of the previous call.
  /// Returns whether that has changed them.
  bool apply_next_change(double target_s, StreamHeaders& headers) {
    TimeWindow range{searched_time_s_, target_s};
    double failure_time_s = target_s;
    // The steps back double until a probe succeeds, so that a single damaged keyframe costs one probe.
    for (double step_s = search_resolution_s; range.end_s - range.begin_s > search_resolution_s; step_s *= 2) {
      const double time_s = std::max(range.end_s - step_s, std::midpoint(range.begin_s, range.end_s));
      const Packet packet = read_sync_packet(time_s, failure_time_s);
      if (packet && is_decodable_(demuxer_, headers, *packet)) {
        range.begin_s = time_s;
      } else {
        range.end_s = time_s;
        failure_time_s = packet ? get_packet_time_s(*packet).value_or(failure_time_s) : failure_time_s;
      }
    }
    searched_time_s_ = failure_time_s;
    const StreamHeaders previous = headers;
    seek_to_time(range.begin_s);
    while (const Packet packet = read_packet_until(failure_time_s)) {
      headers.update_from_packet(*stream_.codecpar, *packet);
      if (is_sync_packet(*stream_.codecpar, *packet) && get_packet_time_s(*packet) >= failure_time_s) {
        break;
      }
    }
    return headers != previous;
  }

 private:
  void seek_to_time(double time_s) {
    demuxer_.get_source().trim();
    const BackwardSeek seek(demuxer_, layout_, stream_, time_s);
  }

  /// Returns the next packet of the stream, or null after `end_s`.
  Packet read_packet_until(double end_s) {
    while (Packet packet = demuxer_.read_packet()) {
      if (packet->stream_index == stream_.index) {
        const bool is_late = is_sync_packet(*stream_.codecpar, *packet) && get_packet_time_s(*packet) > end_s;
        return is_late ? nullptr : std::move(packet);
      }
      demuxer_.get_source().trim();
    }
    return nullptr;
  }

  Packet read_sync_packet(double time_s, double end_s) {
    seek_to_time(time_s);
    Packet packet = read_packet_until(end_s);
    while (packet && !is_sync_packet(*stream_.codecpar, *packet)) {
      packet = read_packet_until(end_s);
    }
    return packet;
  }

  Demuxer demuxer_;
  const SourceLayout& layout_;
  const AVStream& stream_;
  const DecodingProbe& is_decodable_;
  double searched_time_s_;
};

}  // namespace

void HeaderRecorder::add_packet(const AVCodecParameters& codec, const AVPacket& packet) {
  headers_.update_from_packet(codec, packet);
  if (is_sync_packet(codec, packet) && headers_ != (history_.empty() ? StreamHeaders() : history_.back())) {
    // Readers of one container differ in whether a packet's offset is that of its header or of its data.
    headers_.offset = previous_offset_ + 1;
    history_.push_back(headers_);
  }
  previous_offset_ = std::max(previous_offset_, packet.pos);
}

std::vector<StreamHeaders> HeaderRecorder::get_history(const AVCodecParameters& codec) const {
  const bool has_new_units = std::ranges::any_of(history_, [&](const StreamHeaders& headers) {
    const std::string_view extradata = headers.extradata.empty() ? get_extradata(codec) : headers.extradata;
    return std::ranges::any_of(headers.units,
                               [&](const auto& unit) { return extradata.find(unit) == std::string_view::npos; });
  });
  std::vector<StreamHeaders> history = history_;
  for (StreamHeaders& headers : history) {
    headers.units.resize(has_new_units ? headers.units.size() : 0);
  }
  return history;
}

void index_stream_headers(Demuxer& demuxer, HeaderRecorders recorders, SourceLayout& layout) {
  const AVStream& video = demuxer.get_initial_stream(demuxer.get_video_stream().index);
  HeaderRecorder first_video_headers;
  if (recorders.empty() && layout.parts.primary_index == 0 &&
      (record_first_video_headers(demuxer, first_video_headers, layout) || layout.corrections.needs_all_headers)) {
    recorders = scan_stream_headers(demuxer);
  }
  const bool is_scanned = !recorders.empty();
  // A scan covers only the first part.
  layout.has_all_headers = is_scanned && layout.parts.ranges.empty();
  layout.video_headers = (is_scanned ? recorders[video.index] : first_video_headers).get_history(*video.codecpar);
  if (const std::string& palette = demuxer.get_first_palette(); !is_scanned && !palette.empty()) {
    layout.video_headers = {{.palette = palette}};
  }
  for (auto& [id, track] : layout.tracks) {
    HeaderRecorder& recorder = recorders[track.stream_index];
    if (!is_scanned) {
      record_first_audio_headers(demuxer, recorder, layout, track);
    }
    track.headers = recorder.get_history(*demuxer.get_initial_stream(track.stream_index).codecpar);
  }
}

StreamHeaders search_stream_headers(const Demuxer& demuxer, const SourceLayout& layout, const AVPacket& target,
                                    StreamHeaders headers, const DecodingProbe& is_decodable) {
  const std::optional<double> target_s = get_packet_time_s(target);
  std::optional<HeaderSearch> search;
  for (int round = 0; round < maximum_search_round_count && target_s && !is_decodable(demuxer, headers, target);
       ++round) {
    if (!search) {
      search.emplace(demuxer.get_source(), layout, target.stream_index, is_decodable);
    }
    if (!search->apply_next_change(*target_s, headers)) {
      break;
    }
  }
  return headers;
}

}  // namespace playhead
