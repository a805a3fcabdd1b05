#include "swarm/bittorrent_swarm.hpp"

#include "core/log.hpp"
#include "swarm/block_download.hpp"
#include "swarm/fleet_addresses.hpp"
#include "swarm/libtorrent/torrent_parameters.hpp"
#include "swarm/session.hpp"
#include "swarm/torrent_source.hpp"

namespace playhead {
namespace {

class BitTorrentSwarm final : public Swarm {
 public:
  BitTorrentSwarm(EventLoop& loop, DiskQuota& quota, const std::filesystem::path& data_directory, SwarmOptions options,
                  EventLoop::Failpoint failpoint)
      : loop_(loop),
        options_(std::move(options)),
        failpoint_(std::move(failpoint)),
        store_(loop, quota, data_directory / "source"),
        fleet_addresses_(loop, std::bind_front(&BitTorrentSwarm::protect_endpoints, this)) {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override {
    std::erase_if(file_indexes_, [this](const auto& entry) { return !find_source(entry.first); });
    if (std::exchange(file_indexes_[film], torrent.file_index) != torrent.file_index) {
      sources_.erase({film, std::nullopt});
    }
    return open_source({film, std::nullopt}, torrent);
  }

  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                        int file_index) override {
    TorrentDescription file = torrent;
    file.file_index = file_index;
    return open_source({film, file_index}, file);
  }

  void update_torrent(const FilmId& film, const TorrentDescription& torrent) override {
    if (!list_sources(film).empty()) {
      loop_.spawn(add_peer_sources(torrent));
    }
  }

  void set_fleet_addresses(std::vector<std::string> addresses) override {
    fleet_addresses_.set_addresses(std::move(addresses));
  }

  std::shared_ptr<FilmSource> find_source(const FilmId& film) override {
    const auto found = sources_.find({film, std::nullopt});
    return found == sources_.end() ? nullptr : found->second.lock();
  }

  void remove_film(const FilmId& film) override {
    for (const auto& source : list_sources(film)) {
      source->on_failure(Error(ErrorCode::not_found, fmt::format("film {} was removed", film)));
    }
    std::erase_if(sources_, [&film](const auto& entry) { return entry.first.first == film; });
    loop_.spawn(store_.get_film(film).remove_all());
  }

 private:
  /// A film, and the index of a file that was opened with open_file().
  using SourceKey = std::pair<FilmId, std::optional<int>>;

  struct OpenTorrent {
    ThreadBound<Download> download;
    int file_count = 0;
  };

  std::shared_ptr<FilmSource> open_source(const SourceKey& key, const TorrentDescription& torrent) {
    std::erase_if(sources_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<TorrentSource> source = sources_[key].lock();
    if (!source) {
      sources_[key] = source =
          std::make_shared<TorrentSource>(loop_, key.first, !key.second, store_.get_film(key.first));
      loop_.spawn(join_swarm(source, key.first, torrent));
    }
    return source;
  }

  std::vector<std::shared_ptr<TorrentSource>> list_sources(const FilmId& film) const {
    std::vector<std::shared_ptr<TorrentSource>> sources;
    for (auto entry = sources_.lower_bound({film, std::nullopt}); entry != sources_.end() && entry->first.first == film;
         ++entry) {
      sources.push_back(entry->second.lock());
    }
    std::erase(sources, nullptr);
    return sources;
  }

  Task<lt::add_torrent_params> parse_in_background(const TorrentDescription& torrent) {
    return run_blocking(loop_, [&torrent] { return parse_torrent_with_peers(torrent); });
  }

  Task<> join_swarm(std::shared_ptr<TorrentSource> source, FilmId film, TorrentDescription torrent) {
    try {
      FilmPieces& pieces = store_.get_film(film);
      co_await pieces.load();
      lt::add_torrent_params params = co_await parse_in_background(torrent);
      if (!session_) {
        session_.emplace(options_, failpoint_);
      }
      co_await fleet_addresses_.resolve();
      if (!source->has_failed()) {
        add_file(*source, {torrent, std::move(params), pieces.get_pieces(), {loop_.get_io_context(), source}});
      }
    } catch (const std::exception& exception) {
      source->on_failure(Error::from_exception(exception));
    }
  }

  void add_file(TorrentSource& source, FileSetup setup) {
    const InfoHashes hashes = convert_info_hashes(setup.params.info_hashes);
    auto torrent = torrents_.find(hashes.get_primary());
    if (torrent == torrents_.end()) {
      std::shared_ptr<Download> download = std::make_shared<BlockDownload>(*session_, DownloadSetup{hashes});
      EventLoop& swarm_loop = session_->get_loop();
      torrent = torrents_.emplace(hashes.get_primary(), OpenTorrent{{swarm_loop.get_io_context(), download}}).first;
      swarm_loop.post([download = std::move(download)] { download->start(); });
    }
    const OpenFileId file = ++last_file_id_;
    ++torrent->second.file_count;
    torrent->second.download.post(&Download::add_file, file, std::move(setup));
    source.attach_download(torrent->second.download, file, Subscription([this, torrent, file] {
                             torrent->second.download.post(&Download::remove_file, file);
                             if (--torrent->second.file_count == 0) {
                               torrent->second.download.post(&Download::stop);
                               torrents_.erase(torrent);
                             }
                           }));
  }

  Task<> add_peer_sources(TorrentDescription description) {
    lt::add_torrent_params params = co_await parse_in_background(description);
    if (const auto torrent = torrents_.find(convert_info_hashes(params.info_hashes).get_primary());
        torrent != torrents_.end()) {
      torrent->second.download.post(&Download::add_peer_sources, std::move(params));
    }
  }

  void protect_endpoints(std::set<Endpoint> endpoints) {
    session_->get_loop().post([&filter = session_->get_network().get_filter(), endpoints = std::move(endpoints)] {
      filter.set_fleet_endpoints(endpoints);
    });
  }

  EventLoop& loop_;
  SwarmOptions options_;
  EventLoop::Failpoint failpoint_;
  PieceStore store_;
  std::optional<Session> session_;
  FleetAddresses fleet_addresses_;
  std::map<SourceKey, std::weak_ptr<TorrentSource>> sources_;
  /// The `file_index` with which open_source() has opened each film.
  std::map<FilmId, std::optional<int>> file_indexes_;
  /// By InfoHashes::get_primary().
  std::map<std::string, OpenTorrent> torrents_;
  OpenFileId last_file_id_;
};

/// The session starts only with the first film, which is too late to tell the operator.
void check_options(const SwarmOptions& options) {
  std::ranges::for_each(options.allowed_networks, &IpNetwork::parse);
  for (const std::string& node : options.dht_bootstrap_nodes) {
    try {
      parse_authority(node);
    } catch (const Error&) {
      throw Error(ErrorCode::bad_request, fmt::format(R"(swarm.dht_bootstrap_nodes: "{}" is no HOST:PORT)", node));
    }
  }
  if (options.scheduler != SwarmOptions().scheduler) {
    log_warning("setting_ignored", {{"message",
                                     "swarm.scheduler has no effect, and can be removed: the only scheduler "
                                     "also fetches from web seeds"}});
  }
}

}  // namespace

std::unique_ptr<Swarm> make_swarm(EventLoop& loop, DiskQuota& quota, const std::filesystem::path& data_directory,
                                  SwarmOptions options, EventLoop::Failpoint failpoint) {
  check_options(options);
  return std::make_unique<BitTorrentSwarm>(loop, quota, data_directory, std::move(options), std::move(failpoint));
}

}  // namespace playhead
