#pragma once

#include "library/copy_adopter.hpp"
#include "library/copy_handover.hpp"
#include "library/copy_verifier.hpp"
#include "library/library_context.hpp"
#include "library/library_protocol.hpp"
#include "library/manifest_keeper.hpp"
#include "library/reservation_file.hpp"
#include "library/room_claims.hpp"
#include "library/trash_repair.hpp"
#include "store/library_space.hpp"

namespace playhead {

/// The copies of kept films on this host's disk. It does what their owners ask, as far as ManifestKeeper allows, scrubs
/// the disk, and reports each film that it holds to its owner: after a start, a change of membership or damage, and
/// periodically.
class CopyHolder {
 public:
  CopyHolder(const LibraryContext& context, SourceStore& store, LibrarySpace& space, StateFiles files,
             Duration trash_retention);

  /// Call it once the catalogue and the membership are current.
  void start();
  CopyHandover& get_handover() { return handover_; }
  /// Calls `on_change` after a film has got a reservation, or its copy's pins or retention have changed.
  Subscription subscribe(std::function<void(const FilmId&)> on_change) {
    return change_callbacks_.subscribe(std::move(on_change));
  }

 private:
  Task<HostCopy> describe_copy(CopyQuery query);
  Task<HostCopy> reserve_copy(CopyQuery query);
  Task<HostCopy> cancel_reservation(FilmId film);
  Task<HostCopy> release_copy(FilmId film);
  Task<HostCopy> verify_copy(VerifyCopyRequest request);
  Task<HostCopy> delete_copy(DeleteCopyRequest request);
  Task<NoMessage> store_chunk(WithPayload<ChunkHeader> request);
  Task<SegmentReply> read_chunk(SegmentKey key);
  Task<std::set<FilmId>> find_whole_copies(std::vector<CopyQuery> queries);

  /// Returns the copy that a request means. Without a `source`, that is the one of this host's record, or else the
  /// largest, from which a film that has been added again is indexed.
  CopyKey select_copy(const FilmId& film, const SourceId& source) const;
  /// Like select_copy(). It first identifies the film's unidentified copy, if the names of its files prove its source.
  Task<CopyKey> resolve_copy(FilmId film, SourceId source);
  /// Returns whether the names of the chunks in the film's unidentified copy, which must exist, fit only `copy`.
  Task<bool> is_unidentified_copy_of(CopyKey copy);
  LibrarySpace::Purpose get_purpose(const CopyQuery& query) const;
  /// Purges trash for the reservation of `copy`. Throws ErrorCode::disk_full if too little of it is left.
  Task<> reclaim_trash(CopyKey copy);
  Task<> restore_reservations();
  /// Purges the oldest trash while the library exceeds a quota that the operator has lowered before this start.
  Task<> fit_trash_to_quota();
  void record_write_failure(const FilmId& film);

  void handle_film_change(const FilmId& film);
  void handle_disk_state_change();
  void request_report(std::optional<FilmId> film);
  Task<> report_copies();
  Task<> report_to_owner(HostId owner, CopyReport films);

  const LibraryContext& context_;
  SourceStore& store_;
  LibrarySpace& space_;
  ReservationFile reservation_file_;
  ManifestKeeper manifests_;
  RoomClaims claims_{context_};
  CopyVerifier verifier_{context_.loop, store_, [this](const FilmId& film) { request_report(film); }};
  CopyAdopter adopter_{context_, store_, space_, manifests_, claims_, verifier_};
  CopyHandover handover_{context_, store_, manifests_};
  TrashRepair trash_repair_{context_, store_, handover_};
  Semaphore reclaim_mutex_{context_.loop, 1};
  /// The films of which a chunk could not be written, each with the timer that lets its owner try this host again.
  std::map<FilmId, Subscription> failed_films_;
  CopyReport unreported_films_;
  bool needs_full_report_ = true;
  Condition report_requested_;
  CallbackList<const FilmId&> change_callbacks_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace playhead
