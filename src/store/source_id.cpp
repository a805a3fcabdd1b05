#include "store/source_id.hpp"

#include <fmt/ranges.h>

#include "core/hash.hpp"
#include "core/info_hash.hpp"

namespace playhead {
namespace {

constexpr std::size_t digest_size = 8;

}  // namespace

SourceId make_source_id(const FilmId& film, std::optional<int> file_index,
                        const std::vector<int>& appended_file_indexes) {
  const std::string files =
      fmt::format("{}/{}/{}", get_info_hash(film), file_index.value_or(-1), fmt::join(appended_file_indexes, ","));
  return SourceId(encode_hex(compute_sha256(files).substr(0, digest_size)));
}

}  // namespace playhead
