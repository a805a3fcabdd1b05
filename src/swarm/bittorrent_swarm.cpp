#include "swarm/bittorrent_swarm.hpp"

#include "core/log.hpp"
#include "swarm/block_download.hpp"
#include "swarm/concatenated_source.hpp"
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
    for (OpenSource& entry : get_entries(film)) {
      if (entry.role == Role::film && entry.file_index != torrent.file_index) {
        entry.role = Role::replaced_film;
      }
    }
    update_torrent(film, torrent);
    const std::shared_ptr<FilmSource> file = open_source(film, torrent, Role::film);
    const auto get_entry = [&]() -> auto& {
      return *std::ranges::find(get_entries(film), Role::film, &OpenSource::role);
    };
    std::shared_ptr<FilmSource> whole = get_entry().whole_source.lock();
    if (!whole || get_entry().appended_file_indexes != torrent.appended_file_indexes) {
      std::vector parts{file};
      for (const int file_index : torrent.appended_file_indexes) {
        parts.push_back(open_file(film, torrent, file_index));
      }
      whole = parts.size() == 1 ? file : concatenate_sources(loop_, std::move(parts));
      get_entry().whole_source = whole;
      get_entry().appended_file_indexes = torrent.appended_file_indexes;
    }
    return whole;
  }

  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                        int file_index) override {
    return open_source(film, {torrent.metainfo, torrent.magnet, file_index}, Role::other_file);
  }

  void update_torrent(const FilmId& film, const TorrentDescription& torrent) override {
    if (!get_entries(film).empty()) {
      loop_.spawn(add_peer_sources(torrent));
    }
  }

  void set_fleet_addresses(std::vector<std::string> addresses) override {
    fleet_addresses_.set_addresses(std::move(addresses));
  }

  std::shared_ptr<FilmSource> find_source(const FilmId& film) override {
    const auto entries = get_entries(film);
    const auto found = std::ranges::find(entries, Role::film, &OpenSource::role);
    return found == entries.end() ? nullptr : found->whole_source.lock();
  }

  void remove_film(const FilmId& film) override {
    for (const OpenSource& entry : get_entries(film)) {
      entry.source.lock()->on_failure(Error(ErrorCode::not_found, fmt::format("film {} was removed", film)));
    }
    sources_.erase(film);
    loop_.spawn(store_.get_film(film).remove_all());
  }

 private:
  enum class Role { film, replaced_film, other_file };

  struct OpenSource {
    Role role;
    std::optional<int> file_index;
    std::weak_ptr<TorrentSource> source;
    /// For Role::film, `source` followed by these files.
    std::weak_ptr<FilmSource> whole_source;
    std::vector<int> appended_file_indexes;
  };

  struct OpenTorrent {
    ThreadBound<Download> download;
    int file_count = 0;
  };

  /// Returns the sources of `film` that are in use.
  std::span<OpenSource> get_entries(const FilmId& film) {
    const auto found = sources_.find(film);
    if (found == sources_.end()) {
      return {};
    }
    std::erase_if(found->second, [](const OpenSource& entry) { return entry.source.expired(); });
    return found->second;
  }

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent, Role role) {
    for (const OpenSource& entry : get_entries(film)) {
      if (entry.role == role && entry.file_index == torrent.file_index) {
        return entry.source.lock();
      }
    }
    std::erase_if(sources_, [this](const auto& entry) { return get_entries(entry.first).empty(); });
    auto source = std::make_shared<TorrentSource>(loop_, film, role == Role::film, store_.get_film(film));
    sources_[film].push_back({role, torrent.file_index, source});
    loop_.spawn(join_swarm(source, film, torrent));
    return source;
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
  std::map<FilmId, std::vector<OpenSource>> sources_;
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
}

}  // namespace

std::unique_ptr<Swarm> make_swarm(EventLoop& loop, DiskQuota& quota, const std::filesystem::path& data_directory,
                                  SwarmOptions options, EventLoop::Failpoint failpoint) {
  check_options(options);
  return std::make_unique<BitTorrentSwarm>(loop, quota, data_directory, std::move(options), std::move(failpoint));
}

}  // namespace playhead
