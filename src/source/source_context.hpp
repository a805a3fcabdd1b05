#pragma once

#include "media/media_index.hpp"
#include "source/library/chunk_writer.hpp"
#include "store/evicting_quota.hpp"
#include "swarm/swarm.hpp"

namespace playhead {

using MediaIndexLoader = std::function<Task<std::shared_ptr<const MediaIndex>>(FilmId, ProfileId)>;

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
