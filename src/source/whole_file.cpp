#include "source/whole_file.hpp"

#include "core/error.hpp"
#include "media/sidecar.hpp"

namespace playhead {

Task<Bytes> read_whole_file(std::shared_ptr<FilmSource> file, ByteDemand read_priority, std::stop_token stop) {
  const std::int64_t size = (co_await file->wait_for_metadata(stop)).size;
  if (size > maximum_sidecar_size) {
    throw Error(ErrorCode::source_damaged,
                fmt::format("a file beside the film has {} bytes; the limit is {}", size, maximum_sidecar_size));
  }
  std::string content;
  while (std::ssize(content) < size) {
    read_priority.range = {std::ssize(content), size};
    content += (co_await file->read(read_priority, false, stop)).bytes.view();
  }
  co_return Bytes(std::move(content));
}

}  // namespace playhead
