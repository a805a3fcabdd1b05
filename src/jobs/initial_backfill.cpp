#include "jobs/initial_backfill.hpp"

#include "jobs/job_protocol.hpp"

namespace playhead {
namespace {

/// `source` keeps the host in the swarm until the extractions have begun.
Task<> backfill_film(Rpc& rpc, std::shared_ptr<const FilmRecord> film,
                     [[maybe_unused]] std::shared_ptr<FilmSource> source) {
  std::vector keys{make_poster_key(film->id, film->get_track_profile())};
  for (const Rendition& track : film->info.renditions) {
    if (track.kind == RenditionKind::subtitles) {
      keys.push_back({film->make_track(track.id), SegmentIndex(0)});
    }
  }
  co_await request_backfill(rpc, rpc.get_local_host(), std::move(keys));
}

}  // namespace

Subscription backfill_indexed_films(Rpc& rpc, Catalogue& catalogue, FilmSourceManager& source_manager) {
  return catalogue.subscribe([&rpc, &catalogue, &source_manager](const FilmId& film) {
    const auto record = catalogue.find_film(film);
    // The indexer keeps the source open until the record has changed.
    if (auto source = record && record->state == FilmState::ready ? source_manager.find_source(film) : nullptr) {
      rpc.get_loop().spawn(backfill_film(rpc, record, std::move(source)));
    }
  });
}

}  // namespace playhead
