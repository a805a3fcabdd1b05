#pragma once

#include "cluster/state_files.hpp"
#include "library/library_context.hpp"
#include "store/library_space.hpp"

namespace playhead {

/// Carries the reservations of new films across a restart, after which any other film could take their space.
class ReservationFile {
 public:
  ReservationFile(const LibraryContext& context, LibrarySpace& space, StateFiles files);

  /// Renews the saved reservations. The catalogue and `space` must be current.
  void restore_reservations();
  bool is_restored() const { return is_restored_; }
  void request_save();

 private:
  Task<> save_changes();

  const LibraryContext& context_;
  LibrarySpace& space_;
  StateFiles files_;
  std::map<FilmId, std::int64_t> saved_sizes_;
  bool is_restored_ = false;
  bool is_saving_ = false;
};

}  // namespace playhead
