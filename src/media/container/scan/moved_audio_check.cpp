#include "media/container/scan/moved_audio_check.hpp"

#include <algorithm>
#include <map>

#include "media/container/demux/transport_reader.hpp"
#include "media/container/scan/time_coverage.hpp"
#include "media/language.hpp"

namespace playhead {
namespace {

/// Keeps the corrections within their size limit.
constexpr std::size_t maximum_gap_count = 64;
constexpr double minimum_gap_s = 1.5;
constexpr double minimum_delay_s = 5;
/// The search for a successor covers this many seconds of video, and at least this size, on each side of a gap's start.
constexpr std::ptrdiff_t search_duration_s = 6;
constexpr std::int64_t minimum_search_size = 8 << 20;
/// Damage can imitate fewer PES packets than this.
constexpr int minimum_packet_count = 3;

class MovedAudioCheck final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    video_time_s_ = get_packet_time_s(packet).value_or(video_time_s_);
    if (video_points_.empty() || std::abs(video_time_s_ - video_points_.back().time_s) >= 1) {
      video_points_.push_back({video_time_s_, packet.pos});
    }
  }

  void add_other_packet(const AVPacket& packet) override {
    const std::optional<double> time_s = get_packet_time_s(packet);
    if (!time_s || context_.demuxer.get_stream(packet.stream_index).codecpar->codec_type != AVMEDIA_TYPE_AUDIO) {
      return;
    }
    const SeekPoint point{*time_s, packet.pos};
    if (!streams_.contains(packet.stream_index)) {
      streams_.emplace(packet.stream_index, AudioStream{point, video_time_s_, TimeCoverage(context_.layout)});
    }
    AudioStream& stream = streams_.at(packet.stream_index);
    // A muxer can hold the last frames of a track that has stopped until the end of the file.
    const bool is_stored_late =
        video_time_s_ > std::exchange(stream.last_video_time_s, video_time_s_) + minimum_delay_s;
    record_gap(packet.stream_index, std::exchange(stream.last, point), is_stored_late ? video_time_s_ : *time_s);
    stream.coverage.add_packet(packet);
  }

  void finish() override {
    for (const auto& [stream_index, stream] : streams_) {
      record_gap(stream_index, stream.last, video_time_s_);
    }
    // Several tracks that move together keep their order.
    std::ranges::sort(gaps_);
    for (const auto& [stream_index, offset] : gaps_) {
      if (const std::optional<LateStream> successor = find_successor(stream_index, offset)) {
        context_.corrections.late_streams.push_back(*successor);
      }
    }
  }

 private:
  struct AudioStream {
    SeekPoint last;
    /// The value of `video_time_s_` at `last`.
    double last_video_time_s = 0;
    TimeCoverage coverage;
  };

  struct StreamStart {
    TransportPacket packet;
    int packet_count = 0;
  };

  void record_gap(int stream_index, const SeekPoint& last, double next_time_s) {
    if (next_time_s > last.time_s + minimum_gap_s && last.time_s > context_.layout.start_s + minimum_gap_s &&
        gaps_.size() < maximum_gap_count) {
      gaps_.emplace_back(stream_index, last.offset);
    }
  }

  ByteRange get_search_range(std::int64_t offset) const {
    const std::ptrdiff_t index =
        std::ranges::upper_bound(video_points_, offset, {}, &SeekPoint::offset) - video_points_.begin();
    const std::int64_t begin = index > search_duration_s ? video_points_[index - search_duration_s - 1].offset : 0;
    const std::int64_t end = index + search_duration_s < std::ssize(video_points_)
                                 ? video_points_[index + search_duration_s].offset
                                 : context_.demuxer.get_source().get_size();
    return {std::min(begin, offset - minimum_search_size), std::max(end, offset + minimum_search_size)};
  }

  /// Returns the audio stream that begins when `stream_index` ends with the PES packet at `offset`.
  std::optional<LateStream> find_successor(int stream_index, std::int64_t offset) const {
    std::int64_t packet_size = 0;
    check_libav_call(av_opt_get_int(context_.demuxer.get_format().priv_data, "ts_packetsize", 0, &packet_size),
                     "get ts_packetsize");
    TransportReader reader(context_.demuxer.get_source(), packet_size, get_search_range(offset));
    std::optional<TransportPacket> last;
    std::map<int, StreamStart> starts;
    while (const std::optional<TransportPacket> packet = reader.read_packet()) {
      if (packet->time_s && !packet->begins_video()) {
        last = packet->offset <= offset ? packet : last;
        StreamStart& start = starts.try_emplace(packet->packet_id, *packet).first->second;
        start.packet_count += *packet->time_s < *start.packet.time_s + minimum_gap_s ? 1 : 0;
      }
    }
    for (const auto& [id, start] : starts) {
      if (last && id != last->packet_id && start.packet_count >= minimum_packet_count &&
          std::abs(*start.packet.time_s - *last->time_s) < minimum_gap_s &&
          std::ranges::count(context_.corrections.late_streams, id, &LateStream::id) == 0 &&
          !is_separate_track(id, stream_index) && is_audio_stream(start.packet)) {
        return LateStream{id, start.packet.offset, last->packet_id};
      }
    }
    return std::nullopt;
  }

  /// Whether the PID `id` has another language than `stream_index`, or plays beside it anywhere in the film.
  bool is_separate_track(int id, int stream_index) const {
    const std::string language = find_language_tag(get_language_tag(context_.demuxer.get_stream(stream_index)));
    return std::ranges::any_of(streams_, [&](const auto& entry) {
      const AVStream& other = context_.demuxer.get_stream(entry.first);
      const std::string other_language = find_language_tag(get_language_tag(other));
      const bool has_other_language = !language.empty() && !other_language.empty() && other_language != language;
      return other.id == id && (has_other_language || entry.second.coverage.measure_overlap_s(
                                                          streams_.at(stream_index).coverage) > minimum_gap_s);
    });
  }

  /// Whether the program map table or the content that follows `first` makes its PID audio, and not subtitles or data.
  bool is_audio_stream(const TransportPacket& first) const {
    BlockCache& source = context_.demuxer.get_source();
    FormatInput input(source, ByteRange{first.offset, source.get_size()});
    if (input.open_format(*context_.demuxer.get_format().iformat, 0) < 0) {
      return false;
    }
    // A probe would end before the stream's first frames at a high bit rate.
    input.limit_read_size(get_search_range(first.offset).end - first.offset);
    while (const Packet packet = input.read_packet()) {
      if (const AVStream& stream = *list_streams(*input.get_format())[packet->stream_index];
          stream.id == first.packet_id && stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) {
        return true;
      }
    }
    return false;
  }

  double video_time_s_ = 0;
  /// One for each second of video.
  std::vector<SeekPoint> video_points_;
  /// By stream index.
  std::map<int, AudioStream> streams_;
  /// The stream index and the offset of the last packet before each gap.
  std::vector<std::pair<int, std::int64_t>> gaps_;
};

}  // namespace

std::unique_ptr<PacketCheck> make_moved_audio_check(const ScanContext& context) {
  return std::make_unique<MovedAudioCheck>(context);
}

}  // namespace playhead
