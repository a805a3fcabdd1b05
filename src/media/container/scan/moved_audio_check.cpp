#include "media/container/scan/moved_audio_check.hpp"

#include <algorithm>
#include <functional>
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
    // Several tracks that move together keep their languages, or else their order.
    std::ranges::sort(gaps_);
    std::vector<Move> candidates;
    for (const auto& [stream_index, offset] : gaps_) {
      std::ranges::copy(list_possible_moves(stream_index, offset), std::back_inserter(candidates));
    }
    std::vector<Move> moves;
    for (const bool keeps_language : {true, false}) {
      for (const Move& candidate : candidates) {
        if (candidate.keeps_language == keeps_language &&
            std::ranges::none_of(moves, std::bind_front(&Move::conflicts_with, candidate))) {
          moves.push_back(candidate);
        }
      }
    }
    // A PID must follow the one that it continues.
    std::ranges::sort(moves, {}, [](const Move& move) { return move.successor.offset; });
    std::ranges::transform(moves, std::back_inserter(context_.corrections.late_streams), &Move::successor);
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

  struct Move {
    LateStream successor;
    double time_s = 0;
    bool keeps_language = false;

    /// A PID continues one track, and a track has one successor at a time. A track whose last frame is stored late has
    /// two gaps at its end.
    bool conflicts_with(const Move& other) const {
      return successor.id == other.successor.id || (successor.continued_id == other.successor.continued_id &&
                                                    std::abs(time_s - other.time_s) < 2 * minimum_gap_s);
    }
  };

  static std::string find_language(const AVStream& stream) { return find_language_tag(get_language_tag(stream)); }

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

  /// Returns a move to each audio stream that begins when `stream_index` ends with the PES packet at `offset`.
  std::vector<Move> list_possible_moves(int stream_index, std::int64_t offset) const {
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
    std::vector<Move> moves;
    for (const auto& [id, start] : starts) {
      if (last && id != last->packet_id && start.packet_count >= minimum_packet_count &&
          std::abs(*start.packet.time_s - *last->time_s) < minimum_gap_s &&
          std::ranges::count(context_.corrections.late_streams, id, &LateStream::id) == 0 &&
          !is_separate_track(id, stream_index)) {
        if (const std::optional<std::string> language = read_audio_language(start.packet)) {
          moves.push_back({{id, start.packet.offset, last->packet_id},
                           *start.packet.time_s,
                           language == find_language(context_.demuxer.get_stream(stream_index))});
        }
      }
    }
    return moves;
  }

  /// Whether the PID `id` has another language than `stream_index`, or plays beside it anywhere in the film.
  bool is_separate_track(int id, int stream_index) const {
    const std::string language = find_language(context_.demuxer.get_stream(stream_index));
    return std::ranges::any_of(streams_, [&](const auto& entry) {
      const AVStream& other = context_.demuxer.get_stream(entry.first);
      const std::string other_language = find_language(other);
      const bool has_other_language = !language.empty() && !other_language.empty() && other_language != language;
      return other.id == id && (has_other_language || entry.second.coverage.measure_overlap_s(
                                                          streams_.at(stream_index).coverage) > maximum_move_overlap_s);
    });
  }

  /// Returns the language of the PID of `first`, which may be empty. Returns nullopt unless the program map table or
  /// the content that follows `first` makes that PID audio, and not subtitles or data.
  std::optional<std::string> read_audio_language(const TransportPacket& first) const {
    BlockCache& source = context_.demuxer.get_source();
    FormatInput input(source, ByteRange{first.offset, source.get_size()});
    if (input.open_format(*context_.demuxer.get_format().iformat, 0) < 0) {
      return std::nullopt;
    }
    // A probe would end before the stream's first frames at a high bit rate.
    input.limit_read_size(get_search_range(first.offset).end - first.offset);
    while (const Packet packet = input.read_packet()) {
      if (const AVStream& stream = *list_streams(*input.get_format())[packet->stream_index];
          stream.id == first.packet_id && stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) {
        return find_language(stream);
      }
    }
    return std::nullopt;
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
