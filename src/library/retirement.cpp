#include "library/retirement.hpp"

#include <ranges>

#include "library/library_protocol.hpp"

namespace playhead {
namespace {

bool has_chunks(const HostCopy& copy, const CopyChunks& chunks, const SourceFile& file) {
  const auto needed = chunks.find(file.get_name());
  const SegmentSet* const stored = copy.find_chunks(file);
  return needed == chunks.end() ||
         (stored != nullptr &&
          std::ranges::all_of(needed->second, [stored](SegmentRange range) { return stored->contains(range); }));
}

Task<bool> has_enough_copies(const LibraryContext& context, std::shared_ptr<const FilmSummary> record,
                             CopyChunks chunks, std::size_t copy_count) {
  const std::optional<FilmLocation> location = co_await context.hosts.try_call(
      find_film_owner(context.hosts, *record), locate_film_method, record->id, {library_call_timeout});
  if (!location || !location->file) {
    co_return false;
  }
  const std::set<PinId> pins = context.list_required_pins(record->id);
  const auto is_replacement = [&](const auto& entry) {
    const auto& [host, copy] = entry;
    return !context.hosts.is_local(host) && context.hosts.is_reachable(host) &&
           !context.hosts.get_hosts().at(host).is_draining && !copy.is_cached && !copy.is_disk_failing &&
           copy.has_pins(pins) && has_chunks(copy, chunks, *location->file) &&
           std::ranges::all_of(location->sidecar_files,
                               std::bind_front(has_chunks, std::cref(copy), std::cref(chunks)));
  };
  co_return std::cmp_greater_equal(std::ranges::count_if(location->copies, is_replacement), copy_count);
}

/// For a copy that is not the source of a listed film. It has no owner, so repair does not replicate it.
Task<bool> has_other_holder(const LibraryContext& context, CopyKey copy, std::int64_t size_bytes) {
  const std::vector<CopyQuery> queries{{copy.film, size_bytes, copy.source}};
  for (const HostId& host : context.hosts.rank_reachable_storage_hosts(copy.film.value, candidate_host_count)) {
    const auto info = context.hosts.get_hosts().find(host);
    if (context.hosts.is_local(host) || info == context.hosts.get_hosts().end() || info->second.is_draining) {
      continue;
    }
    const auto films = co_await context.hosts.try_call(host, find_whole_copies_method, queries, {library_call_timeout});
    if (films && films->contains(copy.film)) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<std::int64_t> count_films_awaiting_copies(const LibraryContext& context, SourceStore& store) {
  co_await store.wait_until_loaded();
  const auto remaining_count = static_cast<std::size_t>(
      std::ranges::count(std::views::values(context.hosts.get_hosts()), false, &HostInfo::is_draining));
  const std::size_t copy_count = std::max<std::size_t>(get_copy_count(remaining_count), 1);
  std::vector<Future<bool>> results;
  for (const auto& [copy, stored] : store.get_copies()) {
    if (stored.retention != Retention::pinned || stored.size_bytes == 0) {
      continue;
    }
    const std::shared_ptr<const FilmSummary> record = context.catalogue.find_summary(copy.film);
    if (record && (copy.source.value.empty() || find_source_id(*record).value_or(copy.source) == copy.source)) {
      results.push_back(start_task(context.loop, has_enough_copies(context, record, stored.chunks, copy_count)));
    } else {
      results.push_back(start_task(context.loop, has_other_holder(context, copy, stored.size_bytes)));
    }
  }
  std::int64_t awaiting_count = 0;
  for (const Future<bool>& result : results) {
    awaiting_count += co_await result.get() ? 0 : 1;
  }
  co_return awaiting_count;
}

}  // namespace playhead
