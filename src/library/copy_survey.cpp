#include "library/copy_survey.hpp"

#include <ranges>

#include "library/library_protocol.hpp"

namespace playhead {
namespace {

/// A host that does not answer is awaited for this long, in which its lease would expire if it were dead, or it
/// would follow the rest of its site back.
constexpr Duration silent_host_timeout = 30s;

class Surveyor {
 public:
  Surveyor(const LibraryContext& context, LibraryFilm& film) : context_(context), film_(film) {}

  /// Asks those of `hosts` that have not been asked, concurrently.
  Task<> ask_hosts(std::vector<HostId> hosts) {
    std::vector<Future<>> calls;
    for (const HostId& host : hosts) {
      if (asked_hosts_.insert(host).second) {
        calls.push_back(start_task(context_.loop, ask_host(host)));
      }
    }
    for (const Future<>& call : calls) {
      co_await call.get();
    }
  }

  CopySurvey summarize(bool was_kept, std::size_t host_count) const {
    CopySurvey survey{.host_count = host_count,
                      .domains = {std::bind_front(&HostDirectory::spread_hosts, &context_.hosts, film_.id.value),
                                  count_awaited_copies(was_kept, get_copy_count(host_count))},
                      .is_complete = is_complete_ && !is_replacement_delayed()};
    std::vector<HostId> hosts;
    for (const auto& [host, copy] : film_.copies) {
      survey.has_loading_host = survey.has_loading_host || copy.is_loading;
      const auto info = context_.hosts.get_hosts().find(host);
      if (!copy.is_disk_failing && info != context_.hosts.get_hosts().end() && !info->second.is_draining) {
        hosts.push_back(host);
      }
    }
    survey.ranking = context_.hosts.sort_storage_hosts(film_.id.value, std::move(hosts));
    return survey;
  }

  /// Returns the labelled hosts that should have one of `copy_count` copies, and are registered but have not answered.
  std::vector<HostId> list_silent_hosts(std::size_t copy_count) const {
    const auto& registered = context_.hosts.get_hosts();
    std::vector<HostId> hosts = context_.hosts.rank_with_held_hosts(film_.id.value, copy_count);
    std::erase_if(hosts, [&](const HostId& host) {
      return !registered.contains(host) || registered.at(host).site.empty() || film_.copies.contains(host);
    });
    return hosts;
  }

  /// Returns how many of the silent hosts' copies are not replaced. Call it after all candidates have been asked.
  ///
  /// The smaller side of a partition awaits them all. The larger side awaits those of a site of which no host answers,
  /// like held ones: unless that leaves fewer than two copies.
  std::size_t count_silent_copies(std::size_t copy_count) const {
    const auto& registered = context_.hosts.get_hosts();
    const std::vector<HostId> silent_hosts = list_silent_hosts(copy_count);
    if (2 * list_silent_hosts(candidate_host_count).size() >
        context_.hosts.rank_with_held_hosts(film_.id.value, candidate_host_count).size()) {
      return silent_hosts.size();
    }
    const auto is_site_silent = [&](const HostId& silent) {
      return std::ranges::none_of(std::views::keys(film_.copies), [&](const HostId& host) {
        return registered.contains(host) && registered.at(host).site == registered.at(silent).site;
      });
    };
    return std::min<std::size_t>(std::ranges::count_if(silent_hosts, is_site_silent),
                                 count_spare_copies(copy_count) - count_held_copies(copy_count));
  }

 private:
  static std::size_t count_spare_copies(std::size_t copy_count) { return copy_count - std::min(copy_count, 2UL); }

  std::size_t count_held_copies(std::size_t copy_count) const {
    return std::min(context_.hosts.count_held_copies(film_.id.value, copy_count), count_spare_copies(copy_count));
  }

  bool is_replacement_delayed() const {
    return film_.silence_time != no_deadline && context_.loop.now() < film_.silence_time + silent_host_timeout;
  }

  std::size_t count_awaited_copies(bool was_kept, std::size_t copy_count) const {
    const bool is_admitted = was_kept || std::ranges::any_of(std::views::values(film_.copies), &HostCopy::is_reserved);
    std::size_t silent_count = is_admitted ? count_silent_copies(copy_count) : 0;
    if (is_admitted && is_replacement_delayed()) {
      // An upload must not wait for its second copy.
      const std::size_t limit = was_kept ? copy_count : count_spare_copies(copy_count) - count_held_copies(copy_count);
      silent_count = std::max(silent_count, std::min(list_silent_hosts(copy_count).size(), limit));
    }
    return std::min(count_held_copies(copy_count) + silent_count, copy_count - 1);
  }

  Task<> ask_host(HostId host) {
    HostDirectory& hosts = context_.hosts;
    if (!hosts.get_hosts().contains(host)) {
      film_.copies.erase(host);
      co_return;
    }
    CopyQuery query = film_.make_query();
    std::optional<HostCopy> copy = co_await hosts.try_call(host, describe_copy_method, query, {library_call_timeout});
    if (copy && film_.source && (copy->is_reserved || !copy->chunks.empty()) &&
        !copy->has_pins(context_.list_required_pins(film_.id))) {
      query = film_.make_query(context_.catalogue.find_entry(film_.id));
      copy = (co_await hosts.try_call(host, describe_copy_method, query, {library_call_timeout})).value_or(*copy);
    }
    is_complete_ = is_complete_ && copy;
    if (!copy) {
      if (film_.copies.erase(host) > 0) {
        // The next survey asks it again.
        film_.reporting_hosts.insert(host);
      }
      co_return;
    }
    if (const auto recent = film_.recent_chunks.find(host); recent != film_.recent_chunks.end()) {
      for (const auto& [name, chunks] : recent->second.chunks) {
        std::ranges::for_each(chunks, [&](SegmentRange range) { copy->chunks[name].insert(range); });
      }
    }
    if (std::exchange(film_.copies[host], *copy).chunks != copy->chunks) {
      film_.change_callbacks.notify();
    }
  }

  const LibraryContext& context_;
  LibraryFilm& film_;
  std::set<HostId> asked_hosts_;
  bool is_complete_ = true;
};

}  // namespace

Task<CopySurvey> survey_copies(const LibraryContext& context, LibraryFilm& film, bool was_kept,
                               std::size_t host_count) {
  const std::size_t copy_count = get_copy_count(host_count);
  std::vector<HostId> hosts = context.hosts.rank_reachable_storage_hosts(film.id.value, copy_count);
  std::ranges::copy(std::views::keys(film.copies), std::back_inserter(hosts));
  std::ranges::copy(std::exchange(film.reporting_hosts, {}), std::back_inserter(hosts));
  film.recent_chunks.clear();
  Surveyor surveyor(context, film);
  co_await surveyor.ask_hosts(std::move(hosts));

  if (!surveyor.list_silent_hosts(copy_count).empty()) {
    co_await surveyor.ask_hosts(context.hosts.rank_reachable_storage_hosts(film.id.value, candidate_host_count));
  }
  const bool has_replaceable_host =
      surveyor.count_silent_copies(copy_count) < surveyor.list_silent_hosts(copy_count).size();
  film.silence_time = has_replaceable_host ? std::min(film.silence_time, context.loop.now()) : no_deadline;

  const auto is_whole = [&] {
    return measure_coverage(film.copies, film.files, context.make_reachability_filter()).copy_count > 0;
  };
  const CopySurvey first = surveyor.summarize(was_kept, host_count);
  const std::vector<HostId> targets =
      plan_placement(film.copies, film.files, first.ranking, host_count, first.domains).targets;
  const auto is_poor_choice = [&film](const HostId& host) {
    const HostCopy& copy = film.copies.at(host);
    return !copy.uses_library() && (copy.is_room_claimed || is_nearly_full(copy, film.files));
  };
  if (targets.size() < first.get_required_count() || std::ranges::any_of(targets, is_poor_choice) ||
      (was_kept && !is_whole())) {
    co_await surveyor.ask_hosts(context.hosts.rank_reachable_storage_hosts(film.id.value, candidate_host_count));
  }
  if (was_kept && !is_whole()) {
    // A new owner has yet to get the reports of the holders that drain.
    std::vector<HostId> holders = context.hosts.rank_possible_holders(film.id.value, candidate_host_count);
    std::erase_if(holders, std::not_fn(context.make_reachability_filter()));
    co_await surveyor.ask_hosts(std::move(holders));
  }
  co_return surveyor.summarize(was_kept, host_count);
}

std::uint64_t compute_hosts_digest(const LibraryContext& context, const LibraryFilm& film) {
  const HostDirectory& directory = context.hosts;
  std::vector<HostId> hosts = directory.rank_with_held_hosts(film.id.value, candidate_host_count);
  std::ranges::copy(directory.rank_reachable_storage_hosts(film.id.value, candidate_host_count),
                    std::back_inserter(hosts));
  std::ranges::copy(std::views::keys(film.copies), std::back_inserter(hosts));
  hosts.push_back(directory.get_local_host().id);
  Json states = {std::min(directory.get_fleet_size(), 2 * candidate_host_count),
                 std::min(directory.get_remaining_fleet_size(), 2 * candidate_host_count),
                 directory.is_fleet_size_known()};
  for (const HostId& host : hosts) {
    const auto info = directory.get_hosts().find(host);
    states.push_back(info == directory.get_hosts().end()
                         ? Json{host, directory.get_held_hosts().contains(host)}
                         : Json{host, directory.get_incarnation(host), directory.is_reachable(host),
                                info->second.is_draining, info->second.is_sick});
  }
  return compute_checksum(dump_json(states));
}

}  // namespace playhead
