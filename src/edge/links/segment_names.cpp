#include "edge/links/segment_names.hpp"

#include "edge/api_request.hpp"
#include "media/playlist_entries.hpp"

namespace playhead {
namespace {

constexpr std::string_view first_shown_separator = "-from-";

SegmentRange parse_segment_range(const std::string& name, const Timeline& timeline, RenditionKind kind) {
  if (const std::size_t dash = name.find('-', span_name_prefix.size());
      name.starts_with(span_name_prefix) && dash != std::string::npos) {
    const SegmentIndex last = parse_segment_name(name.substr(dash + 1), timeline.get_segment_count(), kind);
    const std::string first = name.substr(span_name_prefix.size(), dash - span_name_prefix.size());
    return {parse_segment_name(first + ".m4s", last.value + 1, kind), last + 1};
  }
  if (kind == RenditionKind::audio && name.starts_with(audio_preroll_prefix)) {
    const SegmentIndex last =
        parse_segment_name(name.substr(audio_preroll_prefix.size()), timeline.get_segment_count(), kind);
    const SegmentIndex earliest =
        timeline.find_segment(std::max(timeline.get_segment_start_s(last) - max_link_preroll_s, 0.0));
    return {std::max(timeline.find_preceding_seek_point(last), earliest), last + 1};
  }
  if (kind != RenditionKind::video || !name.starts_with(interval_name_prefix)) {
    const SegmentIndex index = parse_segment_name(name, timeline.get_segment_count(), kind);
    return {index, index + 1};
  }
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const std::string numbers = name.substr(interval_name_prefix.size());
  const std::size_t dash = numbers.find('-');
  const std::string last_name = dash == std::string::npos ? numbers : numbers.substr(dash + 1);
  const std::int64_t last = parse_segment_name(last_name, std::ssize(points), kind).value;
  const std::int64_t first =
      dash == std::string::npos ? last : parse_segment_name(numbers.substr(0, dash) + ".m4s", last, kind).value;
  if (timeline.get_segment_start_s(points[first]) < timeline.get_segment_start_s(points[last]) - max_link_preroll_s) {
    throw Error(ErrorCode::not_found, fmt::format("'{:.100}' has over {} s of pre-roll", name, max_link_preroll_s));
  }
  return {points[first], last + 1 < std::ssize(points) ? points[last + 1] : timeline.get_end()};
}

}  // namespace

SegmentIndex parse_segment_name(const std::string& name, std::int64_t segment_count, RenditionKind kind) {
  const std::string stem = name.substr(0, name.find('.'));
  const std::optional<std::int64_t> index = parse_unsigned(stem);
  const bool has_extension = name == stem + ".m4s" || name == fmt::format("{}.{}", stem, get_segment_extension(kind));
  if (!index || !has_extension || *index >= segment_count) {
    throw Error(ErrorCode::not_found,
                fmt::format("the film has no segment '{:.100}'; the last index is {}", name, segment_count - 1));
  }
  return SegmentIndex(*index);
}

PlainSegmentName parse_plain_segment_name(const std::string& name, const Timeline& timeline, RenditionKind kind) {
  const std::size_t offset = name.find(first_shown_separator);
  if (offset == std::string::npos) {
    return {parse_segment_range(name, timeline, kind), {}};
  }
  const SegmentRange range = parse_segment_range(name.substr(0, offset) + ".m4s", timeline, kind);
  return {range,
          {range.begin, parse_segment_name(name.substr(offset + first_shown_separator.size()), range.end.value, kind)}};
}

std::string format_span_name(SegmentRange range, RenditionKind kind) {
  return fmt::format("{}{}-{}.{}", span_name_prefix, range.begin, range.end - 1, get_segment_extension(kind));
}

std::string format_preroll_name(const Timeline& timeline, Preroll preroll, SegmentIndex point) {
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const bool hides_segments = preroll.first_shown != preroll.decoding_start;
  return fmt::format("{}{}-{}{}.m4s", interval_name_prefix,
                     std::ranges::lower_bound(points, preroll.decoding_start) - points.begin(),
                     std::ranges::lower_bound(points, point) - points.begin(),
                     hides_segments ? fmt::format("{}{}", first_shown_separator, preroll.first_shown) : "");
}

}  // namespace playhead
