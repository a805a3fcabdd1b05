#include "media/container/audio/audio_extent.hpp"

#include <numeric>

namespace playhead {
namespace {

/// A packet further than this from the time of the video beside it is not interleaved.
constexpr double maximum_interleaved_skew_s = 8;
/// A probe looks for the stream among the packets of this duration.
constexpr double extent_probe_duration_s = 3;
/// The number of probes for a stream that is at neither end of the file.
constexpr int grid_probe_count = 16;
constexpr std::int64_t extent_window_size = 4 << 20;
constexpr double maximum_packet_duration_s = 10;

const AudioExtent empty_extent{{}, {}, 0};

/// The first or the last packet of a stream in a sample.
struct Boundary {
  SeekPoint point;
  double end_s = 0;
  bool is_interleaved = false;
};

enum class Side { first, last };

bool is_interleaved(std::span<const PacketRecord> audio, std::span<const PacketRecord> video, Side side) {
  // A muxer may hold back the last packet until the end of the file, so that one alone shows nothing.
  if (video.empty() || (side == Side::last && audio.size() == 1 &&
                        video.back().time_s - video.front().time_s > maximum_interleaved_skew_s)) {
    return false;
  }
  return std::ranges::all_of(audio, [&](const PacketRecord& record) {
    const auto next = std::ranges::lower_bound(video.first(video.size() - 1), record.offset, {}, &PacketRecord::offset);
    return std::abs(next->time_s - record.time_s) < maximum_interleaved_skew_s;
  });
}

std::optional<Boundary> find_boundary(const PacketSample& sample, int stream_index, int video_index, Side side) {
  const std::vector<PacketRecord> records = sample.select_stream(stream_index);
  if (records.empty()) {
    return std::nullopt;
  }
  // One damaged timestamp must not shorten the track.
  const std::size_t edge_count = std::min<std::size_t>(records.size(), 2);
  const PacketRecord record = side == Side::first
                                  ? std::ranges::min(std::span(records).first(edge_count), {}, &PacketRecord::time_s)
                                  : std::ranges::max(std::span(records).last(edge_count), {}, &PacketRecord::time_s);
  const PacketRecord& previous = records.size() > 1 ? records[records.size() - 2] : record;
  const double previous_duration_s = (record.time_s - previous.time_s) / previous.packet_count;
  const double duration_s =
      record.packet_count *
      (record.duration_s > 0 ? record.duration_s : std::clamp(previous_duration_s, 0.001, maximum_packet_duration_s));
  return Boundary{{record.time_s, side == Side::first ? sample.offset : record.offset},
                  record.time_s + duration_s,
                  is_interleaved(records, sample.select_stream(video_index), side)};
}

/// Finds the boundaries of a stream that an end of the file lacks.
class BoundarySearch {
 public:
  BoundarySearch(Demuxer& demuxer, int stream_index) : demuxer_(demuxer), stream_index_(stream_index) {}

  /// Returns an offset that a packet of the stream follows closely.
  std::optional<std::int64_t> find_any_offset() {
    for (int index = 1; index <= grid_probe_count; ++index) {
      if (const std::int64_t offset = get_file_size() / (grid_probe_count + 1) * index; probe_offset(offset)) {
        return offset;
      }
    }
    return std::nullopt;
  }

  /// Bisects between `inner_offset`, where the stream is, and the end of the file. A probe without the stream proves
  /// nothing if the stream is not interleaved, so then it reads everything from the end of the file inwards.
  std::optional<Boundary> find_boundary_from(std::int64_t inner_offset, Side side) {
    const std::int64_t edge_offset = side == Side::first ? 0 : get_file_size();
    std::int64_t outer_offset = edge_offset;
    while (std::abs(outer_offset - inner_offset) > extent_window_size / 2) {
      const std::int64_t middle = std::midpoint(inner_offset, outer_offset);
      (probe_offset(middle) ? inner_offset : outer_offset) = middle;
    }
    const auto boundary = scan_inwards(outer_offset, side);
    return boundary && boundary->is_interleaved ? boundary : scan_inwards(edge_offset, side);
  }

  /// Returns the offset of the last packet of the stream that lies well before `end_offset`.
  std::optional<std::int64_t> find_last_offset_before(std::int64_t end_offset) {
    const auto boundary = scan_inwards(end_offset - extent_window_size / 2, Side::last);
    return boundary ? std::optional(boundary->point.offset) : std::nullopt;
  }

 private:
  std::int64_t get_file_size() const { return demuxer_.get_source().get_size(); }

  bool probe_offset(std::int64_t offset) {
    demuxer_.get_source().trim();
    const auto is_complete = [this](const PacketSample& sample) {
      return sample.records.back().stream_index == stream_index_ ||
             sample.records.back().time_s > sample.records.front().time_s + extent_probe_duration_s;
    };
    return read_sample_at(demuxer_, offset, is_complete).has_stream(stream_index_);
  }

  std::optional<Boundary> scan_inwards(std::int64_t outer_offset, Side side) {
    const std::int64_t step = side == Side::first ? extent_window_size : -extent_window_size;
    for (std::int64_t offset = outer_offset + std::min(step, 0L);
         offset > -extent_window_size && offset < get_file_size(); offset += step) {
      BlockCache& source = demuxer_.get_source();
      source.trim();
      source.prefetch_range(offset, extent_window_size);
      // A sample begins at the next cluster or fragment, so it must reach the one at which the following sample begins.
      const std::int64_t end_offset = demuxer_.seek_to_offset(offset + extent_window_size);
      const PacketSample sample = read_sample_at(demuxer_, std::max(offset, 0L), [=](const PacketSample& partial) {
        return partial.records.back().offset > end_offset + extent_window_size / 4;
      });
      if (const auto boundary = find_boundary(sample, stream_index_, demuxer_.get_video_stream().index, side)) {
        return boundary;
      }
    }
    return std::nullopt;
  }

  Demuxer& demuxer_;
  int stream_index_;
};

/// A muxer may hold the last packet of a stream back, and a search up to it would read all the video that follows the
/// others. `records` are the stream's last, and must not be empty.
std::int64_t find_penultimate_offset(Demuxer& demuxer, std::span<const PacketRecord> records) {
  const PacketRecord& last = records.back();
  return records.size() > 1
             ? records[records.size() - 2].offset
             : BoundarySearch(demuxer, last.stream_index).find_last_offset_before(last.offset).value_or(last.offset);
}

AudioExtent get_indexed_extent(const Demuxer& demuxer, const AVStream& stream) {
  auto entries = list_index_entries(stream);
  const auto is_absent = [&](const AVIndexEntry& entry) {
    return (entry.flags & AVINDEX_DISCARD_FRAME) != 0 || entry.pos >= demuxer.get_source().get_size();
  };
  while (!entries.empty() && is_absent(entries.front())) {
    entries = entries.subspan(1);
  }
  while (!entries.empty() && is_absent(entries.back())) {
    entries = entries.first(entries.size() - 1);
  }
  if (entries.empty()) {
    return empty_extent;
  }
  const auto get_point = [&](const AVIndexEntry& entry) {
    return SeekPoint{demuxer.estimate_entry_time_s(stream, entry), entry.pos};
  };
  return {get_point(entries.front()), get_point(entries.back()), demuxer.estimate_entry_end_s(stream, entries.back())};
}

}  // namespace

AudioExtent measure_audio_extent(Demuxer& demuxer, const AVStream& stream, const PacketSample& head,
                                 const PacketSample& tail) {
  if (demuxer.has_packet_index()) {
    return get_indexed_extent(demuxer, stream);
  }
  const int video_index = demuxer.get_video_stream().index;
  auto first = find_boundary(head, stream.index, video_index, Side::first);
  auto last = find_boundary(tail, stream.index, video_index, Side::last);
  if (last && !last->is_interleaved && demuxer.can_seek_to_offset()) {
    last->point.offset = find_penultimate_offset(demuxer, tail.select_stream(stream.index));
  }
  const bool is_estimated = demuxer.can_seek_to_offset() && (!first || !last);
  if (is_estimated) {
    BoundarySearch search(demuxer, stream.index);
    const auto inner_offset = first || last ? (first ? first : last)->point.offset : search.find_any_offset();
    if (!inner_offset) {
      return {.first = {}, .last = {}, .end_s = 0, .is_estimated = true};
    }
    first = first ? first : search.find_boundary_from(*inner_offset, Side::first);
    last = last ? last : search.find_boundary_from(*inner_offset, Side::last);
  }
  AudioExtent extent{.is_estimated = is_estimated};
  extent.first = first ? first->point : extent.first;
  extent.last = last ? last->point : extent.last;
  extent.end_s = last ? last->end_s : extent.end_s;
  extent.is_interleaved = (!first || first->is_interleaved) && (!last || last->is_interleaved);
  return extent;
}

}  // namespace playhead
