#pragma once

#include "catalogue/catalogue_entry.hpp"

// What a film's entry becomes when another description of its torrent arrives. These functions do no I/O, but they
// parse torrents, so they may take milliseconds.
namespace playhead {

struct FilmWithTorrent {
  FilmRecord record;
  TorrentDescription torrent;
};

/// Returns `added` with the choice of files of the lost torrent of `entry`, or nullopt if that choice is unknown.
std::optional<TorrentDescription> reconstruct_torrent(const CatalogueEntry& entry, TorrentDescription added);

/// If `film` has never been indexed, and `indexed` is the result of the same request, gives `film` that result. Returns
/// whether it did.
bool adopt_indexed_film(FilmWithTorrent& film, const FilmWithTorrent& indexed);

}  // namespace playhead
