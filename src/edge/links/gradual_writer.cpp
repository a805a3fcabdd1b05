#include "edge/links/gradual_writer.hpp"

namespace playhead {
namespace {

constexpr double reserved_duration_s = 0.4;
constexpr std::size_t slice_count = 64;
constexpr Duration slice_interval = 50ms;

}  // namespace

Task<> write_until_ready(const BodyStream::Writer& write, Bytes part, double bytes_per_second, Future<Bytes> next,
                         EventLoop& loop, std::size_t min_first_size) {
  const std::size_t reserved_size =
      std::min(part.size() - min_first_size, static_cast<std::size_t>(reserved_duration_s * bytes_per_second));
  for (std::size_t size = part.size() - reserved_size; !part.empty(); size = reserved_size / slice_count + 1) {
    const Bytes slice = next.is_ready() ? part : part.slice(0, size);
    part = part.slice(slice.size(), part.size());
    co_await write(slice);
    try {
      co_await next.get(loop.now() + (part.empty() ? Duration() : slice_interval));
    } catch (const Error&) {
      // The caller gets a failure of `next` after this part has been written.
      continue;
    }
  }
}

}  // namespace playhead
