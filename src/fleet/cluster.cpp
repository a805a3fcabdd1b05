#include "fleet/cluster.hpp"

#include "catalogue/film_catalogue.hpp"
#include "catalogue/replicated_revocations.hpp"
#include "cluster/gated_rpc.hpp"
#include "cluster/membership/etcd_membership.hpp"
#include "cluster/membership/former_host_poller.hpp"
#include "cluster/membership/host_placement.hpp"
#include "cluster/membership/token_exchange.hpp"
#include "core/hash.hpp"
#include "net/url.hpp"
#include "replication/fleet_segments.hpp"

namespace playhead {
namespace {

constexpr Duration handover_timeout = 5s;
constexpr Duration flush_timeout = 10s;
constexpr Duration catch_up_timeout = 30s;
/// Longer than a poll of any topic.
constexpr Duration max_confirmation_age = 15s;

/// After `timeout`, logs `timeout_event` and lets `task` continue in the background.
Task<> wait_at_most(EventLoop& loop, Task<> task, Duration timeout, std::string_view timeout_event) {
  try {
    co_await start_task(loop, std::move(task)).get(loop.now() + timeout);
  } catch (const Error& error) {
    log_warning(timeout_event, {{"reason", error.what()}});
  }
}

std::set<std::string> list_etcd_locations(const EtcdOptions& options) {
  std::set<std::string> locations;
  for (const std::string& endpoint : options.endpoints) {
    locations.insert(fmt::format("{} {}", endpoint, options.key_prefix));
  }
  return locations;
}

Task<> repeat_periodically(EventLoop& loop, Duration interval, std::function<Task<>()> make_task) {
  while (true) {
    co_await loop.sleep_for(interval);
    co_await make_task();
  }
}

}  // namespace

void declare_settings(ClusterOptions& options, Settings& settings) {
  EtcdOptions& etcd = options.etcd;
  const Settings own_settings{
      {.key = "cluster.etcd",
       .target = &etcd.endpoints,
       .description = "The client URLs of the fleet's etcd, http or https. Without any, the host runs alone.",
       .check_text = [](const std::string& text) { parse_url(text); }},
      {"cluster.etcd_ca_file", &etcd.tls.ca_file,
       "The PEM file of the authority that signed etcd's certificates. If empty, the system's are trusted."},
      {"cluster.etcd_certificate_file", &etcd.tls.certificate_file,
       "The PEM file of this host's client certificate, if etcd requires one."},
      {"cluster.etcd_key_file", &etcd.tls.key_file, "The PEM file of the client certificate's private key."},
      {"cluster.etcd_user", &etcd.user, "The user name, if etcd has authentication enabled."},
      {"cluster.etcd_password_file", &etcd.password_file, "The file that holds the password of etcd_user."},
      {"cluster.etcd_key_prefix", &etcd.key_prefix, "The prefix of the fleet's keys in etcd."},
      {.key = "cluster.site",
       .target = &options.site,
       .description = "The name of this host's data centre or zone. Copies are spread over the sites.",
       .check_text = &check_domain_label},
      {.key = "cluster.rack",
       .target = &options.rack,
       .description = "The name of this host's rack, or of whatever else fails together within its site.",
       .check_text = &check_domain_label},
      {"cluster.site_repair_delay_s", &options.site_repair_delay,
       "When most hosts of a site are lost at once, the other sites wait this long before they replace its copies.", 0,
       1e8},
      {.key = "cluster.fleet_id",
       .target = &options.fleet_id,
       .description =
           "The id that an empty etcd gets; if empty, the one that it had before, or a random one. With it, a "
           "fleet stays the same fleet also on a new etcd. A trial copy of the fleet must not have it.",
       .check_text = &check_domain_label},
      {"cluster.lease_s", &options.lease_time_to_live,
       "A host that has not reached etcd for this long leaves the fleet, and its segments get new replica hosts.", 3,
       3600},
      {"cluster.cache_bytes", &options.cache_bytes, "The memory for recently served segments."},
      {"cluster.repair_bytes_per_second", &options.repair_bytes_per_second,
       "The rate at which a host sends segments, and at which it sends copies of kept films, to hosts that lack "
       "them.",
       100'000},
      {"cluster.repair_min_segment_bytes", &options.repair_min_segment_bytes,
       "A smaller segment counts as this size against that rate, because each costs its receiver two fsyncs."},
  };
  std::ranges::copy(own_settings, std::back_inserter(settings));
}

struct Cluster::Parts {
  Parts(EventLoop& event_loop, Rpc& rpc, Storage& host_storage, const HostInfo& local_host, const StateFiles& files,
        const ClusterOptions& options, std::unique_ptr<Etcd> etcd_client)
      : loop(event_loop),
        film_rpc(rpc, hosts_known),
        storage(host_storage),
        etcd(std::move(etcd_client)),
        etcd_addresses(loop, options.etcd),
        hosts(loop, rpc, local_host, options.site_repair_delay),
        catalogue({loop, rpc, hosts, etcd.get(), files},
                  {options.fleet_id, options.trash_retention, list_etcd_locations(options.etcd)}),
        local_segments(loop, storage.get_segment_store(), catalogue.get_replica(), options.cache_bytes),
        segments(loop, rpc, hosts, local_segments,
                 {options.repair_bytes_per_second, options.repair_min_segment_bytes}) {
    if (etcd) {
      membership.emplace(loop, rpc, *etcd, hosts, files, options.lease_time_to_live, !catalogue.get_films().empty());
      former_host_poller.emplace(rpc, hosts, *membership);
      token_exchange.emplace(rpc, hosts, *etcd);
    }
    if (!etcd || hosts.get_hosts().size() > 1) {
      hosts_known.set_value();
    }
    revocations.emplace(catalogue.get_context(), etcd ? &*membership : nullptr);
    if (etcd && hosts.get_fleet_size() == 1 &&
        (film_map.get_copy().had_damaged_shard() || revocations->get_map().get_copy().had_damaged_shard())) {
      // As with a damaged `hosts` file, the only host then waits for etcd, also after another restart.
      membership->forget_fleet_size();
    }
  }

  Task<> follow_catalogue() {
    co_await catalogue.start();
    // Not earlier: a stale replica may list a film as removed that has been added again.
    loop.spawn(local_segments.purge_removed_films());
  }

  Task<> follow_fleet() {
    const auto hosts_read = start_task(loop, membership->follow_hosts());
    // A full etcd registers no host but can be read, which suffices for a host whose disk knows the fleet.
    const bool knows_fleet = hosts.get_hosts().size() > 1 || !membership->get_former_hosts().empty();
    if (!knows_fleet || membership->get_registration().is_connected()) {
      co_await hosts_read.get();
    }
    hosts_known.set_value();
    const auto revocations_read = start_task(loop, revocations->get_map().follow_etcd());
    co_await follow_catalogue();
    co_await revocations_read.get();
    co_await hosts_read.get();
  }

  EventLoop& loop;
  /// Ready once `hosts` has been read from the snapshot or from etcd, or start() has stopped waiting for etcd.
  Future<> hosts_known{loop};
  GatedRpc film_rpc;
  Storage& storage;
  std::unique_ptr<Etcd> etcd;
  EtcdAddresses etcd_addresses;
  HostDirectory hosts;
  FilmCatalogue catalogue;
  ReplicatedMap& film_map = catalogue.get_replica().get_map();
  LocalSegments local_segments;
  FleetSegments segments;
  std::optional<EtcdMembership> membership;
  std::optional<FormerHostPoller> former_host_poller;
  std::optional<TokenExchange> token_exchange;
  std::optional<ReplicatedRevocations> revocations;
  /// A new registration makes the other replica hosts offer their segments again.
  Subscription space_subscription = storage.subscribe_regained_space([this] {
    if (membership) {
      loop.spawn(membership->get_registration().write_state());
    }
  });
};

Cluster::Cluster(EventLoop& loop, Rpc& rpc, Storage& storage, const HostInfo& local_host,
                 const std::filesystem::path& data_directory, const ClusterOptions& options, std::unique_ptr<Etcd> etcd)
    : parts_(std::make_unique<Parts>(
          loop, rpc, storage, local_host, StateFiles(storage.get_disk(), data_directory), options,
          etcd ? std::move(etcd) : make_etcd_client(loop, options.etcd, compute_checksum(local_host.id.value)))) {}

Cluster::~Cluster() = default;

Task<> Cluster::start() {
  if (!parts_->etcd) {
    co_await parts_->follow_catalogue();
    co_return;
  }
  HostRegistration& registration = parts_->membership->get_registration();
  co_await registration.start();
  if (registration.is_connected()) {
    co_await parts_->etcd_addresses.read_members(*parts_->etcd);
  }
  parts_->loop.supervise("cluster.follow_etcd_members",
                         [this] { return parts_->etcd_addresses.follow_members(*parts_->etcd); });
  const Duration timeout = registration.is_connected() ? catch_up_timeout : 0s;
  co_await wait_at_most(parts_->loop, parts_->follow_fleet(), timeout, "serving_from_snapshots");
  parts_->hosts_known.set_value();
  if (timeout == 0s || !registration.is_connected()) {
    co_await wait_at_most(parts_->loop, parts_->catalogue.copy_from_peers(), catch_up_timeout,
                          "serving_from_snapshots");
  }
  ReadinessGate& gate = parts_->revocations->get_gate();
  for (ReplicatedMap* map :
       {&parts_->film_map, &parts_->revocations->get_map(), &parts_->membership->get_roster_map()}) {
    // The revocations' short polls show an outage sooner than those of the other topics.
    map->start_gossip([this, &gate, map] {
      return gate.has_recent_confirmation() && map->get_confirmation_time() > parts_->loop.now() - max_confirmation_age;
    });
  }
  gate.start(!parts_->catalogue.get_films().empty(),
             std::bind_front(&FilmCatalogue::copy_from_peers, &parts_->catalogue));
  parts_->segments.get_replicator().start();
}

void Cluster::start_scrub(Duration interval) {
  EventLoop& loop = parts_->loop;
  loop.supervise("cluster.scrub_catalogue", [this, &loop, interval] {
    return repeat_periodically(loop, interval, [this] { return parts_->film_map.get_copy().scrub_shards(); });
  });
  loop.supervise("cluster.scrub_revocations", [this, &loop, interval] {
    return repeat_periodically(loop, interval,
                               [this] { return parts_->revocations->get_map().get_copy().scrub_shards(); });
  });
  if (parts_->etcd) {
    loop.supervise("cluster.scrub_membership", [this, &loop, interval] {
      return repeat_periodically(loop, interval, [this] { return parts_->membership->scrub_files(); });
    });
  } else {
    loop.spawn(parts_->catalogue.restore_reserve());
    loop.supervise("cluster.restore_reserve", [this, &loop, interval] {
      return repeat_periodically(loop, interval, [this] { return parts_->catalogue.restore_reserve(); });
    });
  }
}

void Cluster::set_unhealthy(bool is_unhealthy) {
  parts_->hosts.set_unhealthy(is_unhealthy);
  if (parts_->etcd) {
    parts_->loop.spawn(parts_->membership->get_registration().write_health());
  }
}

void Cluster::set_slow_resource(std::string resource, bool is_mild) {
  parts_->hosts.set_slow_resource(std::move(resource), is_mild);
  if (parts_->etcd) {
    parts_->loop.spawn(parts_->membership->get_registration().write_health());
  }
}

Task<> Cluster::begin_drain() {
  parts_->hosts.mark_draining();
  if (parts_->etcd) {
    co_await parts_->membership->get_registration().write_state();
    co_await parts_->loop.sleep_for(2 * get_batch_interval(parts_->hosts));
  }
}

Task<> Cluster::begin_retirement() {
  parts_->hosts.mark_retiring();
  return begin_drain();
}

Task<> Cluster::complete_retirement() {
  if (parts_->membership && parts_->membership->get_roster().mark_retired()) {
    co_await parts_->membership->get_registration().write_state();
  }
}

std::int64_t Cluster::count_unpublished_entries() const {
  return static_cast<std::int64_t>(parts_->film_map.count_unpublished_keys() +
                                   parts_->revocations->get_map().count_unpublished_keys()) +
         (parts_->membership && !parts_->membership->get_registration().is_written() ? 1 : 0);
}

Task<> Cluster::leave() {
  if (!parts_->etcd) {
    co_return;
  }
  co_await wait_at_most(parts_->loop, parts_->segments.get_replicator().hand_over_segments(), handover_timeout,
                        "segment_handover_incomplete");
  co_await parts_->membership->get_registration().revoke();
  for (ReplicatedMap* map : {&parts_->film_map, &parts_->membership->get_roster_map()}) {
    co_await wait_at_most(parts_->loop, map->get_copy().flush(), flush_timeout, "catalogue_snapshot_failed");
  }
}

std::optional<std::string> Cluster::find_fleet_id() const {
  FilmCatalogue& catalogue = parts_->catalogue;
  return catalogue.is_fleet_id_established() ? std::optional(catalogue.get_replica().get_fleet_id()) : std::nullopt;
}

bool Cluster::uses_etcd() const { return parts_->etcd != nullptr; }

bool Cluster::is_retired(const HostId& host) const {
  return parts_->membership && parts_->membership->get_roster().find_state(host) == HostState::retired;
}

Rpc& Cluster::get_film_rpc() { return parts_->film_rpc; }

Membership& Cluster::get_membership() { return parts_->hosts; }

HostDirectory& Cluster::get_host_directory() { return parts_->hosts; }

EtcdAddresses& Cluster::get_etcd_addresses() { return parts_->etcd_addresses; }

Catalogue& Cluster::get_catalogue() { return parts_->catalogue; }

FilmCatalogue& Cluster::get_film_catalogue() { return parts_->catalogue; }

Revocations& Cluster::get_revocations() { return *parts_->revocations; }

SegmentService& Cluster::get_segments() { return parts_->segments; }

Json Cluster::describe_host() const {
  Json description = {{"etcd", "none"},
                      {"store", parts_->storage.describe_store()},
                      {"repair_backlog", parts_->segments.get_replica().get_backlog_shard_count()}};
  if (parts_->etcd) {
    const HostRegistration& registration = parts_->membership->get_registration();
    description.update({{"etcd", registration.is_connected() ? "connected" : "unavailable"},
                        {"etcd_failure", registration.get_failure()},
                        {"fleet_id", parts_->catalogue.get_replica().get_fleet_id()}});
  }
  return description;
}

}  // namespace playhead
