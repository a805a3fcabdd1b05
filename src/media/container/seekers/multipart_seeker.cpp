#include <deque>

#include "media/container/audio/audio_codec.hpp"
#include "media/container/demux/demuxer.hpp"
#include "media/container/index/video_selection.hpp"
#include "media/container/seekers/timestamp_corrector.hpp"

namespace playhead {
namespace {

/// Returns the streams in the video's program that can continue an audio or subtitle track with `codec`.
std::vector<const AVStream*> list_compatible_streams(const Demuxer& part, const AVCodecParameters& codec) {
  std::vector<const AVStream*> streams;
  std::ranges::copy_if(part.get_streams(), std::back_inserter(streams), [&](const AVStream* stream) {
    const AVCodecParameters& candidate = *part.get_initial_stream(stream->index).codecpar;
    return candidate.codec_type == codec.codec_type &&
           is_in_same_program(part.get_format(), part.get_video_stream(), *stream) &&
           (codec.codec_type == AVMEDIA_TYPE_AUDIO
                ? avcodec_find_decoder(candidate.codec_id) != nullptr
                : is_subtitle_stream(stream) && candidate.codec_id == codec.codec_id);
  });
  return streams;
}

/// Returns the stream of `part` that continues `stream` of `primary_part`, or null.
const AVStream* find_successor(const Demuxer& primary_part, const AVStream& stream, const Demuxer& part) {
  if (&part == &primary_part) {
    return &stream;
  }
  if (&stream == &primary_part.get_video_stream()) {
    return &part.get_video_stream();
  }
  const std::vector<const AVStream*> siblings = list_compatible_streams(primary_part, *stream.codecpar);
  const std::vector<const AVStream*> candidates = list_compatible_streams(part, *stream.codecpar);
  const auto rank_candidate = [&](const AVStream* candidate) {
    const auto has_language = [&](const AVStream* other) {
      return get_language_tag(*other) == get_language_tag(*candidate);
    };
    // An audio stream that only a program map table lists has no sample rate.
    return std::tuple(candidate->codecpar->sample_rate > 0, has_language(&stream),
                      std::ranges::none_of(siblings, has_language), candidate->disposition == stream.disposition,
                      std::ranges::find(candidates, candidate) - candidates.begin() ==
                          std::ranges::find(siblings, &stream) - siblings.begin());
  };
  return candidates.empty() ? nullptr : std::ranges::max(candidates, {}, rank_candidate);
}

/// The index stores the bytes that opening these first parts reads, which an idle track extends to several megabytes.
/// A later part is opened when it is reached.
constexpr std::size_t indexed_part_count = 4;

/// Reads each part of a transport stream with a Demuxer of its own, and gives the packets the primary part's streams.
class MultipartSeeker final : public ContainerSeeker {
 public:
  explicit MultipartSeeker(const OpenContainer& container) : ContainerSeeker(container) {
    parts_.resize(container.layout.parts.ranges.size());
    open_part(container.layout.parts.primary_index);
    for (std::size_t index = 0; index < std::min(parts_.size(), indexed_part_count); ++index) {
      open_part(index);
    }
    start_ = parts_.front().demuxer->get_start();
    has_presentation_times_ = parts_.front().demuxer->has_presentation_times();
  }

  std::int64_t seek_to_offset(std::int64_t offset, const Overlay& /*overlay*/) override {
    const std::vector<ByteRange>& ranges = container_.layout.parts.ranges;
    offset = std::max(offset, ranges.front().begin);
    part_index_ = std::ranges::upper_bound(ranges, offset, {}, &ByteRange::begin) - ranges.begin() - 1;
    packets_.clear();
    corrector_ = TimestampCorrector(offset);
    return open_part(part_index_).seek_to_offset(offset);
  }

 private:
  struct Part {
    /// Has only the part's late streams.
    SourceLayout layout;
    /// Null until open_part().
    std::unique_ptr<Demuxer> demuxer;
    /// From the index of each stream to those of the primary part's streams that it continues.
    std::multimap<int, int> output_indexes;
  };

  const Demuxer& get_primary_part() const { return *parts_[container_.layout.parts.primary_index].demuxer; }

  /// The primary part must be the first to be opened.
  Demuxer& open_part(std::size_t index) {
    Part& part = parts_[index];
    if (!part.demuxer) {
      const ByteRange range = container_.layout.parts.ranges[index];
      part.layout.late_streams = container_.layout.late_streams;
      std::erase_if(part.layout.late_streams, [&](const LateStream& stream) { return !range.contains(stream.offset); });
      part.demuxer = std::make_unique<Demuxer>(get_source(), part.layout, range);
      for (const AVStream* stream : get_primary_part().get_streams()) {
        if (const AVStream* successor = find_successor(get_primary_part(), *stream, *part.demuxer)) {
          part.output_indexes.emplace(successor->index, stream->index);
        }
      }
    }
    return *part.demuxer;
  }

  Packet read_stored_packet() override {
    while (packets_.empty()) {
      if (const Packet packet = open_part(part_index_).read_packet()) {
        queue_packet(*packet);
      } else if (part_index_ + 1 < parts_.size()) {
        const std::int64_t offset = container_.layout.parts.ranges[part_index_].end;
        open_part(part_index_ + 1).seek_to_offset(offset);
        ++part_index_;
      } else {
        return nullptr;
      }
    }
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    return packet;
  }

  void queue_packet(AVPacket& packet) {
    const Part& part = parts_[part_index_];
    const bool is_video = packet.stream_index == part.demuxer->get_video_stream().index;
    corrector_.correct_packet(packet, is_video, container_.layout.timestamp_jumps);
    const AVStream& stream = part.demuxer->get_initial_stream(packet.stream_index);
    for (auto [entry, end] = part.output_indexes.equal_range(packet.stream_index); entry != end; ++entry) {
      Packet copy(av_packet_clone(&packet));
      check_libav_call(copy ? 0 : AVERROR(ENOMEM), "copy a packet");
      copy->stream_index = entry->second;
      if (is_video && (part_index_ > 0 || container_.layout.parts.primary_index > 0)) {
        set_part_stream(*copy, stream);
      } else if (stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) {
        update_changed_codec(*copy, *stream.codecpar, *get_primary_part().get_initial_stream(entry->second).codecpar);
      }
      packets_.push_back(std::move(copy));
    }
  }

  std::vector<Part> parts_;
  std::size_t part_index_ = 0;
  std::deque<Packet> packets_;
  TimestampCorrector corrector_;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_multipart_seeker(const OpenContainer& container) {
  return std::make_unique<MultipartSeeker>(container);
}

}  // namespace playhead
