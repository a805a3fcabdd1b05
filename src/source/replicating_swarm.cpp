#include "source/replicating_swarm.hpp"

#include <ranges>

#include "store/source_chunks.hpp"

namespace playhead {
namespace {

constexpr Duration waiting_viewer_poll_interval = 200ms;
/// A viewer on a dead swarm waits for ever, and must not stop the replication of other films.
constexpr Duration maximum_publication_delay = 5s;

}  // namespace

std::shared_ptr<FilmSource> ReplicatingSwarm::open_source(const FilmId& film, const TorrentDescription& torrent) {
  open_callbacks_.notify(film);
  return open_in_background(film, torrent);
}

std::shared_ptr<ReplicatedSource> ReplicatingSwarm::open_in_background(const FilmId& film,
                                                                       const TorrentDescription& torrent) {
  return wrap_source(film, torrent.file_index, swarm_.open_source(film, torrent), true);
}

std::shared_ptr<FilmSource> ReplicatingSwarm::open_file(const FilmId& film, const TorrentDescription& torrent,
                                                        int file_index) {
  return wrap_source(film, file_index, swarm_.open_file(film, torrent, file_index), false);
}

std::shared_ptr<ReplicatedSource> ReplicatingSwarm::wrap_source(const FilmId& film, std::optional<int> file_index,
                                                                std::shared_ptr<FilmSource> swarm_source,
                                                                bool is_film_file) {
  if (auto handle = find_wrapper(film, swarm_source)) {
    return handle;
  }
  auto source = std::make_shared<ReplicatedSource>(loop_, segments_, film, file_index, std::move(swarm_source));
  loop_.supervise("source.replicate_chunks", [this, source, is_film_file] {
    return source->replicate_chunks(std::bind_front(&ReplicatingSwarm::wait_for_publication, this), is_film_file);
  });
  std::shared_ptr<ReplicatedSource> handle(
      source.get(), [source](ReplicatedSource*) mutable { std::exchange(source, nullptr)->close(); });
  std::erase_if(handles_, [](const auto& entry) { return entry.second.expired(); });
  handles_.emplace(film, handle);
  return handle;
}

std::shared_ptr<ReplicatedSource> ReplicatingSwarm::find_wrapper(
    const FilmId& film, const std::shared_ptr<FilmSource>& swarm_source) const {
  for (auto [entry, end] = handles_.equal_range(film); entry != end; ++entry) {
    if (auto handle = entry->second.lock(); handle && handle->get_swarm_source() == swarm_source) {
      return handle;
    }
  }
  return nullptr;
}

void ReplicatingSwarm::remove_idle_pieces(const FilmId& film) {
  std::erase_if(handles_, [](const auto& entry) { return entry.second.expired(); });
  if (!handles_.contains(film)) {
    swarm_.remove_film(film);
  }
}

bool ReplicatingSwarm::is_any_source(bool (ReplicatedSource::*predicate)() const) const {
  return std::ranges::any_of(std::views::values(handles_), [predicate](const auto& entry) {
    const std::shared_ptr<ReplicatedSource> source = entry.lock();
    return source && std::invoke(predicate, *source);
  });
}

Task<bool> ReplicatingSwarm::wait_for_publication(std::stop_token stop) {
  if (!has_spare_space()) {
    co_return false;
  }
  // Nothing is reserved ahead, because a wait that is cancelled must not count against the rate.
  while (loop_.now() < next_publication_time_) {
    co_await loop_.sleep_for(next_publication_time_ - loop_.now(), stop);
  }
  const TimePoint start_time = loop_.now();
  next_publication_time_ = start_time + from_seconds(static_cast<double>(source_chunk_size) /
                                                     static_cast<double>(options_.bytes_per_second));
  // A chunk's fsync would delay that of the segment for which a viewer waits.
  while (is_any_source(&ReplicatedSource::has_waiting_viewer) && loop_.now() < start_time + maximum_publication_delay) {
    co_await loop_.sleep_for(waiting_viewer_poll_interval, stop);
  }
  co_return has_spare_space();
}

}  // namespace playhead
