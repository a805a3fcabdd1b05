#pragma once

#include "encoder/worker/host_connection.hpp"

namespace playhead {

std::unique_ptr<Backend> make_backend(const BackendOptions& options);

/// Encodes one segment after another until the host disconnects, and then throws. `slot` is for logs.
[[noreturn]] void serve_encode_jobs(HostConnection& host, Backend& backend, int slot);
/// The same for jobs without video, and for posters.
[[noreturn]] void serve_extraction_jobs(HostConnection& host, Backend& backend);

/// Indexes one film. The outputs are its init segments and, as `media_index_rendition`, its serialized index.
void serve_index_job(HostConnection& host, Backend& backend);

/// Returns segment `index`, or the init segment, from nothing but the complete source. Throws ErrorCode::not_found.
Bytes compute_reference(Backend& backend, SourceReader& source, const RenditionId& rendition, SegmentIndex index);

}  // namespace playhead
