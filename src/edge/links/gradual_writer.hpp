#pragma once

#include "core/future.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// Writes `part` of a body whose next part is `next`. While that is not ready, it spreads the last 0.4 s of film over
/// about 3 s, because mpv begins a seek only after its pending read has returned. `bytes_per_second` is the film's.
/// The first write has at least `min_first_size` bytes, which must not exceed the size of `part`.
Task<> write_until_ready(const BodyStream::Writer& write, Bytes part, double bytes_per_second, Future<Bytes> next,
                         EventLoop& loop, std::size_t min_first_size = 0);

}  // namespace playhead
