#include "library/library_progress.hpp"

namespace playhead {

bool LibraryProgress::add_to_record(FilmSummary& record) const {
  if (record.state != FilmState::ready || record.keep == false) {
    return false;
  }
  const auto summarize_record = [&record] {
    return std::tuple(record.was_kept, record.was_stalled, record.kept_optional_files.size(),
                      record.has_abandoned_optional_files);
  };
  const auto previous = summarize_record();
  record.was_kept = record.was_kept || was_kept;
  record.was_stalled = !record.was_kept && (record.was_stalled || was_stalled);
  record.kept_optional_files.insert(kept_optional_files.begin(), kept_optional_files.end());
  record.has_abandoned_optional_files = record.has_abandoned_optional_files || has_abandoned_optional_files;
  return summarize_record() != previous;
}

LibraryProgress measure_progress(const LibraryContext& context, const LibraryFilm& film) {
  const auto measure_files = [&](std::span<const SourceFile> files) {
    return measure_coverage(film.copies, files, context.make_reachability_filter());
  };
  LibraryProgress progress{.was_kept = film.was_whole(),
                           .was_stalled = !film.download_problem.empty() && measure_files(film.files).stored_bytes > 0,
                           .has_abandoned_optional_files = film.completion == Completion::whole_without_late_files};
  for (const SourceFile& file : film.files) {
    if (film.was_whole() && file.is_optional && file.index && measure_files({&file, 1}).copy_count > 0) {
      progress.kept_optional_files.insert(*file.index);
    }
  }
  return progress;
}

}  // namespace playhead
