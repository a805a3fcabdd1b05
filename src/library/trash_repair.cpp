#include "library/trash_repair.hpp"

#include <ranges>

namespace playhead {
namespace {

constexpr std::size_t trash_copy_count = 2;

}  // namespace

Task<> TrashRepair::repair_periodically() {
  co_await store_.wait_until_loaded();
  for (std::set<CopyKey> single_copies;;) {
    co_await context_.loop.sleep_for(context_.options.check_interval);
    // Nothing deletes a surplus copy of the trash, so a holder that only restarts must not cause one.
    const std::set<CopyKey> previous_single_copies = std::exchange(single_copies, {});
    const auto keys = std::views::keys(store_.get_copies());
    for (const CopyKey& copy : std::vector(keys.begin(), keys.end())) {
      const SourceStore::Copy* const stored = store_.find_copy(copy);
      if (stored == nullptr || stored->size_bytes == 0 || !is_in_trash(stored->retention)) {
        continue;
      }
      const CopyChunks chunks = stored->chunks;
      if (co_await has_other_holder(copy, stored->size_bytes)) {
        continue;
      }
      single_copies.insert(copy);
      if (previous_single_copies.contains(copy)) {
        std::ignore =
            co_await handover_.offer_copy(copy, chunks, trash_copy_count - 1, context_.options.check_interval);
      }
    }
  }
}

Task<bool> TrashRepair::has_other_holder(CopyKey copy, std::int64_t size_bytes) {
  HostDirectory& hosts = context_.hosts;
  if (!hosts.get_silent_sites().empty() && hosts.count_held_copies(copy.film.value, trash_copy_count) > 0) {
    co_return true;
  }
  const std::vector<CopyQuery> queries{{copy.film, size_bytes, copy.source}};
  for (const HostId& host : hosts.rank_possible_holders(copy.film.value, candidate_host_count)) {
    if (!hosts.is_local(host)) {
      const auto films = co_await hosts.try_call(host, find_whole_copies_method, queries, {library_call_timeout});
      if (films && !films->empty()) {
        co_return true;
      }
    }
  }
  co_return false;
}

}  // namespace playhead
