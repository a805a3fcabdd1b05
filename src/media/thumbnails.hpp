#pragma once

#include "media/film_info.hpp"

namespace playhead {

/// The pictures for a film's seek bar. Picture `n` shows the film near `n * interval_s`. They are stored in JPEG
/// sheets, row by row.
struct ThumbnailLayout {
  static constexpr double interval_s = 10;
  static constexpr int column_count = 5;
  static constexpr int row_count = 5;
  static constexpr int sheet_size = column_count * row_count;

  /// It is 0 for a film that cannot be transcoded.
  std::int64_t count = 0;
  /// Of one picture. Both are even.
  int width = 0;
  int height = 0;

  explicit ThumbnailLayout(const FilmInfo& film);

  std::int64_t get_sheet_count() const { return (count + sheet_size - 1) / sheet_size; }
};

/// Returns the name under which a sheet is stored.
RenditionId make_thumbnail_rendition(std::int64_t sheet_index);
/// Returns the index of the sheet that `id` names, if it names one.
std::optional<std::int64_t> find_thumbnail_sheet(const RenditionId& id);

}  // namespace playhead
