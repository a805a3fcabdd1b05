#include "catalogue/peer_catalogues.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<NoMessage, CatalogueSnapshot::ShardDigests> read_digests_method{"catalogue.read_digests"};
constexpr RpcMethod<std::size_t, CatalogueSnapshot::Shard> read_shard_method{"catalogue.read_shard"};
constexpr std::size_t peer_count = 8;
constexpr Duration digest_timeout = 2s;
constexpr Duration shard_timeout = 5s;
/// Each round makes `peer_count` calls on every host, so rounds are rarer in a large fleet.
constexpr Duration round_interval = 3s;
constexpr Duration round_interval_per_host = 100ms;

}  // namespace

PeerCatalogues::PeerCatalogues(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, const CatalogueSnapshot& snapshot,
                               EntryHandler on_later_entry, std::function<bool()> is_shareable)
    : loop_(loop),
      hosts_(hosts),
      snapshot_(snapshot),
      on_later_entry_(std::move(on_later_entry)),
      is_shareable_(std::move(is_shareable)),
      transfer_mutex_(loop, 1) {
  rpc.register_method(read_digests_method, [this](const NoMessage&, const RpcContext&) {
    if (!is_shareable_()) {
      throw Error(ErrorCode::catalogue_unavailable, "this host's catalogue may be that of another fleet");
    }
    return snapshot_.get_shard_digests();
  });
  rpc.register_method(read_shard_method,
                      [this](std::size_t shard_index, const RpcContext&) { return snapshot_.get_shard(shard_index); });
}

Task<bool> PeerCatalogues::copy_entries() {
  const std::int64_t hosts_version = hosts_.get_version();
  std::vector<Future<bool>> copies;
  for (const HostId& peer : hosts_.rank_hosts(hosts_.get_local_host().id.value, peer_count + 1)) {
    if (!hosts_.is_local(peer)) {
      copies.push_back(start_task(loop_, copy_entries_of(peer)));
    }
  }
  std::size_t answer_count = 0;
  for (const Future<bool>& copy : copies) {
    answer_count += co_await copy.get() ? 1 : 0;
  }
  if (answer_count >= std::min(peer_count, hosts_.get_hosts().size() - 1)) {
    copied_hosts_version_ = hosts_version;
  }
  co_return answer_count > 0;
}

Task<> PeerCatalogues::follow_peers(std::function<bool()> is_following_etcd) {
  while (true) {
    co_await loop_.sleep_for(round_interval + round_interval_per_host * std::ssize(hosts_.get_hosts()));
    if (copied_hosts_version_ != hosts_.get_version() || !is_following_etcd()) {
      co_await copy_entries();
    }
  }
}

Task<bool> PeerCatalogues::copy_entries_of(HostId peer) {
  const auto digests = co_await hosts_.try_call(peer, read_digests_method, {}, {digest_timeout});
  if (!digests) {
    co_return false;
  }
  const Subscription lock = co_await transfer_mutex_.acquire();
  for (std::size_t shard_index = 0; shard_index < digests->size(); ++shard_index) {
    const std::uint64_t digest = digests->at(shard_index);
    if (digest == 0 || digest == snapshot_.get_shard_digests().at(shard_index)) {
      continue;
    }
    const auto shard =
        co_await hosts_.try_call(peer, read_shard_method, shard_index, {shard_timeout, {}, TrafficClass::bulk});
    if (!shard) {
      co_return false;
    }
    for (const auto& [film, entry] : *shard) {
      receive_entry(film, entry);
    }
  }
  last_answer_at_ = loop_.now();
  co_return true;
}

void PeerCatalogues::receive_entry(const FilmId& film, CatalogueEntry entry) const {
  const std::optional<CatalogueEntry> known = snapshot_.find_entry(film);
  // The version of an earlier release's write may be lower than that of the write before it.
  const auto has_later_revision = [&] {
    // That release stores no revision on disk, and revisions of different epochs prove no removal.
    return known->accepted_revision != 0 && entry.accepted_revision > known->accepted_revision &&
           entry.version > known->version && !precedes_removal(entry, *known) && !is_removed_since(*known, entry);
  };
  const auto is_later = [&] {
    if (known->is_local) {
      // A peer's removal may be outdated, and would delete this host's source.
      return entry.record != nullptr;
    }
    return precedes_foreign_removal(entry, *known) ||
           (!precedes_foreign_removal(*known, entry) && !precedes_foreign_replacement(*known, entry) &&
            ((is_outdated(*known, entry) && known->has_clock_version()) || has_later_revision()));
  };
  if (!entry.is_local && (!known || is_later())) {
    entry.superseded.clear();
    entry.needs_write_back = false;
    on_later_entry_(film, std::move(entry));
  }
}

}  // namespace playhead
