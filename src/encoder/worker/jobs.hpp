#pragma once

#include "encoder/worker/host_connection.hpp"

namespace playhead {

std::unique_ptr<Backend> make_backend(const BackendOptions& options);

/// Makes one segment or film resource after another until the host disconnects, and then throws. `slot` is for logs.
/// The films of the latest jobs stay open.
[[noreturn]] void serve_segment_jobs(HostConnection& host, Backend& backend, int slot, std::size_t open_film_count);

/// Indexes one film. The outputs are its init segments and, as `media_index_rendition`, its serialized index.
void serve_index_job(HostConnection& host, Backend& backend);

/// Returns segment `index`, or the init segment, from nothing but the complete source. Throws ErrorCode::not_found.
Bytes compute_reference(Backend& backend, SourceReader& source, const RenditionId& rendition, SegmentIndex index);

}  // namespace playhead
