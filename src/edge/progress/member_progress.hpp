#pragma once

#include "catalogue/catalogue.hpp"
#include "members/fields.hpp"

// The fields of a member's record that say what the member has watched, and in which languages. Nothing here does I/O.
namespace playhead {

/// Values by field name, for MemberStore::write_record().
using FieldValues = std::map<std::string, Json>;

/// Stands for no subtitles where a track or a language is expected.
inline constexpr const char* subtitles_off = "off";

/// A position in the credits marks the film as watched, and is stored as 0.
FieldValues make_position_fields(const FilmRecord& film, double position_s);
FieldValues make_watched_fields(const FilmId& film, bool is_watched);
/// Chooses `track` for this film, and its language for the others. Throws ErrorCode::bad_request unless it is a track
/// of `kind`, or `subtitles_off` for subtitles.
FieldValues make_track_fields(const FilmId& film, const FilmInfo& info, RenditionKind kind, const std::string& track);

class MemberProgress {
 public:
  explicit MemberProgress(Fields fields = {}) : fields_(std::make_shared<const Fields>(std::move(fields))) {}

  double get_position_s(const FilmId& film) const;
  bool is_watched(const FilmId& film) const;
  /// Returns the films that have a position, even 0, the most recently played first.
  std::vector<FilmId> list_played_films() const;

  /// Returns the member's choice for this film, or else the track that best matches the latest choice in any film.
  /// Returns nullopt if the film's default applies.
  std::optional<std::string> choose_track(const FilmRecord& film, RenditionKind kind) const;
  /// Returns the language tag of the latest choice, `subtitles_off`, or null.
  Json get_language(RenditionKind kind) const;

 private:
  Json get_value(const std::string& name) const;

  /// Shared, because a copy of thousands of fields would block the event loop.
  std::shared_ptr<const Fields> fields_;
};

}  // namespace playhead
