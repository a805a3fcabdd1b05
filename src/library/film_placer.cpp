#include "library/film_placer.hpp"

#include <ranges>

#include "library/library_protocol.hpp"

namespace playhead {
namespace {

/// A deletion of a large copy outlasts this, and continues without its caller.
constexpr Duration change_timeout = 5s;
/// While a fleet starts, the rest of a film that seems partial may be on hosts that have not registered yet.
constexpr Duration partial_film_retention = 1h;
/// A repair that can choose among nearly full hosts lets those that cannot go first. Owners notice the loss of a host
/// at different times, up to the default lease apart.
constexpr Duration contested_repair_delay = 12s;
constexpr Duration restart_timeout = 10min;

/// Returns nullopt if one of `copies` is on a host of the previous release.
std::optional<std::set<PinId>> find_common_pins(const std::vector<HostCopy>& copies) {
  std::set<PinId> pins = copies.empty() ? std::set<PinId>() : copies.front().pins;
  for (const HostCopy& copy : copies) {
    if (!copy.source) {
      return std::nullopt;
    }
    std::erase_if(pins, [&copy](const PinId& pin) { return !copy.pins.contains(pin); });
  }
  return pins;
}

}  // namespace

template <typename Request>
Task<bool> FilmPlacer::change_copy(HostId host, RpcMethod<Request, HostCopy> method,
                                   std::type_identity_t<Request> request) {
  film_.recent_chunks.erase(host);
  const auto copy = co_await context_.hosts.try_call(host, method, std::move(request), {change_timeout});
  if (copy) {
    film_.copies[host] = *copy;
  }
  co_return copy.has_value();
}

Task<bool> FilmPlacer::place_copies(bool was_kept) {
  if (survey_.has_loading_host) {
    co_return false;
  }
  const std::size_t copy_count = survey_.get_required_count();
  const auto is_whole = [this](const HostId& host) { return film_.copies.at(host).is_whole(film_.files); };
  const bool needs_repair = was_kept && std::cmp_less(std::ranges::count_if(survey_.ranking, is_whole), copy_count);
  const Placement placement = plan_copies(needs_repair);
  const bool is_admitted = was_kept || std::ranges::any_of(std::views::values(film_.copies), &HostCopy::is_reserved);
  if (!is_admitted && film_.is_deferred()) {
    co_return false;
  }
  // A host that has retired since the film's last change may only be restarting, which must not make the film fit.
  const std::size_t recent_size =
      context_.hosts.get_largest_fleet_size_since(std::max(film_.change_time, survey_time_ - restart_timeout));
  if (!is_admitted && placement.targets.size() + survey_.domains.awaited_copy_count <
                          get_copy_count(std::max(survey_.host_count, recent_size))) {
    co_return co_await refuse_film() && survey_.is_complete;
  }
  // All owners reserve in the same order, so that one of the films that compete for the same hosts gets them all.
  for (const HostId& host : std::set(placement.targets.begin(), placement.targets.end())) {
    if (!has_space(host) && !film_.is_deferred()) {
      co_await change_copy(host, reserve_copy_method, film_.make_query(context_.catalogue.find_entry(film_.id)));
    }
    if (!has_space(host) && !is_admitted) {
      break;
    }
  }
  std::vector<HostId> targets;
  std::ranges::copy_if(placement.targets, std::back_inserter(targets), std::bind_front(&FilmPlacer::has_space, this));
  if (targets != placement.targets && !is_admitted) {
    // Another film has taken the room meanwhile, or the host has failed.
    for (const HostId& host : placement.targets) {
      // refuse_film() would spare the chunks that the reservation has taken back from the cache.
      if (surveyed_copies_.at(host).is_cached) {
        co_await change_copy(host, release_copy_method, film_.id);
      }
    }
    co_await refuse_film();
    co_return false;
  }
  film_.refusal_time.reset();
  film_.targets = targets;
  const bool lacks_room = needs_repair && targets.size() < copy_count;
  co_await claim_room({survey_.ranking.begin(), lacks_room ? survey_.ranking.end() : survey_.ranking.begin()});
  co_return targets == placement.targets&& co_await delete_surplus(placement.surplus) && survey_.is_complete;
}

Placement FilmPlacer::plan_copies(bool needs_repair) {
  const auto set_deferred = [this](bool is_deferred) {
    film_.placement_state = is_deferred ? PlacementState::deferred : PlacementState::attempted;
  };
  Placement placement = plan_placement(film_.copies, film_.files, survey_.ranking, survey_.host_count, survey_.domains);
  if (needs_repair) {
    set_deferred(placement.is_contested && film_.claim_time > survey_time_ - contested_repair_delay);
    return placement;
  }
  HostCopies copies = film_.copies;
  for (HostCopy& copy : std::views::values(copies)) {
    copy.has_room = copy.has_room && (copy.is_reserved || !copy.is_room_claimed);
  }
  Placement unclaimed = plan_placement(copies, film_.files, survey_.ranking, survey_.host_count, survey_.domains);
  set_deferred(unclaimed.targets != placement.targets);
  if (film_.is_deferred()) {
    unclaimed.surplus.clear();
  }
  return unclaimed;
}

bool FilmPlacer::has_space(const HostId& host) const {
  return film_.copies[host].is_reserved || film_.copies[host].is_whole(film_.files);
}

Task<> FilmPlacer::claim_room(std::set<HostId> hosts) {
  film_.claim_time = hosts.empty() ? no_deadline : std::min(film_.claim_time, survey_time_);
  std::set<HostId> callees = std::exchange(film_.claimed_hosts, hosts);
  callees.insert(hosts.begin(), hosts.end());
  for (const HostId& host : callees) {
    const CopyQuery claim = hosts.contains(host) ? film_.make_query() : CopyQuery{film_.id};
    co_await context_.hosts.try_call(host, claim_room_method, claim, {library_call_timeout});
  }
}

Task<bool> FilmPlacer::refuse_film() {
  film_.refusal_time = film_.refusal_time.value_or(context_.loop.now());
  const auto record = context_.catalogue.find_summary(film_.id);
  return release_copies(!record || record->was_stalled || !survey_.is_complete ||
                        context_.loop.now() < *film_.refusal_time + partial_film_retention);
}

Task<bool> FilmPlacer::release_copies(bool spares_chunks) {
  film_.targets.clear();
  bool is_released = true;
  for (const auto& [host, copy] : HostCopies(film_.copies)) {
    if (copy.uses_library() && (copy.chunks.empty() || !spares_chunks)) {
      is_released = co_await change_copy(host, release_copy_method, film_.id) && !film_.copies[host].uses_library() &&
                    is_released;
    }
  }
  co_return is_released;
}

Task<bool> FilmPlacer::place_stored_part() {
  bool is_cancelled = true;
  for (const auto& [host, copy] : surveyed_copies_) {
    if (copy.is_reserved) {
      is_cancelled = co_await change_copy(host, cancel_reservation_method, film_.id) && is_cancelled;
    }
  }
  const auto count_bytes = [this](const HostCopies& copies) {
    return measure_coverage(copies, film_.files, context_.make_reachability_filter()).stored_bytes;
  };
  CopyQuery query = film_.make_query(context_.catalogue.find_entry(film_.id));
  query.size_bytes = count_bytes(surveyed_copies_);
  query.is_part = true;
  if (query.size_bytes == 0 || survey_.has_loading_host) {
    co_return is_cancelled && !survey_.has_loading_host;
  }
  std::multimap<std::int64_t, HostId, std::greater<>> hosts_by_size;
  for (const HostId& host : survey_.ranking) {
    hosts_by_size.emplace(count_bytes({{host, surveyed_copies_.at(host)}}), host);
  }
  const auto hosts = std::views::values(hosts_by_size);
  std::vector<HostId> targets;
  for (const HostId& host : survey_.domains.spread_hosts({hosts.begin(), hosts.end()})) {
    if (targets.size() < survey_.get_required_count() &&
        (count_bytes({{host, surveyed_copies_.at(host)}}) == query.size_bytes ||
         (co_await change_copy(host, reserve_copy_method, query) && film_.copies[host].is_reserved))) {
      targets.push_back(host);
    }
  }
  film_.targets = targets.empty() ? film_.targets : targets;
  co_return is_cancelled&& survey_.is_complete;
}

Task<bool> FilmPlacer::verify_remaining_copies(std::vector<HostId> surplus) {
  film_.surplus_time = std::min(surplus_time_, survey_time_);
  bool are_verified = true;
  for (const HostId& host : survey_.ranking) {
    if (surveyed_copies_.at(host).is_whole(film_.files) && std::ranges::count(surplus, host) == 0) {
      const VerifyCopyRequest request{film_.id, context_.loop.now() - film_.surplus_time, film_.make_query().source};
      are_verified = co_await change_copy(host, verify_copy_method, request) && film_.copies[host].is_verified &&
                     film_.copies[host].is_whole(film_.files) && are_verified;
      remaining_copies_.push_back(film_.copies[host]);
    }
  }
  co_return are_verified;
}

Task<bool> FilmPlacer::delete_surplus(std::vector<HostId> hosts) {
  const auto has_chunks = [this](const HostId& host) { return !surveyed_copies_.at(host).chunks.empty(); };
  const bool is_proven = std::ranges::none_of(hosts, has_chunks) ||
                         (context_.hosts.is_fleet_size_known() && co_await verify_remaining_copies(hosts));
  if (!is_proven) {
    std::erase_if(hosts, has_chunks);
  }
  for (const HostId& host : hosts) {
    const bool is_survey_current =
        context_.hosts.get_version() == hosts_version_ && context_.loop.now() < survey_time_ + change_timeout;
    const DeleteCopyRequest request{film_.id, surveyed_copies_.at(host).chunks, film_.make_query().source,
                                    find_common_pins(remaining_copies_)};
    if (!is_survey_current || !co_await change_copy(host, delete_copy_method, request) ||
        !film_.copies[host].chunks.empty()) {
      co_return false;
    }
  }
  if (is_proven) {
    film_.surplus_time = no_deadline;
  }
  co_return is_proven;
}

}  // namespace playhead
