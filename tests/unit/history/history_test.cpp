// Seeded histories of commands and faults in two fleets. See docs/testing.md.

#include <ranges>

#include <gmock/gmock.h>

#include "history_oracle.hpp"
#include "indexing/film_importer.hpp"
#include "migration/catalogue_export.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr int step_count = 20;
constexpr Duration convergence_timeout = 10min;

class History : public HistoryFleets {
 public:
  /// Without `has_retirements`, a seed draws only the catalogue's own actions.
  explicit History(std::uint64_t seed, bool has_retirements = true)
      : HistoryFleets(seed), has_retirements_(has_retirements) {
    before_removal = std::bind_front(&HistoryOracle::check_removal, &oracle);
    after_read = std::bind_front(&HistoryOracle::check_bytes, &oracle);
    after_change = std::bind_front(&HistoryOracle::observe_entry, &oracle);
    fleet_indexes = pick(std::vector<std::vector<int>>{{0}, {0, 1}, {0, 0}, {0, 0, 1}, {0, 0, 0}, {0, 0, 0, 1}});
    for (int index = 0; index < 2; ++index) {
      fleets.at(index)->configured_id = draw(3) > 0 ? fmt::format("fleet-{}", index) : "";
      if (has_retirements && draw(2) == 0) {
        fleets.at(index)->etcd_endpoints = {fmt::format("http://127.0.0.{}:2379", index + 1)};
      }
    }
    if (draw(3) == 0) {
      // Each library holds one or two films of the three.
      store_options.quota_bytes = 8'000'000;
      store_options.library_fraction = pick(std::array{0.0005, 0.001});
    }
  }
  ~History() {
    while (!hosts.empty()) {
      kill_host(hosts.begin()->first);
    }
  }

  void run() {
    start_all_hosts();
    time.advance(1s);
    add_torrent();
    time.advance(5s);
    const std::vector<Action> actions = choose_actions();
    for (int step = 0; step < step_count && oracle.violations.empty(); ++step) {
      oracle.observe_states();
      (this->*pick(actions))();
      time.advance(pick(std::array<Duration, 8>{0s, 1ms, 5ms, 200ms, 1s, 2s, 5s, 15s}));
    }
    end_faults();
    check_convergence();
  }

  HistoryOracle oracle{*this};
  std::vector<std::string> trace;

 private:
  using Command = std::function<Task<>(Host&, FilmId)>;

  void record_action(const std::string& name, const std::string& detail = "") {
    ++oracle.counts[name];
    trace.push_back(fmt::format("{:.3f} {} {}", to_seconds(time.now() - start_time_), name, detail));
    log_info("history_action", {{"action", trace.back()}});
  }
  int pick_machine() { return static_cast<int>(draw(std::ssize(fleet_indexes))); }
  int pick_fleet() { return fleet_indexes.at(pick_machine()); }
  Host* pick_host() {
    const std::vector<Host*> started_hosts = list_hosts(pick_fleet());
    return started_hosts.empty() ? nullptr : pick(started_hosts);
  }

  // Commands run concurrently with later actions, and may fail.

  static Task<> ignore_failure(Command command, Host& host, FilmId film) {
    try {
      co_await command(host, film);
    } catch (const std::runtime_error& error) {
      log_info("history_command_failed", {{"reason", error.what()}});
    }
  }

  void run_command(const std::string& name, const FilmId& film, Command command) {
    if (Host* host = pick_host()) {
      record_action(name, fmt::format("{} at {} in fleet {}", film, host->rpc->get_local_host(), host->fleet_index));
      host->loop.spawn(ignore_failure(std::move(command), *host, film));
    }
  }

  static Task<> import_torrent(TorrentDescription torrent, Host& host, FilmId /*film*/) {
    FilmImporter importer(host.loop, host.catalogue, host.cluster.get_segments(), ProfileId("profile"));
    co_await importer.add_torrent(std::move(torrent));
  }

  /// The swarm lives for a few seconds, if at all.
  void add_torrent() {
    const HistoryTorrent& torrent = trace.empty() ? find_torrent(favourite_film_) : get_history_torrents().at(draw(2));
    if (trace.empty() || draw(4) > 0) {
      swarms.set_alive(torrent.main_film, true);
      swarm_timers_[torrent.main_film] =
          timer_loop_.schedule(time.now() + 4s, [this, film = torrent.main_film] { swarms.set_alive(film, false); });
    }
    const bool is_magnet = draw(3) == 0;
    run_command(is_magnet ? "add_magnet" : "add", torrent.main_film,
                std::bind_front(import_torrent, is_magnet ? TorrentDescription{.magnet = torrent.magnet}
                                                          : TorrentDescription{torrent.metainfo}));
  }

  Task<> withdraw_film(bool is_removal, RemovalOptions options, Host& host, FilmId film) {
    auto& withdrawal = oracle.begin_withdrawal(host.fleet_index, film, is_removal, options.should_purge);
    const ScopeExit on_exit([&] { oracle.end_withdrawal(withdrawal); });
    const std::shared_ptr<const FilmEntry> previous = host.catalogue.find_entry(film);
    if (is_removal) {
      co_await host.catalogue.remove_film(film, options);
      oracle.record_confirmed_removal(host, withdrawal, previous ? *previous : FilmEntry());
    } else {
      co_await host.catalogue.modify_film(film, [](FilmRecord& record) { return record.set_keep(false); }, {});
      if (options.should_purge) {
        co_await host.catalogue.purge_released_pins(film);
      }
    }
  }

  void remove_film() {
    const FilmId film = pick_film();
    const RemovalOptions options{draw(3) == 0, film == find_torrent(film).main_film && draw(3) == 0};
    run_command(options.should_purge ? "purge" : "remove", film,
                std::bind_front(&History::withdraw_film, this, true, options));
  }

  void release_film() {
    const RemovalOptions options{draw(3) == 0};
    run_command(options.should_purge ? "release_and_purge" : "release", pick_film(),
                std::bind_front(&History::withdraw_film, this, false, options));
  }

  void keep_film() {
    run_command("keep", pick_film(), [](Host& host, const FilmId& film) {
      return host.catalogue.modify_film(film, [](FilmRecord& record) { return record.set_keep(true); }, {});
    });
  }

  void rename_film() {
    run_command("rename", pick_film(), [title = std::to_string(draw(100))](Host& host, const FilmId& film) {
      return host.catalogue.modify_film(film, [title](FilmRecord& record) { return record.set_custom_title(title); },
                                        {});
    });
  }

  static Task<> undelete_at(Host& host, const FilmId& film) { return host.catalogue.undelete_film(film, std::nullopt); }

  void undelete_film() { run_command("undelete", pick_film(), undelete_at); }

  /// As the edge does, it uses the bytes only if the host's record has named one source throughout.
  Task<> read_stored(Host& host, FilmId film) {
    const std::shared_ptr<const FilmRecord> record = host.catalogue.find_film(film);
    if (record && record->source) {
      const Bytes bytes = co_await host.manager.read_stored(film, {0, INT32_MAX}, {});
      host.catalogue.require_source_tag(film, record->get_source_tag());
      if (!bytes.empty()) {
        oracle.check_bytes(film, *record->source, bytes);
      }
    }
  }

  void read_films() {
    for (const FilmId& film : get_history_films()) {
      run_command("read", film, std::bind_front(&History::read_stored, this));
    }
  }

  Task<> export_entries(Host& host, FilmId /*film*/) {
    const Json page = co_await export_catalogue_page(host.catalogue, {}, true);
    exports_.emplace_back(host.fleet_index, page.at("entries"));
  }

  void export_catalogue() { run_command("export", {}, std::bind_front(&History::export_entries, this)); }

  Task<> restore_entries(std::pair<int, Json> exported, Host& host, FilmId /*film*/) {
    for (const Json& entry : exported.second) {
      if (exported.first != host.fleet_index) {
        ++oracle.counts["foreign_restores"];
        oracle.record_transfer(host.fleet_index);
      }
      co_await restore_catalogue_entry(host.catalogue, entry);
    }
  }

  void restore_catalogue() {
    if (exports_.empty() || draw(3) == 0) {
      export_catalogue();
    } else {
      run_command("restore", {}, std::bind_front(&History::restore_entries, this, pick(exports_)));
    }
  }

  void kill_host(int machine) {
    // Its commands end in its destructor, and the oracle then reads the remaining hosts.
    std::ignore = hosts.extract(machine);
  }

  void stop_host() {
    const int machine = pick_machine();
    record_action("kill", std::to_string(machine));
    kill_host(machine);
  }

  void start_all_hosts() {
    for (int machine = 0; machine < std::ssize(fleet_indexes); ++machine) {
      if (!hosts.contains(machine)) {
        start_host(machine);
      }
    }
  }

  void restart_hosts() {
    record_action("start_all");
    start_all_hosts();
  }

  /// The host's disk stops within a command or within what follows from it.
  void crash_between_writes() {
    const int machine = pick_machine();
    if (!hosts.contains(machine)) {
      start_host(machine);
    }
    std::int64_t& remaining_count = hosts.at(machine).disk.remaining_operation_count;
    remaining_count = draw(12);
    record_action("crash", fmt::format("{} after {} operations", machine, remaining_count));
    (this->*pick(std::array{&History::add_torrent, &History::remove_film, &History::keep_film}))();
    time.advance_until([&remaining_count] { return remaining_count < 0; }, 3s);
    if (draw(2) == 0) {
      // Its disk fails for a moment before it dies.
      time.advance(1s);
      oracle.observe_states();
    }
    if (draw(3) == 0) {
      move_machine(machine);
    } else {
      kill_host(machine);
      start_host(machine);
    }
  }

  fs::path get_backup_directory(int machine) const { return get_data_directory(machine).concat("-backup"); }

  void back_up_disk(int machine) {
    record_action("back_up_disk", std::to_string(machine));
    fs::remove_all(get_backup_directory(machine));
    fs::copy(get_data_directory(machine), get_backup_directory(machine), fs::copy_options::recursive);
    backup_fleet_indexes_[machine] = fleet_indexes.at(machine);
    oracle.record_backup(machine);
  }

  void replace_disk() {
    const int machine = pick_machine();
    const bool is_backup = draw(3) > 0;
    if (is_backup && !backup_fleet_indexes_.contains(machine)) {
      back_up_disk(machine);
      return;
    }
    record_action(is_backup ? "old_disk" : "empty_disk", std::to_string(machine));
    kill_host(machine);
    fs::remove_all(get_data_directory(machine));
    if (is_backup) {
      fs::rename(get_backup_directory(machine), get_data_directory(machine));
      if (backup_fleet_indexes_.extract(machine).mapped() != fleet_indexes.at(machine)) {
        oracle.record_transfer(fleet_indexes.at(machine));
      }
    }
    oracle.record_disk_replacement(machine, is_backup);
    start_host(machine);
  }

  void delete_catalogue_files(int machine) {
    record_action("lose_catalogue_files", std::to_string(machine));
    kill_host(machine);
    oracle.record_catalogue_loss(machine);
    for (const char* name : {"catalogue", "torrents"}) {
      fs::remove_all(get_data_directory(machine) / name);
    }
  }

  /// Only the manifests of the library's copies are left, perhaps in etcd's place too.
  void lose_catalogue_files() {
    const int machine = pick_machine();
    delete_catalogue_files(machine);
    if (draw(2) == 0) {
      lose_etcd();
    }
    start_host(machine);
  }

  void move_disk() {
    const int machine = pick_machine();
    if (draw(4) == 0) {
      delete_catalogue_files(machine);
    }
    move_machine(machine);
  }

  /// The other fleet may need the space of a trash that its operator has not filled.
  void move_trash() {
    draw(2) == 0 ? remove_film() : release_film();
    time.advance(1s);
    move_disk();
    for (int count = 0; count < 2; ++count) {
      time.advance(2s);
      add_torrent();
    }
  }

  /// The disk may bring a surplus copy with pins that no other holder has, and that a full etcd does not carry.
  void move_copy() {
    for (int count = 0; count < 3; ++count) {
      add_torrent();
    }
    time.advance(5s);
    oracle.observe_states();
    const int machine = draw(2) == 0 ? pick_machine() : static_cast<int>(fleet_indexes.size()) - 1;
    move_machine(machine);
    time.advance(draw(30) * 1ms);
    record_action("fill_etcd", std::to_string(fleet_indexes.at(machine)));
    fleets.at(fleet_indexes.at(machine))->etcd.set_full(true);
    time.advance(5s);
    fleets.at(fleet_indexes.at(machine))->etcd.set_full(false);
  }

  void move_machine(int machine) {
    record_action("move_disk", fmt::format("{} to fleet {}", machine, 1 - fleet_indexes.at(machine)));
    kill_host(machine);
    fleet_indexes.at(machine) = 1 - fleet_indexes.at(machine);
    oracle.record_transfer(fleet_indexes.at(machine));
    oracle.record_move(machine, 1 - fleet_indexes.at(machine));
    start_host(machine);
  }

  void lose_etcd() {
    const int index = pick_fleet();
    FakeEtcd& etcd = fleets.at(index)->etcd;
    const std::int64_t kind = draw(4);
    if (kind > 0 && !snapshots_.at(index)) {
      record_action("save_snapshot", std::to_string(index));
      snapshots_.at(index) = etcd.save_snapshot();
      return;
    }
    record_action(std::array{"erase_etcd", "restore_snapshot", "restore_snapshot", "restore_bumped_snapshot"}.at(kind),
                  std::to_string(index));
    oracle.record_etcd_loss(index);
    kind == 0 ? etcd.erase_data() : snapshots_.at(index)();
    if (kind == 3) {
      etcd.bump_revision(1'000'000);
    }
  }

  /// Cuts a host off from its peers, from etcd or from both, or stops etcd.
  void partition_fleet() {
    const int machine = pick_machine();
    const std::int64_t kind = draw(4);
    record_action("partition", fmt::format("{} of kind {}", machine, kind));
    Fleet& fleet = *fleets.at(fleet_indexes.at(machine));
    for (int other = 0; other < std::ssize(fleet_indexes); ++other) {
      fleet.network.set_link_blocked(get_host_id(machine), get_host_id(other), kind < 2 && other != machine);
      fleet.network.set_link_blocked(get_host_id(other), get_host_id(machine), kind < 2 && other != machine);
    }
    if (hosts.contains(machine)) {
      fleet.etcd.set_cut_off(hosts.at(machine).loop, kind == 1 || kind == 2);
    }
    if (kind == 3) {
      fleet.etcd.set_available(false);
    }
  }

  /// The film's holders are cut off together, and stay so beyond the retention period.
  void undelete_in_partition() {
    const FilmId film = favourite_film_;
    run_command("remove", film, std::bind_front(&History::withdraw_film, this, true, RemovalOptions()));
    time.advance(2s);
    record_action("isolate_holders", film.value);
    const auto is_holder = [&film](Host& host) { return !host.storage.get_source_store().get_copies(film).empty(); };
    for (auto& [machine, host] : hosts) {
      host.fleet.etcd.set_cut_off(host.loop, is_holder(host));
      for (auto& [other_machine, other] : hosts) {
        host.fleet.network.set_link_blocked(get_host_id(machine), get_host_id(other_machine),
                                            is_holder(host) != is_holder(other));
      }
    }
    time.advance(15s);
    for (Host& host : std::views::values(hosts)) {
      if (host.is_started && !is_holder(host)) {
        host.loop.spawn(ignore_failure(undelete_at, host, film));
      }
    }
    time.advance(history_trash_retention);
  }

  static Task<> save_poster(std::string image, Host& host, FilmId film) {
    co_await host.manager.get_posters().save_poster(film, Bytes(image));
    const auto set_digest = [&image](FilmRecord& record) {
      record.poster_digest = compute_poster_digest(image);
      return true;
    };
    co_await host.catalogue.modify_film(film, set_digest, {});
  }

  void replace_poster() { run_command("poster", pick_film(), std::bind_front(save_poster, std::to_string(draw(100)))); }

  static Task<> wait_for_handover(Host& host) {
    co_await host.handover.begin_retirement();
    while (std::ranges::max(std::views::values(co_await host.handover.count_uncopied_data())) > 0) {
      co_await host.loop.sleep_for(1s);
    }
  }

  /// Each host loses its disk as soon as its retirement has ended. All of them start again afterwards.
  void retire_hosts() {
    replace_poster();
    time.advance(draw(2) * 1s);
    std::map<int, Future<>> retirements;
    for (auto& [machine, host] : hosts) {
      if (host.is_started && draw(2) == 0) {
        record_action("retire", std::to_string(machine));
        retirements.emplace(machine, start_task(host.loop, wait_for_handover(host)));
      }
    }
    const auto is_ready = [](const auto& entry) { return entry.second.is_ready(); };
    std::vector<int> machines;
    while (!retirements.empty() &&
           time.advance_until([&] { return std::ranges::any_of(retirements, is_ready); }, 30s)) {
      const auto entry = retirements.extract(std::ranges::find_if(retirements, is_ready));
      try {
        entry.mapped().get_result();
      } catch (const std::runtime_error&) {
        continue;
      }
      record_action("retired", std::to_string(machines.emplace_back(entry.key())));
      oracle.check_retirement(entry.key());
      kill_host(entry.key());
      fs::remove_all(get_data_directory(entry.key()));
      oracle.record_disk_replacement(entry.key(), false);
    }
    std::ranges::copy(std::views::keys(retirements), std::back_inserter(machines));
    retirements.clear();
    for (const int machine : machines) {
      kill_host(machine);
      start_host(machine);
    }
  }

  void heal_partitions() {
    record_action("heal");
    for (const std::unique_ptr<Fleet>& fleet : fleets) {
      fleet->etcd.set_available(true);
      for (int machine = 0; machine < std::ssize(fleet_indexes); ++machine) {
        for (int other = 0; other < std::ssize(fleet_indexes); ++other) {
          fleet->network.set_link_blocked(get_host_id(machine), get_host_id(other), false);
        }
      }
    }
    for (Host& host : std::views::values(hosts)) {
      host.fleet.etcd.set_cut_off(host.loop, false);
    }
  }

  void shift_clock() {
    system.clock_error = pick(std::array<Duration, 3>{-1000h, -1min, 1000h});
    record_action("shift_clock", std::to_string(to_seconds(system.clock_error)));
  }

  void end_faults() {
    heal_partitions();
    start_all_hosts();
    time.advance(5s);
  }

  /// The final state must hold twice, a retention period apart, so that a wrongly trashed copy expires.
  void check_convergence() {
    const auto describe_divergence = [this] { return oracle.describe_divergence(0) + oracle.describe_divergence(1); };
    const TimePoint deadline = time.now() + convergence_timeout;
    for (int count = 0; count < 2 && oracle.violations.empty(); ++count) {
      time.advance(count * history_trash_retention);
      std::string divergence;
      while (!(divergence = describe_divergence()).empty() && time.now() < deadline) {
        time.advance(5s);
      }
      if (!divergence.empty()) {
        oracle.violations.push_back(divergence);
      }
    }
  }

  using Action = void (History::*)();

  /// Each history omits about half of the actions and favours a few, so that rare sequences of those become likely.
  std::vector<Action> choose_actions() {
    std::vector<Action> actions{&History::add_torrent, &History::remove_film, &History::restart_hosts};
    for (const Action action :
         {&History::add_torrent, &History::remove_film, &History::release_film, &History::keep_film,
          &History::rename_film, &History::undelete_film, &History::read_films, &History::restore_catalogue,
          &History::stop_host, &History::crash_between_writes, &History::replace_disk, &History::lose_catalogue_files,
          &History::move_disk, &History::move_trash, &History::move_copy, &History::lose_etcd,
          &History::partition_fleet, &History::heal_partitions, &History::shift_clock}) {
      actions.insert(actions.end(), pick(std::array{0, 0, 0, 1, 1, 3}), action);
    }
    if (has_retirements_) {
      for (const Action action : {&History::retire_hosts, &History::replace_poster, &History::undelete_in_partition}) {
        actions.insert(actions.end(), pick(std::array{0, 0, 1, 3}), action);
      }
    }
    return actions;
  }

  /// Most commands of a history concern one film.
  FilmId pick_film() { return draw(3) > 0 ? favourite_film_ : pick(get_history_films()); }

  bool has_retirements_;
  FilmId favourite_film_ = pick(get_history_films());
  TimePoint start_time_ = time.now();
  EventLoop& timer_loop_ = time.add_loop();
  std::map<FilmId, Subscription> swarm_timers_;
  std::vector<std::pair<int, Json>> exports_;
  std::array<std::function<void()>, 2> snapshots_;
  std::map<int, int> backup_fleet_indexes_;
};

std::int64_t read_setting(const char* name, std::int64_t default_value) {
  const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::stoll(value) : default_value;
}

/// In each of these histories, a host has another fleet's purge before it has read or applied its own fleet's id.
TEST(MovedDiskHistoryTest, AnotherFleetsPurgeDestroysNoCopy) {
  set_log_level("off");
  for (const std::int64_t seed : {424'666, 429'209}) {
    History history(seed, false);
    history.run();
    EXPECT_THAT(history.oracle.violations, testing::IsEmpty()) << "seed " << seed;
  }
}

constexpr int shard_count = 4;

/// The parameter selects every fourth seed.
using HistoryTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Seeds, HistoryTest, testing::Range(0, shard_count));

TEST_P(HistoryTest, OnlyAnOperatorDestroysAKeptFilmAndTheFleetConverges) {
  const std::int64_t first_seed = read_setting("HISTORY_FIRST_SEED", 0);
  const std::int64_t history_count = read_setting("HISTORY_COUNT", 400);
  set_log_level(history_count == 1 ? "debug" : "off");
  std::map<std::string, std::int64_t> counts;
  for (std::int64_t seed = first_seed + GetParam(); seed < first_seed + history_count; seed += shard_count) {
    History history(seed);
    history.run();
    EXPECT_THAT(history.oracle.violations, testing::IsEmpty())
        << fmt::format("seed {}:\n{}", seed, fmt::join(history.trace, "\n"));
    ++counts["histories"];
    for (const auto& [name, count] : history.oracle.counts) {
      counts[name] += count;
    }
  }
  fmt::print("{}\n", dump_json(counts));
  for (const auto* name : {"kept_reports", "compared_reads", "final_reads", "unlinks_expired", "unlinks_purged",
                           "manifest_replacements", "retired_copies", "retired_torrents", "retired_posters"}) {
    EXPECT_GE(counts[name], counts["histories"] / 50) << name;
  }
}

}  // namespace
}  // namespace playhead
