#pragma once

#include "library/copy_verifier.hpp"
#include "library/library_protocol.hpp"
#include "library/manifest_keeper.hpp"
#include "library/room_claims.hpp"
#include "store/library_space.hpp"

namespace playhead {

/// Takes from a retiring host, or from their only holder, the copies that no owner replicates, with their manifests and
/// torrents. It uses only free space that no repair has claimed, and reads one copy at a time at its provider's rate of
/// repair.
class CopyAdopter {
 public:
  CopyAdopter(const LibraryContext& context, SourceStore& store, LibrarySpace& space, ManifestKeeper& manifests,
              const RoomClaims& claims, CopyVerifier& verifier);

 private:
  Task<AdoptionState> answer_offer(AdoptionRequest request, HostId provider);
  /// Returns the chunks of `request` that this host lacks.
  CopyChunks list_missing_chunks(const AdoptionRequest& request) const;
  /// Returns whether the copy on this disk has the pins of the offered manifest, and the torrent if `provider` has.
  Task<bool> copy_documents(AdoptionRequest request, HostId provider);
  Task<> transfer_copy(AdoptionRequest request, HostId provider);
  Task<SegmentReply> read_chunk(SegmentKey key);

  const LibraryContext& context_;
  SourceStore& store_;
  LibrarySpace& space_;
  ManifestKeeper& manifests_;
  const RoomClaims& claims_;
  CopyVerifier& verifier_;
  /// The bytes that each accepted copy has yet to write.
  std::map<CopyKey, std::int64_t> unwritten_bytes_;
  Semaphore transfer_mutex_{context_.loop, 1};
};

}  // namespace playhead
