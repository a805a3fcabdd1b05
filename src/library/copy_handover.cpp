#include "library/copy_handover.hpp"

#include <ranges>

namespace playhead {
namespace {

bool has_chunks(const HostCopy& copy, const CopyChunks& chunks, const SourceFile& file) {
  const auto needed = chunks.find(file.get_name());
  const SegmentSet* const stored = copy.find_chunks(file);
  return needed == chunks.end() ||
         (stored != nullptr &&
          std::ranges::all_of(needed->second, [stored](SegmentRange range) { return stored->contains(range); }));
}

/// Returns nullopt if `host` does not answer. One of release 0.4.0 adopts nothing, but may have the copy already.
Task<std::optional<AdoptionState>> request_adoption(const LibraryContext& context, HostId host,
                                                    AdoptionRequest request) {
  try {
    co_return co_await context.rpc.call(host, adopt_copy_method, request, {library_call_timeout});
  } catch (const Error& error) {
    context.hosts.report_call_error(host, error);
    if (error.get_code() != ErrorCode::protocol_mismatch) {
      co_return std::nullopt;
    }
  }
  const VerifyCopyRequest verification{request.copy.film, request.maximum_age, request.copy.source};
  const auto copy = co_await context.hosts.try_call(host, verify_copy_method, verification, {library_call_timeout});
  if (!copy) {
    co_return std::nullopt;
  }
  if (copy->chunks != request.chunks || copy->is_disk_failing ||
      !copy->has_pins(list_copy_pins(request.copy, request.manifest.entry).pins)) {
    co_return AdoptionState::refused;
  }
  co_return copy->is_verified ? AdoptionState::held : AdoptionState::pending;
}

}  // namespace

Task<std::int64_t> CopyHandover::hand_over_films() {
  const std::int64_t count = co_await tracker_.hand_over_items(co_await list_items(false));
  are_films_safe_ = count == 0;
  co_return count;
}

Task<std::int64_t> CopyHandover::hand_over_trash() {
  std::vector<HandoverTracker::Item> items = co_await list_items(true);
  if (!are_films_safe_) {
    co_return std::ssize(items);
  }
  co_return co_await tracker_.hand_over_items(std::move(items));
}

Task<std::vector<HandoverTracker::Item>> CopyHandover::list_items(bool is_trash) {
  start_time_ = std::min(start_time_, context_.loop.now());
  co_await store_.wait_until_loaded();
  std::vector<HandoverTracker::Item> items;
  for (const auto& [copy, stored] : store_.get_copies()) {
    if (stored.size_bytes > 0 && (is_trash ? is_in_trash(stored.retention) : stored.retention == Retention::pinned)) {
      const Json content = {stored.chunks, manifests_.get_synced_pins(copy), is_trash};
      items.push_back({fmt::format("{}/{}/{:016x}", copy.film, copy.source, compute_checksum(dump_json(content))),
                       std::bind_front(&CopyHandover::hand_over_copy, this, copy, stored)});
    }
  }
  co_return items;
}

Task<CopyHandover::Holders> CopyHandover::hand_over_copy(CopyKey copy, SourceStore::Copy stored) {
  const std::shared_ptr<const FilmSummary> record = context_.catalogue.find_summary(copy.film);
  if (record && stored.retention == Retention::pinned &&
      (copy.source.value.empty() || find_source_id(*record).value_or(copy.source) == copy.source)) {
    const std::optional<FilmLocation> location = co_await context_.hosts.try_call(
        find_film_owner(context_.hosts, *record), locate_film_method, copy.film, {library_call_timeout});
    if (!location) {
      co_return std::nullopt;
    }
    const auto is_target = [this](const auto& entry) {
      return entry.second.is_reserved && context_.hosts.is_staying(entry.first);
    };
    const auto target_count = std::ranges::count_if(location->copies, is_target);
    if (location->file &&
        (record->was_kept || (record->state != FilmState::failed &&
                              std::cmp_greater_equal(target_count, tracker_.get_required_copy_count())))) {
      co_return co_await verify_replacements(copy, stored.chunks, *location);
    }
  }
  co_return co_await offer_copy(copy, stored.chunks, tracker_.get_required_copy_count(),
                                context_.loop.now() - start_time_);
}

std::vector<HostId> CopyHandover::list_replacements(const FilmId& film, const CopyChunks& chunks,
                                                    const FilmLocation& location, const HostCopies& copies) const {
  const std::set<PinId> pins = context_.list_required_pins(film);
  std::vector<HostId> hosts;
  for (const auto& [host, copy] : copies) {
    if (context_.hosts.is_staying(host) && !copy.is_cached && !copy.is_disk_failing && copy.has_pins(pins) &&
        has_chunks(copy, chunks, *location.file) &&
        std::ranges::all_of(location.sidecar_files, std::bind_front(has_chunks, std::cref(copy), std::cref(chunks)))) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

Task<CopyHandover::Holders> CopyHandover::verify_replacements(CopyKey copy, CopyChunks chunks, FilmLocation location) {
  HostCopies verified_copies;
  for (const HostId& host : list_replacements(copy.film, chunks, location, location.copies)) {
    const VerifyCopyRequest request{copy.film, context_.loop.now() - start_time_, copy.source};
    if (const auto reply = co_await context_.hosts.try_call(host, verify_copy_method, request, {library_call_timeout});
        reply && reply->is_verified) {
      verified_copies[host] = *reply;
    }
  }
  const std::vector<HostId> holders = list_replacements(copy.film, chunks, location, verified_copies);
  co_return holders.size() >= tracker_.get_required_copy_count() ? Holders(holders) : std::nullopt;
}

Task<std::vector<HostId>> CopyHandover::rank_adopters(CopyKey copy) {
  std::vector<std::pair<HostId, Future<std::optional<HostCopy>>>> replies;
  for (const HostId& host : context_.hosts.rank_reachable_storage_hosts(copy.film.value, candidate_host_count)) {
    if (context_.hosts.is_staying(host)) {
      const CopyQuery query{.film = copy.film, .source = copy.source};
      replies.emplace_back(host, start_task(context_.loop, context_.hosts.try_call(host, describe_copy_method, query,
                                                                                   {library_call_timeout})));
    }
  }
  std::multimap<std::int64_t, HostId, std::greater<>> hosts_by_size;
  for (const auto& [host, reply] : replies) {
    hosts_by_size.emplace(sum_chunk_sizes((co_await reply.get()).value_or(HostCopy()).chunks), host);
  }
  const auto hosts = std::views::values(hosts_by_size);
  co_return context_.hosts.spread_hosts(copy.film.value, {hosts.begin(), hosts.end()});
}

Task<CopyHandover::Holders> CopyHandover::offer_copy(CopyKey copy, CopyChunks chunks, std::size_t required_count,
                                                     Duration maximum_age) {
  const std::optional<Manifest> manifest = manifests_.find_manifest(copy);
  if (!manifest) {
    co_return std::nullopt;
  }
  const TimePoint earliest_time = context_.loop.now() - maximum_age;
  std::vector<HostId> holders;
  std::size_t pending_count = 0;
  bool has_silent_host = false;
  for (const HostId& host : co_await rank_adopters(copy)) {
    if (holders.size() + pending_count == required_count) {
      break;
    }
    const AdoptionRequest request{copy, chunks, *manifest, context_.loop.now() - earliest_time};
    const auto state = co_await request_adoption(context_, host, request);
    has_silent_host = has_silent_host || !state;
    pending_count += state == AdoptionState::pending ? 1 : 0;
    if (state == AdoptionState::held) {
      holders.push_back(host);
    }
  }
  const bool is_safe = holders.size() == required_count || (!holders.empty() && pending_count == 0 && !has_silent_host);
  co_return is_safe ? Holders(holders) : std::nullopt;
}

}  // namespace playhead
