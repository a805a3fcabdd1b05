#include "migration/legacy_catalogue.hpp"

#include "core/exponential_backoff.hpp"
#include "migration/legacy_entry.hpp"

namespace playhead {
namespace {

constexpr std::size_t page_entry_count = 250;
constexpr Duration deletion_check_interval = 2s;
/// Every host may delete the keys, so the checks of a large fleet are spread out.
constexpr Duration deletion_check_interval_per_host = 20ms;

}  // namespace

LegacyCatalogue::LegacyCatalogue(FilmCatalogue& catalogue)
    : loop_(catalogue.get_context().loop),
      hosts_(catalogue.get_context().hosts),
      etcd_(catalogue.get_context().etcd),
      catalogue_(catalogue),
      follower_(loop_, catalogue.get_context().rpc, hosts_, film_topic,
                std::bind_front(&LegacyCatalogue::apply_batch, this)) {
  if (etcd_ != nullptr) {
    relay_.emplace(loop_, catalogue.get_context().rpc, *etcd_, film_topic);
    catalogue.set_previous_catalogue(*this);
  }
}

Task<bool> LegacyCatalogue::has_keys() {
  co_return !(co_await etcd_->read_range(film_topic.get_range(), 1)).entries.empty();
}

/// The disks of the hosts that have followed this etcd have its epoch too, so their entries need no import.
Task<std::string> LegacyCatalogue::fetch_fleet_id() {
  if (!co_await has_keys()) {
    co_return "";
  }
  co_return (co_await etcd_->read_key("epoch")).value;
}

Task<> LegacyCatalogue::follow_etcd() {
  const auto start_following = [this] {
    following_ = start_task(loop_, follower_.start({}));
    loop_.supervise("migration.delete_converted_keys", [this] { return delete_converted_keys(); });
  };
  for (ExponentialBackoff backoff(250ms, 2s);; co_await backoff.wait(loop_)) {
    try {
      if (hosts_.has_previous_release() || co_await has_keys()) {
        start_following();
      }
      break;
    } catch (const Error& error) {
      log_debug("legacy_catalogue_not_read", {{"reason", error.what()}});
    }
  }
  hosts_subscription_ = hosts_.subscribe([this, start_following] {
    if (!following_ && hosts_.has_previous_release()) {
      start_following();
    }
  });
  if (following_) {
    co_await following_->get();
  }
}

void LegacyCatalogue::apply_entry(const EtcdEntry& stored) {
  try {
    if (!stored.value.empty()) {
      has_unconverted_keys_ = true;
      catalogue_.merge_entry(FilmId(stored.get_name()),
                             convert_legacy_entry(Json::parse(stored.value), replica_.get_fleet_id(), stored.revision));
    }
  } catch (const Json::exception& exception) {
    log_warning("etcd_value_ignored", {{"key", stored.key}, {"reason", exception.what()}});
  }
}

void LegacyCatalogue::apply_batch(const ChangeBatch& batch) {
  std::ranges::for_each(batch.entries, std::bind_front(&LegacyCatalogue::apply_entry, this));
  is_catching_up_ = batch.has_more;
}

Task<bool> LegacyCatalogue::refresh_entry(FilmId film) {
  co_await replica_.establish_fleet_id();
  const EtcdEntry stored = co_await etcd_->read_key(film_topic.get_key(film.value));
  apply_entry(stored);
  // etcd may have lost the key of a film that the hosts of the previous release still have.
  const std::shared_ptr<const FilmEntry> entry = replica_.read_entry(film);
  const Addition* const addition = entry->find_current_addition();
  co_return !stored.value.empty() || (addition != nullptr && addition->requests.contains(converted_id));
}

Task<bool> LegacyCatalogue::modify_entry(FilmId film, Planner plan) {
  while (true) {
    const EtcdEntry stored = co_await etcd_->read_key(film_topic.get_key(film.value));
    apply_entry(stored);
    const std::optional<FilmEntry> next = co_await plan();
    if (!next) {
      co_return false;
    }
    // The other members order the entry among the hosts of the previous release, and stay as they are.
    Json value = parse_etcd_value<Json>(stored).value_or(Json{{"is_local", false}});
    value.update({{"record", *derive_record(film, *next)},
                  {"torrent_digest", next->find_current_addition()->list_current_torrents().at(0)},
                  {"version", replica_.make_command_id().timestamp},
                  {"change_versions", nullptr}});
    const Etcd::Write write{.key = stored.key, .value = dump_json(value), .expected_revision = stored.revision};
    if (const std::optional<std::int64_t> revision = co_await etcd_->write_key(write)) {
      apply_entry({write.key, write.value, *revision});
      co_return true;
    }
  }
}

Task<> LegacyCatalogue::delete_converted_keys() {
  const ReplicatedMap& map = replica_.get_map();
  const auto is_converted = [&] {
    return has_unconverted_keys_ && !is_catching_up_ && map.count_unpublished_keys() == 0 &&
           !hosts_.has_previous_release();
  };
  while (true) {
    co_await loop_.sleep_for(deletion_check_interval + from_seconds(to_seconds(deletion_check_interval_per_host *
                                                                               std::ssize(hosts_.get_hosts())) *
                                                                    loop_.draw_uniform()));
    try {
      if (!is_converted()) {
        continue;
      }
      // This host's relay may lag, so it reads every key itself before it deletes them.
      Etcd::KeyRange range = film_topic.get_range();
      for (Etcd::Page page; !(page = co_await etcd_->read_range(range, page_entry_count)).entries.empty();) {
        std::ranges::for_each(page.entries, std::bind_front(&LegacyCatalogue::apply_entry, this));
        range.begin = page.entries.back().key + '\0';
      }
      if (!is_converted()) {
        continue;
      }
      if (range.begin != film_topic.get_range().begin) {
        co_await etcd_->write_key({.key = "converted", .value = "films", .deleted_range = film_topic.get_range()});
        log_info("catalogue_upgrade_finished");
      }
      has_unconverted_keys_ = false;
    } catch (const Error& error) {
      log_debug("legacy_catalogue_not_read", {{"reason", error.what()}});
    }
  }
}

}  // namespace playhead
