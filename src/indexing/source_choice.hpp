#pragma once

#include "catalogue/catalogue.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {

/// Equal files have equal tags, so a film that is added again with its earlier files keeps its links.
std::string compute_source_tag(int file_index, const std::vector<int>& appended_file_indexes,
                               const std::set<int>& omitted_file_indexes);

/// Returns whether another request or swarm could give the film's id other files.
bool has_several_sources(const TorrentContents& contents, const ReleaseFile& file, bool is_main_film);

/// Returns the choice that indexing would make for a new film if `file` is playable and every byte is available.
SourceChoice choose_source(const FilmId& film, const TorrentDescription& torrent, const ReleaseFile& file);

}  // namespace playhead
