#include "sim/film/synthetic_film.hpp"

#include <array>
#include <numeric>
#include <random>

#include <boost/endian/buffers.hpp>

#include "core/error.hpp"
#include "core/hash.hpp"
#include "sim/film/container_format.hpp"
#include "sim/film/video_bitstream.hpp"

namespace playhead::sim {
namespace {

/// Part of the fingerprint. Increment it when the payload or the frame headers change.
constexpr int generator_version = 1;
/// A slice header and 8 bytes of payload.
constexpr std::int64_t min_frame_size = 16;

FilmLayout draw_layout(const ContentSpec& spec, std::mt19937_64& generator) {
  FilmLayout layout{.video = spec.video, .file_size = spec.size_bytes};
  Timeline& timeline = layout.timeline;
  const auto count_frames = [&](double seconds) {
    return std::max(1L, std::lround(seconds / timeline.get_frame_time_s(1)));
  };
  timeline.frame_count = count_frames(spec.duration_s);
  std::uniform_real_distribution interval_s(spec.keyframe_interval_s.minimum, spec.keyframe_interval_s.maximum);
  for (std::int64_t frame = 0; frame < timeline.frame_count; frame += layout.intervals.back().frame_count) {
    layout.intervals.push_back({frame, std::min(count_frames(interval_s(generator)), timeline.frame_count - frame)});
  }
  for (const double start_s : spec.chapters_s) {
    layout.chapters.push_back({start_s, fmt::format("Chapter {}", layout.chapters.size() + 1)});
  }
  return layout;
}

/// Copies the part of `source` that overlaps `target`. Both offsets are positions in the file.
void copy_overlap(std::string_view source, std::int64_t source_offset, std::span<char> target,
                  std::int64_t target_offset) {
  const ByteRange overlap = ByteRange{source_offset, source_offset + std::ssize(source)}.intersect(
      {target_offset, target_offset + std::ssize(target)});
  if (!overlap.empty()) {
    source.copy(&target[overlap.begin - target_offset], overlap.size(), overlap.begin - source_offset);
  }
}

/// Returns element `index` of the SplitMix64 sequence. No standard engine can start at an arbitrary index.
std::uint64_t generate_word(std::uint64_t seed, std::uint64_t index) {
  std::uint64_t word = seed + index * 0x9e3779b97f4a7c15;
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

void generate_payload(std::uint64_t seed, std::int64_t offset, std::span<char> buffer) {
  std::array<boost::endian::little_uint64_buf_at, 64> words;
  constexpr std::int64_t batch_size = sizeof(words);
  for (std::int64_t start = offset / 8 * 8; start < offset + std::ssize(buffer); start += batch_size) {
    for (std::uint64_t index = start / 8; auto& word : words) {
      word = generate_word(seed, index++);
    }
    copy_overlap({reinterpret_cast<const char*>(words.data()), batch_size}, start, buffer, offset);
  }
}

}  // namespace

SyntheticFilm::SyntheticFilm(const ContentSpec& spec)
    : format_(spec.container == Container::mkv ? make_matroska_format()
                                               : make_mp4_format(spec.container == Container::mp4_tail)),
      interval_header_size_(std::ssize(format_->make_interval_header({}, {}))),
      frame_header_size_(std::ssize(format_->make_frame_header({}, {}, 0))) {
  std::mt19937_64 generator(spec.seed);
  payload_seed_ = generator();
  layout_ = draw_layout(spec, generator);

  std::vector<double> weights;
  weights.reserve(layout_.intervals.size());
  std::normal_distribution normal;
  for (const KeyframeInterval& interval : layout_.intervals) {
    weights.push_back(static_cast<double>(interval.frame_count) * std::exp(spec.bitrate_variation * normal(generator)));
  }
  assign_frame_sizes(weights);
  head_ = format_->make_head(layout_);
  tail_ = format_->make_tail(layout_);
}

void SyntheticFilm::assign_frame_sizes(const std::vector<double>& weights) {
  std::int64_t offset = std::ssize(format_->make_head(layout_));
  const std::int64_t min_file_size = offset + std::ssize(format_->make_tail(layout_)) +
                                     std::ssize(layout_.intervals) * interval_header_size_ +
                                     layout_.timeline.frame_count * (frame_header_size_ + min_frame_size);
  std::int64_t unassigned_size = layout_.file_size - min_file_size;
  if (unassigned_size < 0) {
    throw Error(ErrorCode::bad_request,
                fmt::format("size_bytes is {}, but a film of {} s needs at least {}", layout_.file_size,
                            layout_.timeline.get_duration_s(), min_file_size));
  }
  std::vector<double> remaining_weights(weights.size());
  std::partial_sum(weights.rbegin(), weights.rend(), remaining_weights.rbegin());
  for (std::size_t index = 0; index < weights.size(); ++index) {
    KeyframeInterval& interval = layout_.intervals[index];
    const double share = weights[index] / remaining_weights[index] * static_cast<double>(unassigned_size);
    const std::int64_t extra_frame_size = static_cast<std::int64_t>(share) / interval.frame_count;
    interval.offset = offset;
    interval.frame_size = min_frame_size + extra_frame_size;
    unassigned_size -= extra_frame_size * interval.frame_count;
    offset = get_frame_offset(interval, interval.frame_count);
  }
  layout_.tail_offset = offset;
  layout_.padding_size = unassigned_size;
}

std::size_t SyntheticFilm::read(std::int64_t offset, std::span<char> buffer) {
  buffer = buffer.first(std::clamp(get_size() - offset, 0L, std::ssize(buffer)));
  generate_payload(payload_seed_, offset, buffer);
  copy_overlap(head_, 0, buffer, offset);
  copy_overlap(tail_, layout_.tail_offset, buffer, offset);
  const auto& intervals = layout_.intervals;
  auto interval =
      std::ranges::upper_bound(intervals.begin() + 1, intervals.end(), offset, {}, &KeyframeInterval::offset) - 1;
  for (; interval != intervals.end() && interval->offset < offset + std::ssize(buffer); ++interval) {
    write_headers(*interval, offset, buffer);
  }
  return buffer.size();
}

void SyntheticFilm::write_headers(const KeyframeInterval& interval, std::int64_t offset, std::span<char> buffer) const {
  copy_overlap(format_->make_interval_header(layout_.timeline, interval), interval.offset, buffer, offset);
  const std::int64_t stride = frame_header_size_ + interval.frame_size;
  const std::int64_t relative_offset = offset - get_frame_offset(interval, 0);
  const std::int64_t end_index = std::min(interval.frame_count, (relative_offset + std::ssize(buffer)) / stride + 1);
  for (std::int64_t index = std::max(0L, relative_offset / stride); index < end_index; ++index) {
    const std::int64_t frame_offset = get_frame_offset(interval, index);
    copy_overlap(format_->make_frame_header(layout_.timeline, interval, index), frame_offset, buffer, offset);
    copy_overlap(make_slice_header(layout_.video.codec, interval.frame_size, index), frame_offset + frame_header_size_,
                 buffer, offset);
  }
}

SegmentSource SyntheticFilm::get_segment_source(SegmentIndex index) const {
  return get_frame_source({layout_.timeline.get_first_frame(index), layout_.timeline.get_first_frame(index + 1)});
}

SegmentSource SyntheticFilm::get_frame_source(Interval<std::int64_t> frames) const {
  const auto [first_frame, end_frame] = frames;
  const KeyframeInterval& first = find_interval(first_frame);
  const KeyframeInterval& last = find_interval(end_frame - 1);
  return {.range = {first.offset, get_frame_offset(last, end_frame - last.first_frame)},
          .preroll_s = layout_.timeline.get_frame_time_s(first_frame - first.first_frame)};
}

std::string SyntheticFilm::compute_fingerprint() const {
  // The index in the head or the tail determines the position and size of every frame.
  return encode_hex(compute_sha256(fmt::format("{} {} {}{}", generator_version, payload_seed_, head_, tail_)));
}

std::int64_t SyntheticFilm::get_frame_offset(const KeyframeInterval& interval, std::int64_t index_in_interval) const {
  return interval.offset + interval_header_size_ + index_in_interval * (frame_header_size_ + interval.frame_size);
}

const KeyframeInterval& SyntheticFilm::find_interval(std::int64_t frame_index) const {
  return *std::prev(std::ranges::upper_bound(layout_.intervals, frame_index, {}, &KeyframeInterval::first_frame));
}

}  // namespace playhead::sim
