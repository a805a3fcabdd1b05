#pragma once

#include "encoder/worker/host_connection.hpp"

namespace playhead {

std::unique_ptr<Backend> make_backend(const BackendOptions& options);

/// Before a worker opens a film, it closes the least recently used ones until both limits hold.
struct OpenFilmLimits {
  std::size_t film_count = 0;
  std::size_t heap_size = 0;
};

/// Makes one segment or film resource after another until the host disconnects, and then throws. `slot` is for logs.
/// The films of the latest jobs stay open.
[[noreturn]] void serve_segment_jobs(HostConnection& host, Backend& backend, int slot, OpenFilmLimits limits);

/// Indexes one film. The outputs are its init segments and, as `media_index_rendition`, its serialized index.
void serve_index_job(HostConnection& host, Backend& backend);

/// Checks the index of one film against its whole source. The output is `scan_result_rendition`.
void serve_scan_job(HostConnection& host, Backend& backend);

/// Returns segment `index`, or the init segment, from nothing but the complete source. With `is_scanned`, the film
/// has the index that a scan leads to. Throws ErrorCode::not_found.
Bytes compute_reference(Backend& backend, SourceReader& source, const RenditionId& rendition, SegmentIndex index,
                        bool is_scanned = false);

}  // namespace playhead
