#pragma once

#include "store/evicting_quota.hpp"
#include "store/source_store.hpp"

namespace playhead {

/// The part of a host's quota that kept films and the trash take, and the reservations of the films that are not whole
/// yet. A film has at most one reservation, for one of its sources.
///
/// A reservation deletes nothing: each chunk takes its space from the cache when it is written. Reservations are in
/// memory; see ReservationFile.
class LibrarySpace {
 public:
  enum class Purpose {
    /// A film that an operator has added or kept. Only this may take the space of the trash.
    new_film,
    repair,
    /// The repair of the part that a stalled download has.
    part_repair,
  };

  LibrarySpace(SourceStore& store, EvictingQuota& quota, double library_fraction)
      : store_(store), quota_(quota), library_fraction_(library_fraction) {}

  /// Makes the other functions' results current.
  Task<> refresh();

  /// Returns whether the library can hold all `size_bytes` of `copy`, including what it has of it.
  /// A copy that lacks only a little can be mended even if the limit has shrunk below the
  /// library's size.
  bool has_room(const CopyKey& copy, std::int64_t size_bytes, Purpose purpose) const;
  /// Returns the part of `size_bytes` that the library has neither stored nor reserved for `copy`.
  std::int64_t compute_missing_bytes(const CopyKey& copy, std::int64_t size_bytes) const;
  /// Reserves what is missing of `size_bytes`, if has_room().
  bool reserve(const CopyKey& copy, std::int64_t size_bytes, Purpose purpose);
  void cancel_reservation(const FilmId& film) { reservations_.erase(film); }

  bool is_reserved(const CopyKey& copy) const { return find_reservation(copy) != nullptr; }
  bool is_part_reserved(const CopyKey& copy) const {
    return is_reserved(copy) && find_reservation(copy)->purpose == Purpose::part_repair;
  }
  /// Returns whether the reservation of `copy` relies on space that the trash has yet to give up.
  bool has_trash_claim(const CopyKey& copy) const {
    return is_reserved(copy) && find_reservation(copy)->relies_on_trash;
  }
  void end_trash_claim(const CopyKey& copy) {
    if (is_reserved(copy)) {
      reservations_.at(copy.film).relies_on_trash = false;
    }
  }
  /// Returns the films that have a reservation or source chunks.
  std::set<FilmId> list_films() const;
  /// Returns the `size_bytes` of the reservations that have yet to be filled.
  std::map<FilmId, std::int64_t> list_pending_reservations() const;
  /// Returns the size of the library and the trash once every reserved film is whole, if no trash is reclaimed.
  std::int64_t get_reserved_bytes() const;
  /// Like get_reserved_bytes(), without the trash that the reserved films will replace.
  std::int64_t get_projected_bytes() const;
  std::int64_t get_limit_bytes() const {
    return static_cast<std::int64_t>(library_fraction_ * static_cast<double>(quota_.get_limit_bytes()));
  }
  /// Returns whether the library and the trash exceed their part of `store.quota_bytes`, whatever the file system has.
  bool exceeds_configured_quota() const {
    return static_cast<double>(quota_.get_used_bytes(Content::library_chunks)) >
           library_fraction_ * static_cast<double>(quota_.get_configured_bytes());
  }
  /// It is negative after the limit has shrunk, and while a reservation relies on the trash.
  std::int64_t get_free_bytes() const { return get_limit_bytes() - get_reserved_bytes(); }
  /// Adds the reclaimable trash.
  std::int64_t get_available_bytes() const {
    return get_free_bytes() + store_.get_used_bytes(Retention::reclaimable_trash);
  }

 private:
  struct Reservation {
    SourceId source;
    std::int64_t size_bytes = 0;
    bool relies_on_trash = false;
    Purpose purpose = Purpose::new_film;
  };

  const Reservation* find_reservation(const CopyKey& copy) const;
  /// Counts no copy in the cache or in the reclaimable trash, because their space is available to other films.
  std::int64_t get_stored_bytes(const CopyKey& copy) const;
  std::int64_t compute_unwritten_bytes(const FilmId& film, const Reservation& reservation) const;
  bool is_small_repair(const CopyKey& copy, std::int64_t size_bytes) const;

  SourceStore& store_;
  EvictingQuota& quota_;
  double library_fraction_;
  std::map<FilmId, Reservation> reservations_;
};

}  // namespace playhead
