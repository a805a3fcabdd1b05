#include "swarm/libtorrent_swarm.hpp"

#include <set>

#include "swarm/block_download.hpp"
#include "swarm/libtorrent/metainfo.hpp"
#include "swarm/torrent_source.hpp"

namespace playhead {
namespace {

class LibtorrentSwarm final : public Swarm {
 public:
  LibtorrentSwarm(EventLoop& loop, DiskQuota& quota, const std::filesystem::path& data_directory, SwarmOptions options)
      : loop_(loop), options_(std::move(options)), store_(loop, quota, data_directory / "source") {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override {
    if (auto source = find_source(film)) {
      return source;
    }
    std::erase_if(sources_, [](const auto& entry) { return entry.second.expired(); });
    auto source = std::make_shared<TorrentSource>(loop_, film, store_.get_film(film));
    sources_[film] = source;
    loop_.spawn(join_swarm(source, film, torrent));
    return source;
  }

  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                        int file_index) override {
    auto source = std::make_shared<TorrentSource>(loop_, film, store_.get_film(film));
    loop_.spawn(join_swarm(source, film, {torrent.metainfo, torrent.magnet, file_index}));
    return source;
  }

  // New trackers are used from the next time that the host joins the swarm.
  void update_torrent(const FilmId& /*film*/, const TorrentDescription& /*torrent*/) override {}
  void set_fleet_addresses(std::vector<std::string> /*addresses*/) override {}

  std::shared_ptr<FilmSource> find_source(const FilmId& film) override {
    const auto found = sources_.find(film);
    return found == sources_.end() ? nullptr : found->second.lock();
  }

  void remove_film(const FilmId& film) override {
    if (const auto source = std::exchange(sources_[film], {}).lock()) {
      source->on_failure(Error(ErrorCode::not_found, fmt::format("film {} was removed", film)));
    }
    loop_.spawn(store_.get_film(film).remove_all());
  }

 private:
  struct SessionEntry {
    explicit SessionEntry(const SwarmOptions& options) : session(options) {}

    Session session;
    std::set<lt::sha1_hash> torrents;
  };

  Task<> join_swarm(std::shared_ptr<TorrentSource> source, FilmId film, TorrentDescription torrent) {
    try {
      FilmPieces& pieces = store_.get_film(film);
      co_await pieces.load();
      lt::add_torrent_params params = co_await run_blocking(loop_, [&torrent] { return parse_torrent(torrent); });
      if (options_.loopback_only) {
        confine_to_loopback(params);
      }
      if (!source->has_failed()) {
        start_download(*source, {torrent, std::move(params), pieces.get_pieces(), {loop_.get_io_context(), source}});
      }
    } catch (const std::exception& exception) {
      source->on_failure(Error::from_exception(exception));
    }
  }

  void start_download(TorrentSource& source, DownloadSetup setup) {
    const lt::info_hash_t hashes = setup.params.info_hashes;
    const lt::sha1_hash info_hash = hashes.has_v1() ? hashes.v1 : hashes.get_best();
    SessionEntry& entry = find_session_without(info_hash);
    entry.torrents.insert(info_hash);
    std::shared_ptr<Download> download = std::make_shared<BlockDownload>(entry.session, std::move(setup));
    const ThreadBound<Download> reference(entry.session.get_context(), download);
    lt::post(entry.session.get_context(), [download = std::move(download)] { download->start(); });
    source.attach_download(reference, Subscription([&entry, info_hash, reference] {
                             reference.post(&Download::stop);
                             entry.torrents.erase(info_hash);
                           }));
  }

  /// A session holds each torrent once, so a second session starts only for two open films of one torrent.
  SessionEntry& find_session_without(const lt::sha1_hash& info_hash) {
    const auto found =
        std::ranges::find_if(sessions_, [&](const SessionEntry& entry) { return !entry.torrents.contains(info_hash); });
    return found == sessions_.end() ? sessions_.emplace_back(options_) : *found;
  }

  EventLoop& loop_;
  SwarmOptions options_;
  PieceStore store_;
  std::list<SessionEntry> sessions_;
  std::map<FilmId, std::weak_ptr<TorrentSource>> sources_;
};

}  // namespace

std::unique_ptr<Swarm> make_swarm(EventLoop& loop, DiskQuota& quota, const std::filesystem::path& data_directory,
                                  SwarmOptions options) {
  return std::make_unique<LibtorrentSwarm>(loop, quota, data_directory, std::move(options));
}

}  // namespace playhead
