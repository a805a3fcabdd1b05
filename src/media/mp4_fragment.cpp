#include "media/mp4_fragment.hpp"

#include <bit>
#include <cmath>
#include <functional>

#include "core/byte_order.hpp"

namespace playhead {
namespace {

constexpr std::size_t box_header_size = 8;

// ISO/IEC 14496-12, sections 8.8.3, 8.8.7 and 8.8.8.
constexpr std::uint32_t version_1 = 1 << 24;
constexpr std::uint32_t default_duration_field = 0x08;
constexpr std::uint32_t default_flags_field = 0x20;
constexpr std::uint32_t default_base_is_moof = 0x020000;
constexpr std::uint32_t data_offset_field = 0x001;
constexpr std::uint32_t duration_field = 0x100;
constexpr std::uint32_t size_field = 0x200;
constexpr std::uint32_t flags_field = 0x400;
constexpr std::uint32_t composition_offset_field = 0x800;

// From the start of the `moof` box.
constexpr std::size_t default_duration_offset = 48;
constexpr std::size_t decoding_time_offset = 68;
constexpr std::size_t first_run_offset = 76;
constexpr std::size_t run_header_size = 20;
constexpr std::size_t sequence_number_offset = 20;

/// Omits the fields in which all entries equal `defaults`.
std::string encode_run(const TrackRun& run, const RunEntry& defaults, std::size_t header_size) {
  std::uint32_t fields = version_1 | data_offset_field | size_field;
  for (const RunEntry& entry : run.entries) {
    fields |= (entry.duration != defaults.duration ? duration_field : 0) |
              (entry.flags != defaults.flags ? flags_field : 0) |
              (entry.composition_offset != 0 ? composition_offset_field : 0);
  }
  std::string content = encode_integer<4>(fields) + encode_integer<4>(run.entries.size()) +
                        encode_integer<4>(header_size + run.data_offset);
  for (const RunEntry& entry : run.entries) {
    for (const auto& [field, value] : {std::pair(duration_field, entry.duration),
                                       {size_field, entry.size},
                                       {flags_field, entry.flags},
                                       {composition_offset_field, entry.composition_offset}}) {
      content += (fields & field) != 0 ? encode_integer<4>(value) : "";
    }
  }
  return encode_box("trun", content);
}

bool begins_with_fragment(std::string_view bytes) {
  return bytes.size() >= first_run_offset && bytes.substr(4, 4) == "moof";
}

std::int64_t parse_decoding_time(std::string_view fragment) {
  return static_cast<std::int64_t>(std::uint64_t{parse_integer<4>(fragment, decoding_time_offset)} << 32 |
                                   parse_integer<4>(fragment, decoding_time_offset + 4));
}

/// Returns the offset of the timescale in the first `mdhd` box, or the size of `bytes` if they have none.
std::size_t find_timescale_offset(std::string_view bytes) {
  const std::size_t offset = bytes.find("mdhd");
  if (offset == std::string_view::npos || offset + 4 >= bytes.size()) {
    return bytes.size();
  }
  // ISO/IEC 14496-12, section 8.4.2: the timescale follows the version, the flags and two times.
  return std::min(offset + (bytes[offset + 4] == 0 ? 16 : 24), bytes.size());
}

/// Replaces `field` by `edit` of its value, in each entry of the first fragment's runs that has it.
void edit_run_entries(std::string& bytes, std::uint32_t field,
                      const std::function<std::uint32_t(std::uint32_t)>& edit) {
  const std::size_t end = std::min<std::size_t>(parse_integer<4>(bytes, 0), bytes.size());
  for (std::size_t offset = first_run_offset; offset + run_header_size <= end;) {
    const std::size_t size = std::clamp<std::size_t>(parse_integer<4>(bytes, offset), run_header_size, end - offset);
    const std::uint32_t fields = parse_integer<4>(bytes, offset + box_header_size) &
                                 (duration_field | size_field | flags_field | composition_offset_field);
    const std::size_t entry_size = 4UL * std::popcount(fields);
    for (std::size_t entry = run_header_size; (fields & field) != 0 && entry + entry_size <= size;
         entry += entry_size) {
      const std::size_t field_offset = offset + entry + 4UL * std::popcount(fields & (field - 1));
      bytes.replace(field_offset, 4, encode_integer<4>(edit(parse_integer<4>(bytes, field_offset))));
    }
    offset += size;
  }
}

}  // namespace

int get_video_timescale(const Timeline& timeline) {
  constexpr std::int64_t minimum_timescale = 48'000;
  std::int64_t timescale = timeline.frame_rate_numerator;
  while (timescale < minimum_timescale) {
    timescale *= 2;
  }
  return static_cast<int>(timescale);
}

std::string encode_box_header(std::string_view type, std::size_t content_size) {
  return encode_integer<4>(box_header_size + content_size).append(type);
}

std::string encode_box(std::string_view type, const std::string& content) {
  return encode_box_header(type, content.size()) + content;
}

std::string encode_fragment_header(std::int64_t sequence_number, std::int64_t decoding_time,
                                   std::span<const TrackRun> runs, std::size_t data_size) {
  const RunEntry defaults = runs.back().entries.empty() ? RunEntry() : runs.back().entries.back();
  const auto encode_movie_fragment = [&](std::size_t header_size) {
    // The track's id is 1.
    std::string track =
        encode_box("tfhd", encode_integer<4>(default_base_is_moof | default_duration_field | default_flags_field) +
                               encode_integer<4>(1) + encode_integer<4>(defaults.duration) +
                               encode_integer<4>(defaults.flags)) +
        encode_box("tfdt", encode_integer<4>(version_1) + encode_integer<8>(decoding_time));
    for (const TrackRun& run : runs) {
      track += encode_run(run, defaults, header_size);
    }
    return encode_box("moof", encode_box("mfhd", encode_integer<8>(sequence_number)) + encode_box("traf", track));
  };
  return encode_movie_fragment(encode_movie_fragment(0).size() + box_header_size) +
         encode_box_header("mdat", data_size);
}

std::size_t find_sample_data_offset(std::string_view bytes) {
  for (std::size_t offset = 0; offset + box_header_size <= bytes.size();
       offset += std::max<std::size_t>(parse_integer<4>(bytes, offset), box_header_size)) {
    if (bytes.substr(offset, box_header_size).ends_with("mdat")) {
      return offset + box_header_size;
    }
  }
  return bytes.size();
}

std::string extract_first_sample(std::string_view bytes, std::int64_t duration) {
  while (bytes.size() >= box_header_size && bytes.substr(4, 4) != "moof") {
    bytes.remove_prefix(std::clamp<std::size_t>(parse_integer<4>(bytes, 0), box_header_size, bytes.size()));
  }
  // A field beyond the end reads as 0.
  const auto read_field = [&](std::size_t offset) {
    return offset + 4 <= bytes.size() ? parse_integer<4>(bytes, offset) : 0;
  };
  const std::uint32_t fields = read_field(first_run_offset + 8);
  const std::size_t size_offset = first_run_offset + run_header_size + ((fields & duration_field) != 0 ? 4 : 0);
  const std::size_t data_offset = std::min<std::size_t>(read_field(first_run_offset + 16), bytes.size());
  const std::string_view data =
      bytes.substr(data_offset, read_field(first_run_offset + 12) > 0 ? read_field(size_offset) : 0);
  const std::uint32_t composition_offset =
      (fields & composition_offset_field) != 0 ? read_field(size_offset + ((fields & flags_field) != 0 ? 8 : 4)) : 0;
  TrackRun run;
  if (!data.empty()) {
    run.entries.push_back({static_cast<std::uint32_t>(duration), static_cast<std::uint32_t>(data.size()),
                           sync_sample_flags, static_cast<std::int32_t>(composition_offset)});
  }
  const auto decoding_time = static_cast<std::int64_t>(std::uint64_t{read_field(decoding_time_offset)} << 32 |
                                                       read_field(decoding_time_offset + 4));
  return encode_fragment_header(read_field(sequence_number_offset), decoding_time, {&run, 1}, data.size()).append(data);
}

std::string make_time_marker(std::string_view init_segment, double time_s) {
  const std::size_t offset = find_timescale_offset(init_segment);
  const std::uint32_t timescale = offset + 4 <= init_segment.size() ? parse_integer<4>(init_segment, offset) : 0;
  const TrackRun run;
  const std::string header = encode_fragment_header(1, std::llround(time_s * timescale), {&run, 1}, 0);
  // GStreamer stops at an empty `mdat` box.
  return header.substr(0, header.size() - box_header_size);
}

std::string extract_parameter_sets(std::string_view init_segment) {
  // ISO/IEC 14496-15, section 5.3.2.1: the count of SPS follows the box type and five bytes.
  constexpr std::size_t count_offset = 9;
  std::string units;
  std::string_view rest = init_segment.substr(std::min(init_segment.find("avcC"), init_segment.size()));
  rest.remove_prefix(std::min(count_offset, rest.size()));
  for (const int count_mask : {0x1F, 0xFF}) {
    int count = rest.empty() ? 0 : parse_integer<1>(rest) & count_mask;
    for (rest.remove_prefix(rest.empty() ? 0 : 1); count > 0 && rest.size() >= 2; --count) {
      const std::string_view unit = rest.substr(2, parse_integer<2>(rest));
      units += encode_integer<4>(unit.size()).append(unit);
      rest.remove_prefix(2 + unit.size());
    }
  }
  return units;
}

std::string prepend_to_first_sample(std::string_view bytes, std::string_view data) {
  std::string result(bytes);
  const std::size_t data_offset = find_sample_data_offset(bytes);
  if (data_offset == bytes.size() || data_offset < first_run_offset + run_header_size + box_header_size) {
    return result;
  }
  const bool has_durations = (parse_integer<4>(bytes, first_run_offset + box_header_size) & duration_field) != 0;
  const std::size_t sample_size_offset = first_run_offset + run_header_size + (has_durations ? 4 : 0);
  for (const std::size_t offset : {sample_size_offset, data_offset - box_header_size}) {
    result.replace(offset, 4, encode_integer<4>(parse_integer<4>(bytes, offset) + data.size()));
  }
  return result.insert(data_offset, data);
}

std::string convert_timescale(std::string_view bytes, int timescale, int new_timescale) {
  const auto convert_time = [&](std::int64_t time) {
    return static_cast<std::uint64_t>(std::llround(static_cast<double>(time) * new_timescale / timescale));
  };
  const auto convert_field = [&](std::uint32_t field) { return convert_time(static_cast<std::int32_t>(field)); };
  std::string result;
  while (bytes.size() >= box_header_size) {
    std::string box(bytes.substr(0, std::max<std::size_t>(parse_integer<4>(bytes), box_header_size)));
    bytes.remove_prefix(box.size());
    if (begins_with_fragment(box)) {
      box.replace(default_duration_offset, 4,
                  encode_integer<4>(convert_field(parse_integer<4>(box, default_duration_offset))));
      box.replace(decoding_time_offset, 8, encode_integer<8>(convert_time(parse_decoding_time(box))));
      edit_run_entries(box, duration_field, convert_field);
      edit_run_entries(box, composition_offset_field, convert_field);
    } else if (const std::size_t offset = find_timescale_offset(box);
               box.substr(4, 4) == "moov" && offset < box.size()) {
      box.replace(offset, 4, encode_integer<4>(new_timescale));
    }
    result += box;
  }
  return result.append(bytes);
}

void set_decoding_times(std::string& bytes, std::int64_t decoding_time) {
  if (begins_with_fragment(bytes)) {
    bytes.replace(default_duration_offset, 4, encode_integer<4>(0));
    bytes.replace(decoding_time_offset, 8, encode_integer<8>(decoding_time));
    edit_run_entries(bytes, duration_field, [](std::uint32_t) { return 0; });
  }
}

void delay_decoding_times(std::string& bytes, std::int32_t delay) {
  if (begins_with_fragment(bytes)) {
    bytes.replace(decoding_time_offset, 8, encode_integer<8>(parse_decoding_time(bytes) + delay));
    edit_run_entries(bytes, composition_offset_field, [delay](std::uint32_t offset) { return offset - delay; });
  }
}

std::int32_t find_neutral_decoding_delay(std::string_view bytes) {
  if (!begins_with_fragment(bytes)) {
    return 0;
  }
  constexpr std::int64_t maximum_delay = std::numeric_limits<std::int32_t>::max();
  std::int64_t delay = maximum_delay;
  std::string header(bytes.substr(0, std::max<std::size_t>(parse_integer<4>(bytes), first_run_offset)));
  edit_run_entries(header, composition_offset_field, [&delay](std::uint32_t offset) {
    delay = std::min<std::int64_t>(delay, static_cast<std::int32_t>(offset));
    return offset;
  });
  return static_cast<std::int32_t>(std::max(delay, -std::max(parse_decoding_time(bytes), -maximum_delay)));
}

}  // namespace playhead
