#include "migration/source_chunks.hpp"

#include "core/log.hpp"
#include "store/source_files.hpp"

namespace playhead {

void identify_source_chunks(Disk& disk, const std::filesystem::path& data_directory, const FilmId& film,
                            const SourceChoice& source) {
  const SourceFiles files(data_directory, disk);
  const TrackKey track = make_source_track({film}, source.file_index, source.size);
  if (std::filesystem::exists(files.get_path({film}) / track.rendition.value) &&
      files.identify_copy({film, make_source_id(film, source.file_index, source.appended_file_indexes)})) {
    log_debug("source_chunks_converted", {{"film", film}});
  }
}

}  // namespace playhead
