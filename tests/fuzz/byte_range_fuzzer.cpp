#include "edge/links/byte_ranges.hpp"
#include "fuzzer.hpp"

void playhead::fuzz_input(const std::string& input) {
  HttpRequest request;
  request.headers["range"] = "bytes=" + input;
  for (const std::int64_t size : {0L, 1L, 1000L, std::numeric_limits<std::int64_t>::max()}) {
    const auto [response, range] = make_range_response(request, "video/mp4", size);
    require_property(range.has_value() == (response.status != 416));
    require_property(!range || (range->begin >= 0 && range->begin <= range->end && range->end <= size));
    require_property(response.status != 200 || range == ByteRange{0, size});
  }
}
