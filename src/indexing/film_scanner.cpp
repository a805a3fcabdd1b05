#include "indexing/film_scanner.hpp"

#include <algorithm>

#include "catalogue/catalogue_maintenance.hpp"
#include "coordination/ownership.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "indexing/move_indexer.hpp"
#include "indexing/profile_mover.hpp"
#include "indexing/scan_service.hpp"

namespace playhead {
namespace {

constexpr Duration maximum_retry_delay = 24h;
constexpr Duration indexing_poll_timeout = 10s;
constexpr Duration viewer_poll_interval = 1s;
/// A film that is never without a viewer moves after this time, because each new viewer gets its wrong index too.
constexpr Duration maximum_move_delay = 6h;

}  // namespace

FilmScanner::FilmScanner(Dependencies host, Duration delay)
    : loop_(host.rpc.get_loop()),
      host_(std::move(host)),
      delay_(delay),
      viewers_(host_.rpc, host_.membership, host_.has_viewers) {
  loop_.supervise("owner.scan_films", [this] { return scan_due_films(); });
}

Task<> FilmScanner::scan_due_films() {
  while (true) {
    co_await loop_.sleep_for(delay_ / 4);
    std::erase_if(candidates_, [this](const auto& entry) {
      const auto film = host_.catalogue.find_summary(entry.first);
      return !entry.second.is_moving && (!film || list_scanning_hosts(*film).empty());
    });
    for (const FilmId& id : host_.library.list_whole_films()) {
      if (const auto film = host_.catalogue.find_summary(id);
          film && !candidates_.contains(id) && !list_scanning_hosts(*film).empty()) {
        candidates_.emplace(id, Candidate{loop_.now() + delay_, delay_});
      }
    }
    // Only this task erases candidates.
    for (const auto& [id, candidate] : candidates_) {
      const auto film =
          candidate.is_moving || candidate.due_time > loop_.now() ? nullptr : host_.catalogue.find_film(id);
      if (const std::vector<HostId> hosts = film ? list_scanning_hosts(*film) : std::vector<HostId>(); !hosts.empty()) {
        co_await scan_film(film, find_scan_profile(*film).value(), hosts.front());
      }
    }
  }
}

std::optional<ProfileId> FilmScanner::find_scan_profile(const FilmSummary& film) const {
  std::optional<ProfileId> profile;
  if (film.profile == host_.membership.get_local_host().profile) {
    profile = film.profile;
  } else if (!film.index_corrections.empty() && !host_.membership.get_hosts().empty() &&
             !has_profile_host(host_.membership, film.profile)) {
    profile = find_successor_profile(host_.membership, film.profile);
  }
  return film.state == FilmState::ready && profile != film.scanned_profile ? profile : std::nullopt;
}

std::vector<HostId> FilmScanner::list_scanning_hosts(const FilmSummary& film) const {
  const Membership& membership = host_.membership;
  const std::optional<ProfileId> profile = find_scan_profile(film);
  if (!profile) {
    return {};
  }
  std::vector<HostId> holders = host_.library.list_whole_holders(film.id);
  // A host of an earlier release would ignore the corrections.
  if (holders.empty() || membership.has_previous_release()) {
    return {};
  }
  std::erase_if(holders, [&](const HostId& host) { return !membership.get_hosts().contains(host); });
  std::ranges::sort(holders, {}, [&](const HostId& host) {
    const HostInfo& info = membership.get_hosts().at(host);
    return std::tuple(info.is_impaired(), info.profile != profile, compute_checksum(film.id.value + host.value));
  });
  return holders;
}

Task<> FilmScanner::scan_film(std::shared_ptr<const FilmRecord> film, ProfileId profile, HostId holder) {
  try {
    const TimePoint start_time = loop_.now();
    const ScanResult result = co_await request_scan(host_.rpc, holder, film, {});
    const bool is_confirmed = result.corrections == film->index_corrections;
    log_info("film_scanned", {{"film", film->id},
                              {"holder", holder},
                              {"is_index_confirmed", is_confirmed},
                              {"duration_s", loop_.now() - start_time}});
    if (!is_confirmed) {
      FilmRecord target = co_await build_corrected_index(film, profile, result);
      candidates_.at(film->id).is_moving = true;
      loop_.spawn(move_when_idle(film, std::move(target)));
      co_return;
    }
    const auto store_result = [&](FilmRecord& record) {
      require_same_index(record, *film);
      result.apply_bit_rates(record.info);
      record.scanned_profile = profile;
      return true;
    };
    co_await host_.catalogue.modify_film(film->id, store_result, std::nullopt);
  } catch (const Error& error) {
    postpone_film(film->id, error);
  }
}

Task<FilmRecord> FilmScanner::build_corrected_index(std::shared_ptr<const FilmRecord> film, ProfileId profile,
                                                    ScanResult result) {
  // The scan has just read the whole source.
  const MoveIndexRequest request{*film, SourceCheck::none, result.corrections, true};
  std::optional<FilmRecord> target;
  while (!target) {
    target = co_await poll_move_target(host_.rpc, host_.membership, request, profile, indexing_poll_timeout, {});
  }
  if (target->state != FilmState::ready || target->index_corrections != result.corrections) {
    throw Error(ErrorCode::not_owner, fmt::format("film {} has changed its profile during its scan", film->id));
  }
  result.apply_bit_rates(target->info);
  target->scanned_profile = target->profile;
  co_return *std::move(target);
}

Task<> FilmScanner::move_when_idle(std::shared_ptr<const FilmRecord> film, FilmRecord target) {
  const TimePoint deadline = loop_.now() + maximum_move_delay;
  try {
    SavedRenditions saved;
    do {
      while (co_await viewers_.may_have_viewers(film) && loop_.now() < deadline) {
        co_await loop_.sleep_for(viewer_poll_interval);
      }
      saved = co_await list_saved_renditions(host_.segments, film);
    } while (co_await viewers_.may_have_viewers(film) && loop_.now() < deadline);
    // The new owner scans the film again.
    if (find_film_owner(host_.membership, *film) == host_.rpc.get_local_host()) {
      co_await move_film_to_profile(host_.catalogue, *film, std::move(target), saved.mostly_saved);
    }
  } catch (const Error& error) {
    postpone_film(film->id, error);
  }
  candidates_.at(film->id).is_moving = false;
}

void FilmScanner::postpone_film(const FilmId& film, const Error& cause) {
  Candidate& candidate = candidates_.at(film);
  candidate.retry_delay = std::min(2 * candidate.retry_delay, maximum_retry_delay);
  candidate.due_time = loop_.now() + candidate.retry_delay;
  log_warning("scan_postponed", {{"film", film}, {"reason", cause.what()}, {"delay_s", candidate.retry_delay}});
}

}  // namespace playhead
