#include "edge/fragment_retimer.hpp"

#include <algorithm>
#include <vector>

#include "core/error.hpp"
#include "swarm/transport/byte_order.hpp"

namespace playhead {
namespace {

/// Half a second to a second, in the time base of `source_rendition`. It exceeds any ordinary reordering, so the
/// decoding times are spaced like the frames, from which libavformat infers the frame rate.
constexpr std::int64_t decoding_lead = 48'000;
constexpr std::size_t box_header_size = 8;
/// Over a minute at 1000 frames per second.
constexpr std::size_t maximum_sample_count = 1 << 16;

// The flags of the optional fields of `tfhd` and `trun` (ISO/IEC 14496-12, sections 8.8.7 and 8.8.8).
enum HeaderField : std::uint32_t {
  description_index_field = 0x02,
  default_duration_field = 0x08,
  default_size_field = 0x10,
  default_flags_field = 0x20,
  default_base_is_moof = 0x020000
};
enum RunField : std::uint16_t {
  data_offset_field = 0x001,
  first_flags_field = 0x004,
  duration_field = 0x100,
  size_field = 0x200,
  flags_field = 0x400,
  offset_field = 0x800
};

struct Sample {
  std::int64_t presentation_time = 0;
  std::uint32_t flags = 0;
  std::string_view content;
};

/// Reads boxes and their fields in order.
class BoxReader {
 public:
  explicit BoxReader(std::string_view bytes) : bytes_(bytes) {}

  bool empty() const { return bytes_.empty(); }

  std::string_view read_bytes(std::size_t size) {
    require_valid(size <= bytes_.size());
    return std::exchange(bytes_, bytes_.substr(size)).substr(0, size);
  }

  std::uint32_t read_field() { return parse_integer<4>(read_bytes(4)); }

  std::uint32_t read_field_if(std::uint32_t presence_flag, std::uint32_t default_value) {
    return presence_flag != 0 ? read_field() : default_value;
  }

  BoxReader read_box(std::string_view type) {
    const std::size_t size = read_field();
    require_valid(read_bytes(type.size()) == type && size >= box_header_size);
    return BoxReader(read_bytes(size - box_header_size));
  }

  static void require_valid(bool is_valid) {
    if (!is_valid) {
      throw Error(ErrorCode::source_damaged, "a segment of the source rendition is no valid MP4 fragment");
    }
  }

 private:
  std::string_view bytes_;
};

/// Reads the boxes in the order in which libavformat's muxer writes them.
void read_fragment(BoxReader& input, std::vector<Sample>& samples) {
  BoxReader fragment = input.read_box("moof");
  BoxReader data = input.read_box("mdat");
  fragment.read_box("mfhd");
  BoxReader track = fragment.read_box("traf");

  BoxReader header = track.read_box("tfhd");
  const std::uint32_t header_fields = header.read_field();
  header.read_bytes((header_fields & description_index_field) != 0 ? 8 : 4);
  const std::uint32_t default_duration = header.read_field_if(header_fields & default_duration_field, 0);
  const std::uint32_t default_size = header.read_field_if(header_fields & default_size_field, 0);
  const std::uint32_t default_flags = header.read_field_if(header_fields & default_flags_field, 0);

  BoxReader start = track.read_box("tfdt");
  const std::uint32_t high_bits = start.read_field_if(start.read_field() >> 24, 0);
  BoxReader::require_valid(high_bits < 1U << 30);
  std::int64_t decoding_time = (std::int64_t{high_bits} << 32) + start.read_field();

  BoxReader run = track.read_box("trun");
  const std::uint32_t fields = run.read_field();
  const std::size_t count = run.read_field();
  BoxReader::require_valid(track.empty() && samples.size() + count <= maximum_sample_count);
  run.read_field_if(fields & data_offset_field, 0);
  const std::uint32_t first_flags = run.read_field_if(fields & first_flags_field, default_flags);
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint32_t duration = run.read_field_if(fields & duration_field, default_duration);
    const std::uint32_t size = run.read_field_if(fields & size_field, default_size);
    const std::uint32_t flags = run.read_field_if(fields & flags_field, index == 0 ? first_flags : default_flags);
    const auto offset = static_cast<std::int32_t>(run.read_field_if(fields & offset_field, 0));
    samples.push_back({decoding_time + offset, flags, data.read_bytes(size)});
    decoding_time += duration;
  }
}

/// Returns the decoding time of each sample, and then the end of the last.
std::vector<std::int64_t> assign_decoding_times(const std::vector<Sample>& samples) {
  std::vector<std::int64_t> times(samples.size());
  std::ranges::transform(samples, times.begin(),
                         [](const Sample& sample) { return sample.presentation_time - decoding_lead; });
  std::ranges::sort(times);
  times.push_back(times.back() + (times.size() > 1 ? times.back() - times[times.size() - 2] : 1));
  for (std::size_t index = samples.size(); index-- > 0;) {
    times[index] = std::min({times[index], times[index + 1] - 1, samples[index].presentation_time});
  }
  return times;
}

std::string encode_box(const char* type, const std::string& content) {
  return encode_integer<4>(box_header_size + content.size()) + type + content;
}

std::string encode_fragment_header(const std::vector<Sample>& samples, std::size_t data_offset) {
  const std::vector<std::int64_t> times = assign_decoding_times(samples);
  std::string run = encode_integer<4>(data_offset_field | duration_field | size_field | flags_field | offset_field) +
                    encode_integer<4>(samples.size()) + encode_integer<4>(data_offset);
  for (std::size_t index = 0; index < samples.size(); ++index) {
    run += encode_integer<4>(times[index + 1] - times[index]) + encode_integer<4>(samples[index].content.size()) +
           encode_integer<4>(samples[index].flags) + encode_integer<4>(samples[index].presentation_time - times[index]);
  }
  // The sequence number, the track and the version of `tfdt` are all 1.
  const std::string track = encode_box("tfhd", encode_integer<4>(default_base_is_moof) + encode_integer<4>(1)) +
                            encode_box("tfdt", encode_integer<4>(1 << 24) + encode_integer<8>(times.front())) +
                            encode_box("trun", run);
  return encode_box("moof", encode_box("mfhd", encode_integer<8>(1)) + encode_box("traf", track));
}

}  // namespace

Bytes remove_negative_offsets(std::string_view fragments) {
  std::vector<Sample> samples;
  for (BoxReader input(fragments); !input.empty();) {
    read_fragment(input, samples);
  }
  BoxReader::require_valid(!samples.empty());
  std::size_t data_size = box_header_size;
  for (const Sample& sample : samples) {
    data_size += sample.content.size();
  }
  std::string result = encode_fragment_header(samples, encode_fragment_header(samples, 0).size() + box_header_size);
  result.reserve(result.size() + data_size);
  result += encode_integer<4>(data_size) + "mdat";
  for (const Sample& sample : samples) {
    result += sample.content;
  }
  return Bytes(std::move(result));
}

}  // namespace playhead
