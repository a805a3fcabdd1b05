#pragma once

#include "library/copy_verifier.hpp"
#include "library/library_context.hpp"
#include "library/library_protocol.hpp"
#include "library/reservation_file.hpp"
#include "library/room_claims.hpp"
#include "store/library_space.hpp"

namespace playhead {

/// The copies of kept films on this host's disk. It does what their owners ask, scrubs the disk, and reports each film
/// that it holds to its owner: after a start, a change of membership or damage, and periodically.
///
/// Every chunk on the disk belongs to the library until an owner releases it, so a restart can lose none.
class CopyHolder {
 public:
  CopyHolder(const LibraryContext& context, SegmentStore& store, LibrarySpace& space, StateFiles files);

  /// Call it once the catalogue and the membership are current.
  void start();

 private:
  Task<HostCopy> describe_copy(FilmSize request);
  Task<HostCopy> reserve_copy(FilmSize request);
  Task<HostCopy> cancel_reservation(FilmId film);
  Task<HostCopy> release_copy(FilmId film);
  Task<HostCopy> verify_copy(VerifyCopyRequest request);
  Task<HostCopy> delete_copy(DeleteCopyRequest request);
  Task<NoMessage> store_chunk(WithPayload<ChunkHeader> request);
  /// Takes back into the library the kept films that are marked as released, because release 0.3.0 leaves the marker in
  /// place. It then renews the previous process's reservations.
  Task<> restore_library();
  /// Spares a released copy of a film that an operator has asked to keep, while the owner has yet to take it back.
  void protect_requested_film(const FilmRecord& record);
  /// Returns whether the disk has recorded if the film is released.
  Task<bool> save_release_marker(FilmId film);
  /// Verifies the torrents that this host should have, and copies a damaged or missing one again.
  Task<> scrub_torrents();
  void request_metadata(const FilmId& film);
  Task<> store_requested_metadata();
  /// Brings the film's torrent and media index onto this disk.
  Task<> store_metadata(FilmId film);

  void handle_film_change(const FilmId& film);
  void handle_file_change(const SegmentKey& key);
  void handle_disk_state_change();
  void request_report(std::optional<FilmId> film);
  Task<> report_copies();
  Task<> report_to_owner(HostId owner, CopyReport films);

  const LibraryContext& context_;
  SegmentStore& store_;
  LibrarySpace& space_;
  ReservationFile reservation_file_;
  /// Held until restore_library() has run, because this host may have missed a `keep` while it was down.
  Subscription eviction_suspension_ = store_.suspend_source_eviction();
  RoomClaims claims_{context_};
  CopyVerifier verifier_{context_.loop, store_, [this](const FilmId& film) { request_report(film); }};
  /// The films of which a chunk could not be written, each with the timer that lets its owner try this host again.
  std::map<FilmId, Subscription> failed_films_;
  /// The films whose copy is being deleted.
  std::set<FilmId> deleting_films_;
  std::set<FilmId> films_without_metadata_;
  Condition metadata_requested_;
  CopyReport unreported_films_;
  bool needs_full_report_ = true;
  Condition report_requested_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace playhead
