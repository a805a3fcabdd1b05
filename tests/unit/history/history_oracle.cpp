#include "history_oracle.hpp"

#include <ranges>

#include "store/source_files.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

/// For this long after a disk has left, an owner may still count it.
constexpr Duration view_lifetime = history_check_interval + 8s;
/// The same for the verification that precedes the deletion of a surplus copy.
constexpr Duration verification_lifetime = 10s;

HistoryOracle::Tokens list_pin_tokens(const Json& entry) {
  HistoryOracle::Tokens tokens;
  for (const Json& addition : entry.at("additions")) {
    for (const auto& pin : addition.at("pins").items()) {
      tokens.insert(pin.key());
    }
  }
  return tokens;
}

SourceChoice find_source(const CopyKey& copy) {
  for (const SourceChoice& source : find_torrent(copy.film).sources.at(copy.film)) {
    if (make_source_id(copy.film, source.file_index, source.appended_file_indexes) == copy.source) {
      return source;
    }
  }
  throw std::logic_error(fmt::format("film {} has no source {}", copy.film, copy.source));
}

std::vector<SourceFile> list_files(const CopyKey& copy) {
  static std::map<CopyKey, std::vector<SourceFile>> files;
  if (!files.contains(copy)) {
    const SourceChoice source = find_source(copy);
    files[copy] = list_film_files(
        copy.film, {find_torrent(copy.film).metainfo, "", source.file_index, source.appended_file_indexes});
  }
  return files.at(copy);
}

/// Returns the pins that the manifest of `copy` has for its source, also those that no report has counted.
HistoryOracle::Tokens list_synced_tokens(const SourceFiles& files, const CopyKey& copy) {
  const std::optional<Bytes> manifest = files.read_document(copy, SourceFiles::Document::manifest);
  Json additions = Json::array();
  for (const Json& addition : manifest ? Json::parse(manifest->view()).at("entry").at("additions") : Json()) {
    if (dump_json(addition.at("indexes")).find(dump_json(find_source(copy).tag)) != std::string::npos) {
      additions.push_back(addition);
    }
  }
  return list_pin_tokens({{"additions", additions}});
}

/// Returns whether `entry` has withdrawn every request of `previous`.
bool has_removal(const FilmEntry& entry, const FilmEntry& previous) {
  for (const auto& [id, addition] : previous.additions) {
    for (const std::string& token : std::views::keys(addition.requests)) {
      if (!entry.additions.contains(id) || !entry.additions.at(id).requests.contains(token) ||
          entry.additions.at(id).requests.at(token).status <= PinStatus::suspended) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

void HistoryOracle::observe_entry(Host& host, const FilmId& film) {
  const std::shared_ptr<const FilmEntry> entry = host.catalogue.find_entry(film);
  if (!entry) {
    return;
  }
  for (const auto& [id, addition] : entry->additions) {
    for (const std::string& token : std::views::keys(addition.pins)) {
      origins_.try_emplace(token, host.fleet_index, PinId(fmt::format("{}/{}", id, token)), fleets_.time.now());
      for (Withdrawal* withdrawal : running_withdrawals_) {
        if (withdrawal->fleet_index == host.fleet_index && withdrawal->film == film) {
          withdrawal->tokens.insert(token);
        }
      }
    }
  }
}

HistoryOracle::Withdrawal& HistoryOracle::begin_withdrawal(int fleet_index, const FilmId& film, bool is_removal,
                                                           bool is_purge) {
  Withdrawal& withdrawal = withdrawals_.emplace_back(fleet_index, film, is_removal, is_purge, fleets_.time.now());
  running_withdrawals_.insert(&withdrawal);
  for (Host& host : std::views::values(fleets_.hosts)) {
    observe_entry(host, film);
  }
  return withdrawal;
}

void HistoryOracle::record_confirmed_removal(Host& host, const Withdrawal& withdrawal, const FilmEntry& previous) {
  const auto machine = std::ranges::find(fleets_.hosts, &host, [](auto& entry) { return &entry.second; });
  // etcd may have stored the removal, and lost it while its reply was in transit.
  const std::string stored = host.fleet.etcd.get_value(catalogue_topic.get_key(withdrawal.film.value));
  const bool is_etcd_lost = withdrawal.is_etcd_lost && (stored.empty() || !has_removal(Json::parse(stored), previous));
  ConfirmedRemoval removal{machine->first, host.fleet_index, withdrawal.film, previous, false, is_etcd_lost};
  removal.is_disk_lost = host.disk.remaining_operation_count < 0 && !transfer_removal(removal);
  confirmed_removals_.push_back(std::move(removal));
}

void HistoryOracle::record_transfer(int fleet_index) { transfer_times_.at(fleet_index) = fleets_.time.now(); }

void HistoryOracle::record_etcd_loss(int fleet_index) {
  etcd_loss_times_.at(fleet_index) = fleets_.time.now();
  for (Withdrawal* withdrawal : running_withdrawals_) {
    withdrawal->is_etcd_lost = withdrawal->is_etcd_lost || withdrawal->fleet_index == fleet_index;
  }
  for (ConfirmedRemoval& removal : confirmed_removals_) {
    removal.is_etcd_lost = removal.is_etcd_lost || removal.fleet_index == fleet_index;
  }
}

void HistoryOracle::record_catalogue_loss(int machine) {
  for (ConfirmedRemoval& removal : confirmed_removals_) {
    if (removal.machine == machine && !removal.is_disk_lost) {
      removal.is_disk_lost = !transfer_removal(removal);
    }
  }
}

bool HistoryOracle::transfer_removal(ConfirmedRemoval& removal) const {
  const std::string name = ShardedMap::get_shard_name(film_map_name, ShardedMap::get_shard_index(removal.film.value));
  for (int other = 0; other < std::ssize(fleets_.fleet_indexes); ++other) {
    const std::optional<Bytes> content =
        StateFiles(get_system_disk(), fleets_.get_data_directory(other)).read_file(name);
    const ShardedMap::Shard shard = content ? ShardedMap::decode_shard(content->view()) : ShardedMap::Shard();
    if (other != removal.machine && fleets_.fleet_indexes[other] == removal.fleet_index &&
        shard.contains(removal.film.value) &&
        has_removal(Json::parse(shard.at(removal.film.value).value.get()), removal.previous)) {
      removal.machine = other;
      return true;
    }
  }
  return false;
}

void HistoryOracle::record_disk_replacement(int machine, bool is_backup) {
  debts_[machine] = is_backup ? backup_debts_[machine] : std::map<CopyKey, Debts>();
  record_move(machine, fleets_.fleet_indexes.at(machine));
}

void HistoryOracle::record_move(int machine, int previous_fleet_index) {
  record_catalogue_loss(machine);
  disk_change_time_ = departure_times_.at(previous_fleet_index) = fleets_.time.now();
  for (Debts& debts : std::views::values(debts_[machine])) {
    for (Debt& debt : std::views::values(debts)) {
      debt.is_native = !debt.authorities.insert(fleets_.fleet_indexes.at(machine)).second && debt.is_native;
    }
  }
}

bool HistoryOracle::has_copy(int machine, const CopyKey& copy, const Tokens& tokens) const {
  const SourceFiles files(fleets_.get_data_directory(machine));
  const std::optional<Bytes> manifest = files.read_document(copy, SourceFiles::Document::manifest);
  const auto has_file = [&](const SourceFile& file) {
    return files.get_chunk_files().read_segment({file.make_track(copy), SegmentIndex(0)}).has_value();
  };
  return manifest && std::ranges::all_of(list_files(copy), has_file) &&
         std::ranges::includes(list_pin_tokens(Json::parse(manifest->view()).at("entry")), tokens);
}

void HistoryOracle::observe_states() {
  for (Host& host : std::views::values(fleets_.hosts)) {
    if (!host.is_started || fleets_.time.now() < disk_change_time_ + view_lifetime) {
      continue;
    }
    for (const auto& [film, record] : Catalogue::Films(host.catalogue.get_films())) {
      if (record->source && find_film_owner(host.cluster.get_membership(), *record) == host.rpc->get_local_host()) {
        observe_state(host, film);
      }
    }
  }
}

void HistoryOracle::observe_state(Host& owner, const FilmId& film) {
  const std::shared_ptr<const FilmEntry> entry = owner.catalogue.find_entry(film);
  const std::shared_ptr<const FilmRecord> record = owner.catalogue.find_film(film);
  const auto statuses = fleets_.time.run_task(owner.loop, owner.manager.get_library().fetch_statuses({film}));
  if (!record || !record->source || owner.catalogue.find_film(film) != record || !statuses.contains(film) ||
      statuses.at(film).state != SourceState::kept) {
    return;
  }
  observe_entry(owner, film);
  const std::set<PinId> pins = list_live_pins(*entry);
  Tokens tokens;
  for (const PinId& pin : pins) {
    tokens.insert(pin.value.substr(pin.value.find('/') + 1));
  }
  const CopyKey copy{film, make_source_id(film, record->source->file_index, record->source->appended_file_indexes)};
  std::int64_t copy_count = 0;
  for (int machine = 0; machine < std::ssize(fleets_.fleet_indexes); ++machine) {
    if (fleets_.fleet_indexes[machine] != owner.fleet_index || !has_copy(machine, copy, tokens)) {
      continue;
    }
    ++copy_count;
    for (const std::string& token : tokens) {
      const Origin& origin = origins_.at(token);
      const bool is_native = pins.contains(origin.pin) && origin.fleet_index == owner.fleet_index;
      const bool is_own =
          is_native || (origin.fleet_index == owner.fleet_index && transfer_times_.at(owner.fleet_index) < origin.time);
      debts_[machine][copy].try_emplace(token, is_own ? std::set{owner.fleet_index} : std::set{0, 1}, is_native);
    }
  }
  ++counts["kept_reports"];
  const bool may_be_in_trash =
      std::ranges::all_of(tokens, [&](const std::string& token) { return may_be_withdrawn(film, token, {{0, 1}}); });
  // An owner that is cut off may not know that a surplus copy or a removed film is gone.
  if (copy_count < std::min<std::int64_t>(statuses.at(film).copy_count, 2) && !may_be_in_trash) {
    violations.push_back(fmt::format("film {} is reported with {} copies, but {} disks have it with its pins", film,
                                     statuses.at(film).copy_count, copy_count));
  }
}

bool HistoryOracle::may_be_withdrawn(const FilmId& film, const std::string& token, const Debt& debt) const {
  return std::ranges::any_of(withdrawals_, [&](const Withdrawal& withdrawal) {
    return withdrawal.film == film && withdrawal.tokens.contains(token) &&
           debt.authorities.contains(withdrawal.fleet_index);
  });
}

std::string HistoryOracle::find_authority(int machine, const FilmId& film, const std::string& token,
                                          const Debt& debt) const {
  std::string reason;
  for (const Withdrawal& withdrawal : withdrawals_) {
    if (withdrawal.film != film || !withdrawal.tokens.contains(token) ||
        !debt.authorities.contains(withdrawal.fleet_index)) {
      continue;
    }
    const bool is_own_operator = withdrawal.fleet_index == fleets_.fleet_indexes.at(machine);
    if (fleets_.time.now() >= withdrawal.start_time + history_trash_retention) {
      return "expired";
    }
    if (is_own_operator && withdrawal.is_purge) {
      return "purged";
    }
    if (is_own_operator && fleets_.store_options.library_fraction < StoreOptions().library_fraction) {
      reason = "reclaimed";
    }
  }
  return reason;
}

std::int64_t HistoryOracle::transfer_debts(int machine, const CopyKey& copy) {
  const Debts& debts = debts_[machine][copy];
  const auto tokens = std::views::keys(debts);
  std::int64_t receiver_count = 0;
  for (int other = 0; other < std::ssize(fleets_.fleet_indexes); ++other) {
    if (other != machine && fleets_.fleet_indexes[other] == fleets_.fleet_indexes[machine] &&
        has_copy(other, copy, {tokens.begin(), tokens.end()})) {
      for (const auto& [token, debt] : debts) {
        debts_[other][copy].try_emplace(token, debt);
      }
      ++receiver_count;
    }
  }
  return receiver_count;
}

bool HistoryOracle::is_pinned_in_etcd(int machine, const CopyKey& copy) const {
  const Host& host = fleets_.hosts.at(machine);
  const std::string stored = host.fleet.etcd.get_value(catalogue_topic.get_key(copy.film.value));
  const FilmEntry entry = stored.empty() ? FilmEntry() : Json::parse(stored).get<FilmEntry>();
  const auto is_owed = [&](const PinId& pin) {
    const std::string token = pin.value.substr(pin.value.find('/') + 1);
    return origins_.contains(token) && origins_.at(token).pin == pin &&
           origins_.at(token).time > etcd_loss_times_.at(host.fleet_index) &&
           origins_.at(token).time < fleets_.time.now() - 1s && !may_be_withdrawn(copy.film, token, {{0, 1}});
  };
  const CopyPins pins = list_copy_pins(copy, entry);
  return pins.status == PinStatus::live && std::ranges::any_of(pins.pins, is_owed);
}

std::string HistoryOracle::find_copy_authority(int machine, const CopyKey& copy) {
  Debts& debts = debts_[machine][copy];
  for (const std::string& token : list_synced_tokens(SourceFiles(fleets_.get_data_directory(machine)), copy)) {
    debts.try_emplace(token, std::set{0, 1});
  }
  std::set<std::string> reasons;
  for (const auto& [token, debt] : debts) {
    reasons.insert(find_authority(machine, copy.film, token, debt));
  }
  return reasons.contains("") ? "" : *reasons.rbegin();
}

void HistoryOracle::check_retirement(int machine) {
  for (auto& [copy, debts] : debts_[machine]) {
    if (!debts.empty() && has_copy(machine, copy, {}) && find_copy_authority(machine, copy).empty()) {
      ++counts["retired_copies"];
      if (transfer_debts(machine, copy) == 0) {
        violations.push_back(fmt::format("machine {} has retired with the only copy of film {}", machine, copy.film));
      }
    }
  }
  const Host& host = fleets_.hosts.at(machine);
  std::vector<fs::path> paths;
  for (const auto& [film, record] : host.catalogue.get_films()) {
    paths.push_back(fs::path("posters") / fmt::format("{}+{}", film, record->poster_digest));
    for (const std::string& digest :
         host.catalogue.find_entry(film)->find_current_addition()->list_current_torrents()) {
      paths.push_back(fs::path("torrents") / digest);
    }
  }
  for (const fs::path& path : paths) {
    const auto has_file = [&](auto& entry) {
      return entry.second.fleet_index == host.fleet_index &&
             !entry.second.cluster.get_membership().get_local_host().is_draining &&
             fs::exists(fleets_.get_data_directory(entry.first) / path);
    };
    if (fs::exists(fleets_.get_data_directory(machine) / path)) {
      ++counts["retired_" + path.begin()->string()];
      if (std::ranges::none_of(fleets_.hosts, has_file)) {
        violations.push_back(fmt::format("machine {} has retired with the only {}", machine, path.string()));
      }
    }
  }
}

void HistoryOracle::check_manifest_replacement(const fs::path& path) {
  const std::string checksum_name = fmt::format("{}/manifest", path.parent_path().parent_path().filename().string());
  const auto read_tokens = [&checksum_name](const fs::path& file) {
    return list_pin_tokens(Json::parse(read_checksummed_file(file, checksum_name).value().bytes.view()).at("entry"));
  };
  const fs::path replacement = fs::path(path).concat(temporary_file_extension);
  if (fs::exists(path) && fs::exists(replacement)) {
    ++counts["manifest_replacements"];
    if (!std::ranges::includes(read_tokens(replacement), read_tokens(path))) {
      violations.push_back(fmt::format("{} loses a pin", path.string()));
    }
  }
}

void HistoryOracle::check_removal(int machine, const fs::path& path) {
  if (path.extension() == temporary_file_extension) {
    return;
  }
  if (path.filename() == "manifest") {
    check_manifest_replacement(path);
  }
  const SourceFiles files(fleets_.get_data_directory(machine));
  for (auto& [copy, debts] : debts_[machine]) {
    const auto is_destroyed = [&, &key = copy](const SourceFile& file) {
      const fs::path chunk = files.get_chunk_files().get_path({file.make_track(key), SegmentIndex(0)});
      return chunk.native().starts_with(path.native()) && fs::exists(chunk);
    };
    if (debts.empty() || std::ranges::none_of(list_files(copy), is_destroyed)) {
      continue;
    }
    const std::string reason = find_copy_authority(machine, copy);
    if (reason == "purged" || (!reason.empty() && !is_pinned_in_etcd(machine, copy))) {
      ++counts["unlinks_" + reason];
    } else if (transfer_debts(machine, copy) >= 2 ||
               fleets_.time.now() < departure_times_.at(fleets_.fleet_indexes[machine]) + verification_lifetime) {
      ++counts["unlinks_moved"];
    } else {
      violations.push_back(fmt::format("machine {} deletes {} although it owes a pin", machine, path.string()));
    }
    debts.clear();
  }
}

void HistoryOracle::check_bytes(const FilmId& film, const SourceChoice& source, const Bytes& bytes) {
  ++counts["compared_reads"];
  if (bytes != make_source_bytes(film, source.file_index, source.appended_file_indexes)) {
    violations.push_back(fmt::format("a read of film {} with the source {} returns other bytes", film, source.tag));
  }
}

std::string HistoryOracle::describe_divergence(int fleet_index) {
  std::string description;
  for (const FilmId& film : get_history_films()) {
    description += describe_film_divergence(fleet_index, film);
  }
  for (const auto& [machine, copies] : std::map(debts_)) {
    for (const auto& [copy, debts] : copies) {
      if (fleets_.fleet_indexes.at(machine) == fleet_index && description.empty()) {
        description += describe_copy_divergence(machine, copy, debts);
      }
    }
  }
  return description;
}

std::string HistoryOracle::describe_film_divergence(int fleet_index, const FilmId& film) {
  const std::vector<Host*> hosts = fleets_.list_hosts(fleet_index);
  if (std::ssize(hosts) != std::ranges::count(fleets_.fleet_indexes, fleet_index)) {
    return "a host has not started. ";
  }
  const auto read_entry = [&film](const Host* host) {
    const std::shared_ptr<const FilmEntry> entry = host->catalogue.find_entry(film);
    return entry ? *entry : FilmEntry();
  };
  const FilmEntry entry = hosts.empty() ? FilmEntry() : read_entry(hosts.front());
  for (Host* host : hosts) {
    if (Json(read_entry(host)) != Json(entry)) {
      return fmt::format("the entries of film {} differ at {}: {}. ", film, host->rpc->get_local_host(),
                         dump_json(Json::diff(entry, read_entry(host))));
    }
    const auto is_removed = [](const Addition& addition) { return addition.get_status() > PinStatus::suspended; };
    if (!entry.additions.empty() && std::ranges::all_of(std::views::values(entry.additions), is_removed) &&
        !host->storage.get_source_store().get_copies(film).empty()) {
      return fmt::format("{} still has the removed film {}. ", host->rpc->get_local_host(), film);
    }
  }
  for (const ConfirmedRemoval& removal : confirmed_removals_) {
    if (removal.fleet_index != fleet_index || removal.film != film || removal.previous.fleet_id != entry.fleet_id ||
        has_removal(entry, removal.previous)) {
      continue;
    }
    if (!removal.is_disk_lost || !removal.is_etcd_lost) {
      return fmt::format("the removal of film {} is undone. ", film);
    }
    ++counts["excused_removal_checks"];
  }
  return "";
}

std::string HistoryOracle::describe_copy_divergence(int machine, const CopyKey& copy, const Debts& debts) {
  const auto is_owed = [&](const auto& debt) { return !may_be_withdrawn(copy.film, debt.first, debt.second); };
  if (std::ranges::none_of(debts, is_owed)) {
    return "";
  }
  Host& host = fleets_.hosts.at(machine);
  const std::shared_ptr<const FilmRecord> record = host.catalogue.find_film(copy.film);
  if (!record) {
    // A removal in this fleet hides what is imported, also if that arrives later.
    const bool is_hidden = std::ranges::any_of(withdrawals_, [&](const Withdrawal& withdrawal) {
      return withdrawal.film == copy.film && withdrawal.is_removal && withdrawal.fleet_index == host.fleet_index;
    });
    const bool is_native = std::ranges::any_of(debts, [&](const auto& debt) {
      return is_owed(debt) && debt.second.is_native && !host.fleet.configured_id.empty();
    });
    return is_hidden && !is_native ? "" : fmt::format("the kept film {} is not listed. ", copy.film);
  }
  if (record->source != find_source(copy) || record->keep == false) {
    return "";
  }
  const auto statuses = fleets_.time.run_task(host.loop, host.manager.get_library().fetch_statuses({copy.film}));
  const SourceStatus status = statuses.contains(copy.film) ? statuses.at(copy.film) : SourceStatus();
  const bool lacks_hosts = status.state == SourceState::degraded && status.reason.starts_with("fewer than");
  if (record->state != FilmState::ready || (status.state != SourceState::kept && !lacks_hosts)) {
    return fmt::format("film {} is {} at machine {}, and its owner {} reports {}. ", copy.film,
                       dump_json(record->state), machine, find_film_owner(host.cluster.get_membership(), *record),
                       dump_json(statuses));
  }
  const Bytes bytes = fleets_.time.run_task(host.loop, host.manager.read_stored(copy.film, {0, INT32_MAX}, {}));
  if (bytes.empty()) {
    return fmt::format("the kept film {} cannot be read. ", copy.film);
  }
  check_bytes(copy.film, find_source(copy), bytes);
  ++counts["final_reads"];
  return "";
}

}  // namespace playhead
