#pragma once

#include "library/chunk_writer.hpp"
#include "store/evicting_quota.hpp"
#include "swarm/swarm.hpp"

namespace playhead {

/// What the open sources of one host share.
struct SourceContext : LibraryContext {
  Swarm& swarm;
  const EvictingQuota& quota;
  LibraryKeeper& keeper;
  ChunkReader& reader;
  ChunkWriter& writer;
  MediaIndexLoader load_media_index;
};

}  // namespace playhead
