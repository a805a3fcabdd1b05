#pragma once

#include <gmock/gmock.h>

#include "catalogue/entry_commands.hpp"
#include "model_swarm.hpp"
#include "source/fleet_source_manager.hpp"
#include "support/temporary_directory.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {

/// A catalogue whose changes every host sees at once.
class SharedCatalogue final : public Catalogue {
 public:
  explicit SharedCatalogue(const std::map<FilmId, ModelTorrent>& torrents) : torrents_(torrents) {}

  void put_film(const FilmRecord& record);
  void erase_film(const FilmId& film, PinStatus status = PinStatus::withdrawn);
  /// Applies a command to the film's entry.
  void change_entry(const FilmId& film, const std::function<void(FilmEntry&, const CommandId&)>& apply);

  const Films& get_films() const override { return films_; }
  std::shared_ptr<const FilmRecord> find_film(const FilmId& film) const override {
    return std::static_pointer_cast<const FilmRecord>(find_summary(film));
  }
  Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) override;
  Task<> refresh_entry(FilmId /*film*/) override { co_return require_availability(); }
  std::shared_ptr<const FilmEntry> find_entry(const FilmId& film) const override {
    return entries_.contains(film) ? entries_.at(film) : nullptr;
  }
  Task<TorrentDescription> load_torrent(FilmId film) override { co_return torrents_.at(film).description; }
  Task<> modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                     std::optional<TorrentDescription> torrent) override;
  Subscription subscribe(std::function<void(const FilmId&)> on_change) override {
    return callbacks_.subscribe(std::move(on_change));
  }

  const FilmsByTitle& get_films_by_title() const override { throw std::logic_error("unexpected call"); }
  Task<> add_film(FilmRecord /*record*/, TorrentDescription /*torrent*/) override {
    throw std::logic_error("unexpected call");
  }
  Task<> remove_film(FilmId /*film*/, RemovalOptions /*options*/) override {
    throw std::logic_error("unexpected call");
  }
  Task<> purge_released_pins(FilmId /*film*/) override { throw std::logic_error("unexpected call"); }
  Task<> undelete_film(FilmId /*film*/, std::optional<TorrentDescription> /*torrent*/) override {
    throw std::logic_error("unexpected call");
  }
  std::vector<FilmId> list_removed_films() const override;
  void merge_entry(const FilmId& /*film*/, const FilmEntry& /*entry*/) override {}
  Task<bool> restore_film(FilmId /*film*/, const FilmEntry& /*entry*/,
                          std::optional<TorrentDescription> /*torrent*/) override {
    throw std::logic_error("unexpected call");
  }

  /// While it is set, the calls that would read etcd throw ErrorCode::catalogue_unavailable.
  bool is_unavailable = false;
  /// fetch_film() then succeeds nevertheless.
  bool has_stale_peer = false;

 private:
  void require_availability() const;

  const std::map<FilmId, ModelTorrent>& torrents_;
  Films films_;
  std::map<FilmId, std::shared_ptr<const FilmEntry>> entries_;
  Timestamp last_timestamp_ = 0;
  CallbackList<const FilmId&> callbacks_;
};

/// A disk whose reads and writes a test can make fail.
struct FaultyDisk : UnsyncedDisk {
  void write_file(const std::filesystem::path& path, Parts parts) override {
    if (is_failing) {
      throw std::system_error(std::make_error_code(std::errc::io_error), path.string());
    }
    write_count += path.stem().extension() == ".seg" ? 1 : 0;
    UnsyncedDisk::write_file(path, parts);
  }

  Bytes read_file(const std::filesystem::path& path) override {
    if (is_unreadable) {
      throw std::system_error(std::make_error_code(std::errc::io_error), path.string());
    }
    read_count += path.extension() == ".seg" ? 1 : 0;
    return UnsyncedDisk::read_file(path);
  }

  bool is_unreadable = false;
  bool is_failing = false;
  /// The numbers of written and of read chunks and segments.
  std::int64_t write_count = 0;
  std::int64_t read_count = 0;
};

/// Real FleetSourceManagers with real stores, in virtual time. Hosts are named by number, and a host's data directory
/// outlives its processes.
class LibraryFleet {
 public:
  struct Host {
    Host(LibraryFleet& fleet, int number);
    ~Host() {
      loop.shut_down();
      time.set_paused(loop, true);
    }
    /// Makes other hosts' reads of chunks time out until the host restarts.
    void fail_reads() const;

    VirtualTime& time;
    EventLoop& loop;
    std::unique_ptr<Rpc> rpc;
    HostDirectory hosts;
    FaultyDisk disk;
    /// `disk` counts only the writes of the store.
    UnsyncedDisk state_disk;
    /// The size of the file system, less what other programs use.
    std::int64_t file_system_bytes = std::numeric_limits<std::int64_t>::max() / 2;
    bool is_space_query_failing = false;
    EvictingQuota quota;
    SegmentStore store;
    SourceStore sources;
    LibrarySpace space{sources, quota, 0.7};
    ModelSwarm swarm;
    Subscription removal_subscription;
    FleetSourceManager manager;
  };

  explicit LibraryFleet(std::uint64_t seed = 1);

  static HostId get_host_id(int number) { return HostId(fmt::format("host-{}:8080", number)); }
  std::filesystem::path get_data_directory(int number) const { return directory_.get_path() / std::to_string(number); }
  Host& get_host(int number) { return hosts.at(number); }
  void start_host(int number);
  /// Starts the hosts below `count` that are not running.
  void start_hosts(int count);
  /// The other hosts learn of it after a lease of 9 s, which this waits for.
  void kill_host(int number);
  /// Restarts a host within its lease, and calls `change_disk` while it is down.
  void restart_host(int number, const std::function<void()>& change_disk = {});
  /// Makes a host drain, or retire, in the views of all hosts.
  void drain_host(int number, bool is_retiring);
  /// Returns the number of pinned copies and of those in the trash that a retiring host has yet to hand over.
  std::pair<std::int64_t, std::int64_t> count_uncopied(int number);
  void set_isolated(int number, bool is_isolated);

  /// Makes a torrent with a film's file of `size` bytes, and a subtitle file for each of `sidecar_sizes`.
  FilmId make_torrent(std::int64_t size, const std::vector<std::int64_t>& sidecar_sizes = {}, bool has_poster = false);
  /// Adds an indexed film.
  FilmId add_film(const FilmId& film);
  FilmId add_film(std::int64_t size, const std::vector<std::int64_t>& sidecar_sizes = {}) {
    return add_film(make_torrent(size, sidecar_sizes));
  }
  void remove_film(const FilmId& film, PinStatus status = PinStatus::withdrawn);
  void set_keep(const FilmId& film, bool should_keep);
  /// Saves `size` bytes of new segments on a host, as far as it has room.
  void save_segments(int number, std::int64_t size);

  /// Returns the running hosts in the film's rendezvous order, which begins with its owner.
  std::vector<int> rank_hosts(const FilmId& film) const;
  std::optional<SourceStatus> fetch_status(const FilmId& film);
  SourceState get_state(const FilmId& film) { return fetch_status(film).value().state; }
  bool wait_for_state(const FilmId& film, SourceState state, Duration timeout = 60s);
  /// Returns whether a host reads every file of the film, each within `timeout`. Wrong bytes fail the test.
  bool read_film(int number, const FilmId& film, Duration timeout = 10s);

  static CopyKey get_copy_key(const FilmId& film) { return {film, make_source_id(film, std::nullopt, {})}; }
  std::vector<SegmentKey> list_chunk_keys(const FilmId& film) const;
  std::filesystem::path get_chunk_path(int number, const SegmentKey& key) const;
  Bytes get_chunk(const SegmentKey& key) const;
  /// Returns the running hosts that have an intact file of the chunk.
  std::vector<int> find_copies(const SegmentKey& key) const;
  /// Returns the lowest and the highest number of intact copies among the film's chunks.
  std::pair<std::size_t, std::size_t> count_copies(const FilmId& film) const;
  void damage_chunk(int number, const SegmentKey& key) const;

 private:
  Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId film);

  TemporaryDirectory directory_;
  std::uint64_t seed_;
  std::int64_t last_incarnation_ = 0;
  std::int64_t last_segment_index_ = 0;

 public:
  VirtualTime time;
  VirtualNetwork network;
  std::map<FilmId, ModelTorrent> torrents;
  SharedCatalogue catalogue{torrents};
  std::set<FilmId> removed_films;
  bool is_fleet_known = true;
  /// These apply to the hosts that start later. With a `site_count` of 0 they have no labels.
  int site_count = 0;
  SourceOptions options;
  Duration trash_retention = std::chrono::days(7);
  std::int64_t quota_bytes = 0;
  std::int64_t repair_bytes_per_second = 20'000'000;
  std::map<int, Host> hosts;
};

}  // namespace playhead
