#pragma once

#include <map>

#include "source/replicated_source.hpp"
#include "source/source_options.hpp"
#include "store/disk_quota.hpp"

namespace playhead {

/// A Swarm whose sources are ReplicatedSources. Together they publish at most `source.bytes_per_second`, and nothing
/// while a viewer waits or the store has no spare space.
class ReplicatingSwarm final : public Swarm {
 public:
  ReplicatingSwarm(EventLoop& loop, Swarm& swarm, SegmentService& segments, const DiskQuota& quota,
                   const SourceOptions& options)
      : loop_(loop), swarm_(swarm), segments_(segments), quota_(quota), options_(options) {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override;
  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent, int file_index) override;
  std::shared_ptr<FilmSource> find_source(const FilmId& film) override {
    return find_wrapper(film, swarm_.find_source(film));
  }
  void update_torrent(const FilmId& film, const TorrentDescription& torrent) override {
    swarm_.update_torrent(film, torrent);
  }
  void set_fleet_addresses(std::vector<std::string> addresses) override {
    swarm_.set_fleet_addresses(std::move(addresses));
  }
  void remove_film(const FilmId& film) override { swarm_.remove_film(film); }

  /// Like open_source(), without notifying the subscribers.
  std::shared_ptr<ReplicatedSource> open_in_background(const FilmId& film, const TorrentDescription& torrent);
  /// Deletes this host's pieces of a film that the fleet has completely, unless one of its files is open.
  void remove_idle_pieces(const FilmId& film);
  bool has_spare_space() const { return quota_.has_spare_space(); }
  /// Returns whether no live swarm of this host owes bytes to a viewer or to indexing.
  bool has_spare_bandwidth() const { return !is_any_source(&ReplicatedSource::needs_swarm); }
  /// Calls `on_open` at each open_source().
  Subscription subscribe(std::function<void(const FilmId&)> on_open) {
    return open_callbacks_.subscribe(std::move(on_open));
  }

 private:
  std::shared_ptr<ReplicatedSource> wrap_source(const FilmId& film, std::optional<int> file_index,
                                                std::shared_ptr<FilmSource> swarm_source, bool is_film_file);
  std::shared_ptr<ReplicatedSource> find_wrapper(const FilmId& film,
                                                 const std::shared_ptr<FilmSource>& swarm_source) const;
  bool is_any_source(bool (ReplicatedSource::*predicate)() const) const;
  Task<bool> wait_for_publication(std::stop_token stop);

  EventLoop& loop_;
  Swarm& swarm_;
  SegmentService& segments_;
  const DiskQuota& quota_;
  SourceOptions options_;
  /// The references that callers hold. Dropping the last one closes the source.
  std::multimap<FilmId, std::weak_ptr<ReplicatedSource>> handles_;
  TimePoint next_publication_time_;
  CallbackList<const FilmId&> open_callbacks_;
};

}  // namespace playhead
