#include "library/reservation_file.hpp"

#include "core/future.hpp"
#include "core/log.hpp"
#include "library/film_copies.hpp"

namespace playhead {
namespace {

constexpr auto file_name = "reservations";
constexpr Duration save_interval = 250ms;

}  // namespace

ReservationFile::ReservationFile(const LibraryContext& context, LibrarySpace& space, StateFiles files)
    : context_(context), space_(space), files_(std::move(files)) {
  if (const std::optional<Json> stored = files_.read_json(file_name)) {
    stored->get_to(saved_sizes_);
  }
}

void ReservationFile::restore_reservations() {
  is_restored_ = true;
  for (const auto& [film, size_bytes] : saved_sizes_) {
    // RoomClaims decides among the repairs of kept films.
    if (const auto record = context_.catalogue.find_summary(film);
        record && !record->was_kept && record->keep.value_or(context_.options.keep)) {
      space_.reserve({film, find_source_id(*record).value_or(SourceId())}, size_bytes, LibrarySpace::Purpose::new_film);
    }
  }
}

void ReservationFile::request_save() {
  if (is_restored_ && !std::exchange(is_saving_, true)) {
    context_.loop.spawn(save_changes());
  }
}

Task<> ReservationFile::save_changes() {
  try {
    for (auto sizes = space_.list_pending_reservations(); sizes != saved_sizes_;
         sizes = space_.list_pending_reservations()) {
      co_await run_blocking(context_.loop, [&] { files_.write_json(file_name, sizes); });
      saved_sizes_ = sizes;
      co_await context_.loop.sleep_for(save_interval);
    }
  } catch (const std::runtime_error& error) {
    log_debug("reservations_not_saved", {{"reason", error.what()}});
  }
  is_saving_ = false;
}

}  // namespace playhead
