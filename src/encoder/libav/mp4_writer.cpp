#include "encoder/libav/mp4_writer.hpp"

#include <numeric>

#include "core/byte_order.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/settings.hpp"
#include "media/source_segment.hpp"

namespace playhead {
namespace {

constexpr int fragments_per_second = 4;
/// A viewer may be waiting for each fragment of a transcode; see journal/streamed-fragments.md.
constexpr int transcoded_fragments_per_second = 8;
/// Keeps the sequence numbers of fragments ascending across segments, which have a few dozen at most.
constexpr std::int64_t sequence_numbers_per_segment = 256;
struct Fragment {
  std::string header;
  std::span<const Mp4Sample> samples;

  std::size_t get_size() const;
};

std::size_t sum_sizes(std::span<const Mp4Sample> samples) {
  return std::transform_reduce(samples.begin(), samples.end(), std::size_t{0}, std::plus(),
                               [](const Mp4Sample& sample) { return sample.data.size(); });
}

std::size_t Fragment::get_size() const { return header.size() + sum_sizes(samples); }

RunEntry make_entry(const Mp4Sample& sample, std::int64_t decoding_time, std::int64_t duration) {
  return {static_cast<std::uint32_t>(duration), static_cast<std::uint32_t>(sample.data.size()),
          sample.is_sync ? sync_sample_flags : dependent_sample_flags,
          static_cast<std::int32_t>(sample.time - decoding_time)};
}

std::int64_t get_first_sequence_number(SegmentIndex index) { return index.value * sequence_numbers_per_segment + 1; }

/// Returns the number of leading `samples` that last `minimum_duration`, and are all shown before the others.
std::size_t count_fragment_samples(std::span<const Mp4Sample> samples, std::int64_t minimum_duration) {
  std::int64_t duration = 0;
  std::int64_t latest_time = std::numeric_limits<std::int64_t>::min();
  for (std::size_t count = 0; count < samples.size(); ++count) {
    const auto is_later = [&](const Mp4Sample& sample) { return sample.time > latest_time; };
    if (duration >= minimum_duration && std::ranges::all_of(samples.subspan(count), is_later)) {
      return count;
    }
    duration += samples[count].duration;
    latest_time = std::max(latest_time, samples[count].time);
  }
  return samples.size();
}

/// Advances `time`, the decoding time of the first of `samples`, to their end.
Fragment make_fragment(std::int64_t sequence_number, std::span<const Mp4Sample> samples, std::int64_t& time) {
  const std::int64_t begin_time = time;
  TrackRun run;
  for (const Mp4Sample& sample : samples) {
    run.entries.push_back(make_entry(sample, std::exchange(time, time + sample.duration), sample.duration));
  }
  return {encode_fragment_header(sequence_number, begin_time, {&run, 1}, sum_sizes(samples)), samples};
}

void append_fragments(std::vector<Fragment>& fragments, SegmentIndex index, std::span<const Mp4Sample> samples,
                      std::int64_t minimum_duration, std::int64_t empty_time = 0) {
  std::int64_t time = samples.empty() ? empty_time : std::ranges::min_element(samples, {}, &Mp4Sample::time)->time;
  do {
    const std::span own_samples = samples.first(count_fragment_samples(samples, minimum_duration));
    samples = samples.subspan(own_samples.size());
    fragments.push_back(make_fragment(get_first_sequence_number(index) + std::ssize(fragments), own_samples, time));
  } while (!samples.empty());
}

std::vector<Fragment> make_fragments(SegmentIndex index, std::span<const Mp4Sample> samples,
                                     std::int64_t minimum_duration, std::int64_t empty_time = 0) {
  std::vector<Fragment> fragments;
  if (std::ranges::all_of(samples, &Mp4Sample::is_hidden)) {
    append_fragments(fragments, index, {}, minimum_duration, empty_time);
  }
  while (!samples.empty()) {
    const bool is_hidden = samples.front().is_hidden;
    const std::span run(samples.begin(), std::ranges::find(samples, !is_hidden, &Mp4Sample::is_hidden));
    if (is_hidden) {
      fragments.push_back({encode_box_header("free", sum_sizes(run)), run});
    } else {
      append_fragments(fragments, index, run, minimum_duration);
    }
    samples = samples.subspan(run.size());
  }
  return fragments;
}

Bytes join_fragments(std::string prefix, const std::vector<Fragment>& fragments) {
  prefix.reserve(std::transform_reduce(fragments.begin(), fragments.end(), prefix.size(), std::plus(),
                                       std::mem_fn(&Fragment::get_size)));
  for (const Fragment& fragment : fragments) {
    prefix += fragment.header;
    for (const Mp4Sample& sample : fragment.samples) {
      prefix += sample.data.view();
    }
  }
  return Bytes(std::move(prefix));
}

/// Returns the decoding time of each sample, and then the end of the last. They are spaced like the frames, from which
/// libavformat infers the frame rate, and `lead` earlier.
std::vector<std::int64_t> assign_early_decoding_times(std::span<const Mp4Sample> samples, std::int64_t lead) {
  std::vector<std::int64_t> times;
  std::ranges::transform(samples, std::back_inserter(times),
                         [=](const Mp4Sample& sample) { return sample.time - lead; });
  std::ranges::sort(times);
  times.push_back(times.back() + std::ranges::max_element(samples, {}, &Mp4Sample::time)->duration);
  for (std::size_t index = samples.size(); index-- > 0;) {
    times[index] = std::min({times[index], times[index + 1] - 1, samples[index].time});
  }
  return times;
}

/// Returns the header of one fragment whose data is all of `fragments`, headers included.
std::string encode_second_header(SegmentIndex index, std::span<const Mp4Sample> samples,
                                 const std::vector<Fragment>& fragments, int timescale) {
  const std::vector<std::int64_t> times = assign_early_decoding_times(samples, get_decoding_lead(timescale));
  std::vector<TrackRun> runs;
  std::size_t data_size = 0;
  for (auto time = times.begin(); const Fragment& fragment : fragments) {
    runs.push_back({data_size + fragment.header.size()});
    data_size += fragment.get_size();
    for (const Mp4Sample& sample : fragment.samples) {
      runs.back().entries.push_back(make_entry(sample, *time, *std::next(time) - *time));
      ++time;
    }
  }
  return encode_fragment_header(get_first_sequence_number(index), times.front(), runs, data_size);
}

void free_output_context(AVFormatContext** format) {
  std::uint8_t* buffer = nullptr;
  avio_close_dyn_buf((*format)->pb, &buffer);
  av_free(buffer);
  avformat_free_context(*format);
}

/// Returns `boxes`, which libavformat has written, with the box along `path` replaced by `edit` of its content.
std::string replace_box(std::string_view boxes, std::span<const std::string_view> path,
                        const std::function<std::string(std::string_view)>& edit) {
  constexpr std::size_t header_size = 8;
  std::size_t offset = 0;
  while (boxes.substr(offset + 4, 4) != path.front()) {
    offset += parse_integer<4>(boxes, offset);
  }
  const std::size_t size = parse_integer<4>(boxes, offset);
  const std::string_view content = boxes.substr(offset + header_size, size - header_size);
  return std::string(boxes.substr(0, offset))
      .append(encode_box(path.front(), path.size() == 1 ? edit(content) : replace_box(content, path.subspan(1), edit)))
      .append(boxes.substr(offset + size));
}

}  // namespace

Bytes write_init_segment(int timescale, const std::function<void(AVStream&)>& describe_stream) {
  AVFormatContext* format = nullptr;
  check_libav_call(avformat_alloc_output_context2(&format, nullptr, "mp4", nullptr), "create the MP4 muxer");
  const LibavPointer<AVFormatContext, free_output_context> owner(format);
  set_libav_options(format, muxer_options);
  AVStream* stream = avformat_new_stream(format, nullptr);
  stream->time_base = {1, timescale};
  describe_stream(*stream);
  check_libav_call(avio_open_dyn_buf(&format->pb), "allocate an output buffer");
  check_libav_call(avformat_write_header(format, nullptr), "write the init segment");
  std::uint8_t* buffer = nullptr;
  const int size = avio_get_dyn_buf(format->pb, &buffer);
  return Bytes(std::string(buffer, buffer + size));
}

Bytes write_init_segment(int timescale, const AVCodecContext& encoder) {
  return write_init_segment(timescale, [&encoder](AVStream& stream) {
    check_libav_call(avcodec_parameters_from_context(stream.codecpar, &encoder), "describe the output stream");
  });
}

Bytes edit_init_segment(const Bytes& init_segment, std::string_view type, std::string_view brand,
                        const std::function<std::string(std::string_view)>& edit_content) {
  constexpr auto descriptions_path = std::to_array<std::string_view>({"moov", "trak", "mdia", "minf", "stbl", "stsd"});
  const std::string edited = replace_box(init_segment.view(), descriptions_path, [&](std::string_view content) {
    // The version and the entry count precede the header of the only entry.
    return std::string(content.substr(0, 8)) + encode_box(type, edit_content(content.substr(16)));
  });
  return Bytes(replace_box(edited, std::to_array<std::string_view>({"ftyp"}),
                           [brand](std::string_view content) { return std::string(content).append(brand); }));
}

Bytes write_audio_segment(SegmentIndex index, std::span<const Mp4Sample> samples) {
  return join_fragments("", make_fragments(index, samples, std::numeric_limits<std::int64_t>::max()));
}

std::int64_t count_fragment_frames(int timescale, std::int64_t frame_duration) {
  return std::max((timescale / transcoded_fragments_per_second + frame_duration - 1) / frame_duration, 1L);
}

Bytes write_video_fragment(SegmentIndex index, std::int64_t fragment_index, std::span<const Mp4Sample> samples) {
  std::int64_t time = samples.front().time;
  return join_fragments("", {make_fragment(get_first_sequence_number(index) + fragment_index, samples, time)});
}

Bytes write_source_segment(SegmentIndex index, std::span<const Mp4Sample> samples, int timescale, std::int64_t time,
                           bool is_playable) {
  const std::vector<Fragment> fragments = make_fragments(index, samples, timescale / fragments_per_second, time);
  // Without samples, the second header is a box that hides the empty fragment.
  const std::string second_header = samples.empty() ? encode_box_header("free", fragments.front().get_size())
                                                    : encode_second_header(index, samples, fragments, timescale);
  return join_fragments(
      encode_box(is_playable ? playable_segment_box_type : unplayable_segment_box_type, second_header), fragments);
}

}  // namespace playhead
