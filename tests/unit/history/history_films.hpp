#pragma once

#include "catalogue/catalogue.hpp"
#include "store/source_chunks.hpp"
#include "unit/source/model_swarm.hpp"

// The films of the histories: one that has two sources of equal size, and a pack of two episodes.
namespace playhead {

struct HistoryTorrent {
  FilmId main_film;
  Bytes metainfo;
  std::string magnet;
  std::vector<Bytes> files;
  /// For each film, the sources among which an indexer may choose.
  std::map<FilmId, std::vector<SourceChoice>> sources;
};

const std::vector<HistoryTorrent>& get_history_torrents();
const std::vector<FilmId>& get_history_films();
const HistoryTorrent& find_torrent(const FilmId& film);
Bytes make_source_bytes(const FilmId& film, std::optional<int> file_index, const std::vector<int>& appended_indexes);

/// The torrents' swarms, which all hosts share. Each is dead until it is revived.
class HistorySwarms {
 public:
  void set_alive(const FilmId& main_film, bool is_alive);
  bool is_alive(const FilmId& film) const { return live_torrents_.contains(find_torrent(film).main_film); }
  ModelTorrent& get_source(const FilmId& film, std::optional<int> file_index, const std::vector<int>& appended_indexes);

 private:
  std::set<FilmId> live_torrents_;
  std::map<CopyKey, ModelTorrent> sources_;
};

/// One host's view of the swarms.
class HistorySwarm final : public Swarm {
 public:
  HistorySwarm(EventLoop& loop, HistorySwarms& swarms) : loop_(loop), swarms_(swarms) {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override {
    return std::make_shared<ModelSwarmSource>(
        loop_, swarms_.get_source(film, torrent.file_index, torrent.appended_file_indexes), 0);
  }
  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& /*torrent*/, int index) override {
    return open_source(film, {.file_index = index});
  }
  void update_torrent(const TorrentDescription& /*torrent*/) override {}
  void set_fleet_addresses(std::vector<std::string> /*addresses*/) override {}
  void remove_film(const FilmId& /*film*/) override {}

 private:
  EventLoop& loop_;
  HistorySwarms& swarms_;
};

}  // namespace playhead
