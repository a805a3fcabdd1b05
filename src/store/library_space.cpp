#include "store/library_space.hpp"

#include <ranges>

namespace playhead {

Task<> LibrarySpace::refresh() {
  co_await store_.wait_until_loaded();
  co_await quota_.refresh_limit();
}

const LibrarySpace::Reservation* LibrarySpace::find_reservation(const CopyKey& copy) const {
  const auto found = reservations_.find(copy.film);
  return found != reservations_.end() && found->second.source == copy.source ? &found->second : nullptr;
}

std::int64_t LibrarySpace::get_stored_bytes(const CopyKey& copy) const {
  const SourceStore::Copy* const stored = store_.find_copy(copy);
  return stored != nullptr && stored->retention <= Retention::trash ? stored->size_bytes : 0;
}

std::int64_t LibrarySpace::compute_unwritten_bytes(const FilmId& film, const Reservation& reservation) const {
  return std::max<std::int64_t>(reservation.size_bytes - get_stored_bytes({film, reservation.source}), 0);
}

std::int64_t LibrarySpace::compute_missing_bytes(const CopyKey& copy, std::int64_t size_bytes) const {
  const Reservation* const reservation = find_reservation(copy);
  const std::int64_t held_bytes =
      std::max(get_stored_bytes(copy), reservation != nullptr ? reservation->size_bytes : 0);
  return std::max<std::int64_t>(size_bytes - held_bytes, 0);
}

bool LibrarySpace::is_small_repair(const CopyKey& copy, std::int64_t size_bytes) const {
  const std::int64_t stored_bytes = get_stored_bytes(copy);
  return size_bytes - stored_bytes <= stored_bytes / 4;
}

bool LibrarySpace::has_room(const CopyKey& copy, std::int64_t size_bytes, Purpose purpose) const {
  const std::int64_t missing_bytes = compute_missing_bytes(copy, size_bytes);
  const bool spares_trash = missing_bytes == 0 || missing_bytes <= get_free_bytes();
  return (missing_bytes <= get_available_bytes() && (spares_trash || purpose == Purpose::new_film)) ||
         is_small_repair(copy, size_bytes);
}

bool LibrarySpace::reserve(const CopyKey& copy, std::int64_t size_bytes, Purpose purpose) {
  if (!has_room(copy, size_bytes, purpose)) {
    return false;
  }
  const bool relies_on_trash = purpose == Purpose::new_film &&
                               compute_missing_bytes(copy, size_bytes) > get_free_bytes() &&
                               !is_small_repair(copy, size_bytes);
  reservations_[copy.film] = {copy.source, size_bytes, relies_on_trash, purpose};
  return true;
}

std::int64_t LibrarySpace::get_reserved_bytes() const {
  std::int64_t size = quota_.get_used_bytes(Content::library_chunks);
  for (const auto& [film, reservation] : reservations_) {
    size += compute_unwritten_bytes(film, reservation);
  }
  return size;
}

std::int64_t LibrarySpace::get_projected_bytes() const {
  const std::int64_t reserved_bytes = get_reserved_bytes();
  const std::int64_t replaced_bytes =
      std::min({reserved_bytes - get_limit_bytes(), reserved_bytes - quota_.get_used_bytes(Content::library_chunks),
                store_.get_used_bytes(Retention::reclaimable_trash)});
  return reserved_bytes - std::max<std::int64_t>(replaced_bytes, 0);
}

std::map<FilmId, std::int64_t> LibrarySpace::list_pending_reservations() const {
  std::map<FilmId, std::int64_t> sizes;
  for (const auto& [film, reservation] : reservations_) {
    if (reservation.purpose != Purpose::part_repair && compute_unwritten_bytes(film, reservation) > 0) {
      sizes.emplace_hint(sizes.end(), film, reservation.size_bytes);
    }
  }
  return sizes;
}

std::set<FilmId> LibrarySpace::list_films() const {
  std::set<FilmId> films;
  for (const auto& [copy, stored] : store_.get_copies()) {
    if (stored.size_bytes > 0) {
      films.insert(films.end(), copy.film);
    }
  }
  std::ranges::copy(std::views::keys(reservations_), std::inserter(films, films.end()));
  return films;
}

}  // namespace playhead
