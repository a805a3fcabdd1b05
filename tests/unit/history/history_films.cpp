#include "history_films.hpp"

#include <random>
#include <ranges>

namespace playhead {
namespace {

constexpr std::int64_t swarm_bytes_per_second = 10'000'000;

HistoryTorrent make_torrent(const std::string& name, const std::vector<std::pair<std::string, std::size_t>>& files) {
  HistoryTorrent torrent;
  std::string entries;
  for (const auto& [path, size] : files) {
    std::string content(size, '\0');
    std::ranges::generate(content, std::minstd_rand(compute_checksum(path)));
    torrent.files.emplace_back(std::move(content));
    entries += fmt::format("d6:lengthi{}e4:pathl{}:{}ee", size, path.size(), path);
  }
  torrent.metainfo = Bytes(fmt::format("d4:infod5:filesl{}e4:name{}:{}12:piece lengthi65536e6:pieces20:{:x<20}ee",
                                       entries, name.size(), name, ""));
  torrent.main_film = identify_torrent({torrent.metainfo});
  torrent.magnet = "magnet:?xt=urn:btih:" + torrent.main_film.value;
  return torrent;
}

std::vector<HistoryTorrent> make_torrents() {
  HistoryTorrent film =
      make_torrent("Film", {{"Film.mkv", 3000}, {"Film.de.ac3", 500}, {"Film.fr.ac3", 500}, {"Film.en.srt", 100}});
  film.sources[film.main_film] = {{0, {1}, 3500, "de"}, {0, {2}, 3500, "fr"}};
  HistoryTorrent pack = make_torrent("Show", {{"Show.S01E01.mkv", 3600}, {"Show.S01E02.mkv", 3500}});
  pack.sources[pack.main_film] = {{std::nullopt, {}, 3600, "first"}};
  pack.sources[FilmId(pack.main_film.value + "-1")] = {{1, {}, 3500, "second"}};
  return {film, pack};
}

}  // namespace

const std::vector<HistoryTorrent>& get_history_torrents() {
  static const std::vector<HistoryTorrent> torrents = make_torrents();
  return torrents;
}

const std::vector<FilmId>& get_history_films() {
  static const std::vector<FilmId> films = [] {
    std::vector<FilmId> ids;
    for (const HistoryTorrent& torrent : get_history_torrents()) {
      std::ranges::copy(std::views::keys(torrent.sources), std::back_inserter(ids));
    }
    return ids;
  }();
  return films;
}

const HistoryTorrent& find_torrent(const FilmId& film) {
  return get_history_torrents().at(get_history_torrents().front().sources.contains(film) ? 0 : 1);
}

Bytes make_source_bytes(const FilmId& film, std::optional<int> file_index, const std::vector<int>& appended_indexes) {
  const std::vector<Bytes>& files = find_torrent(film).files;
  std::string content(files.at(file_index.value_or(0)).view());
  for (const int index : appended_indexes) {
    content += files.at(index).view();
  }
  return Bytes(std::move(content));
}

void HistorySwarms::set_alive(const FilmId& main_film, bool is_alive) {
  if (is_alive) {
    live_torrents_.insert(main_film);
  } else {
    live_torrents_.erase(main_film);
  }
  for (auto& [key, source] : sources_) {
    source.bytes_per_second = this->is_alive(key.film) ? swarm_bytes_per_second : 0;
  }
}

ModelTorrent& HistorySwarms::get_source(const FilmId& film, std::optional<int> file_index,
                                        const std::vector<int>& appended_indexes) {
  const ModelTorrent source{{make_source_bytes(film, file_index, appended_indexes)},
                            {find_torrent(film).metainfo},
                            is_alive(film) ? swarm_bytes_per_second : 0};
  return sources_.try_emplace({film, make_source_id(film, file_index, appended_indexes)}, source).first->second;
}

}  // namespace playhead
