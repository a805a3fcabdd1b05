#include "media/container/demux/box_reader.hpp"

#include <boost/endian/conversion.hpp>

namespace playhead {
namespace {

constexpr std::int64_t short_header_size = 8;
/// A box whose 32-bit size is 1 has a 64-bit size after its type.
constexpr std::int64_t long_header_size = 16;
/// Each top-level box can cost a round trip.
constexpr int maximum_skipped_count = 16;

}  // namespace

std::optional<BoxReader::Box> BoxReader::find_box(std::string_view type) {
  for (int count = 0; count < maximum_skipped_count; ++count) {
    if (std::optional<Box> box = read_box(); !box || box->type == type) {
      return box;
    }
  }
  return std::nullopt;
}

std::string BoxReader::read_content(std::string_view path) const {
  const std::size_t separator = path.find('/');
  const std::optional<Box> box = BoxReader(*this).find_box(path.substr(0, separator));
  if (!box) {
    return "";
  }
  return separator == std::string_view::npos
             ? source_.read_range(box->content)
             : BoxReader(source_, box->content).read_content(path.substr(separator + 1));
}

std::optional<BoxReader::Box> BoxReader::read_box() {
  const std::int64_t begin = remainder_.begin;
  const std::string header = source_.read_range(remainder_.intersect({begin, begin + long_header_size}));
  const bool is_long = get_box_field(header, 0) == 1;
  const std::int64_t header_size = is_long ? long_header_size : short_header_size;
  const std::uint64_t size =
      is_long ? std::uint64_t{get_box_field(header, 2)} << 32 | get_box_field(header, 3) : get_box_field(header, 0);
  // A size of 0 extends to the end.
  const std::int64_t end =
      size == 0 ? remainder_.end : begin + static_cast<std::int64_t>(std::min<std::uint64_t>(size, remainder_.size()));
  if (std::ssize(header) < header_size || end < begin + header_size) {
    return std::nullopt;
  }
  remainder_.begin = end;
  return Box{header.substr(4, 4), {begin, end}, {begin + header_size, end}};
}

std::uint32_t get_box_field(std::string_view content, std::size_t index) {
  return index < content.size() / 4
             ? boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(content.data()) + 4 * index)
             : 0;
}

}  // namespace playhead
