#include "library/chunk_reader.hpp"

#include "cluster/hedged_search.hpp"

namespace playhead {
namespace {

constexpr std::size_t cached_chunk_count = 24;
constexpr std::int64_t read_ahead_chunk_count = 4;
constexpr Duration read_timeout = 10s;
constexpr Duration hedge_delay = 300ms;

Task<Bytes> wait_for_slice(Future<OptionalSegment> read, ByteRange chunk_range, ByteRange range, std::stop_token stop) {
  const OptionalSegment chunk = co_await read.get(no_deadline, std::move(stop));
  const ByteRange part = range.intersect(chunk_range);
  co_return chunk&& std::ssize(chunk->bytes) == chunk_range.size()
      ? chunk->bytes.slice(part.begin - chunk_range.begin, part.size())
      : Bytes();
}

}  // namespace

ChunkReader::ChunkReader(const LibraryContext& context, SourceStore& store)
    : context_(context), store_(store), tree_(context), cache_(cached_chunk_count) {}

Task<Bytes> ChunkReader::read_range(const FilmId& film, const SourceFile& file, const HostCopies& copies,
                                    ByteRange range, std::stop_token stop) {
  const TrackKey track = file.make_track({film, file.concatenation});
  const SegmentRange chunks = find_source_chunks(range);
  const Future<OptionalSegment> read = start_read({track, chunks.begin}, list_holders(file, copies, chunks.begin));
  for (SegmentIndex next = chunks.begin + 1; next < std::min(chunks.end, chunks.begin + 1 + read_ahead_chunk_count);
       ++next) {
    if (std::vector<Holder> holders = list_holders(file, copies, next); !holders.empty()) {
      start_read({track, next}, std::move(holders));
    }
  }
  return wait_for_slice(read, file.get_range(chunks.begin), range, std::move(stop));
}

std::vector<ChunkReader::Holder> ChunkReader::list_holders(const SourceFile& file, const HostCopies& copies,
                                                           SegmentIndex chunk) const {
  std::vector<HostId> hosts;
  for (const auto& [host, copy] : copies) {
    if (copy.contains(file, chunk) && context_.hosts.is_reachable(host)) {
      hosts.push_back(host);
    }
  }
  // The chunks of a film that many hosts read are spread over its nearest holders.
  std::ranges::rotate(hosts, hosts.begin() + chunk.value % std::max(std::ssize(hosts), 1L));
  std::vector<Holder> holders;
  for (const HostId& host : context_.hosts.sort_by_proximity(std::move(hosts))) {
    holders.push_back({host, copies.at(host).source});
  }
  return holders;
}

FilmLocation ChunkReader::locate_local_copy(const FilmId& film) const {
  const auto record = context_.catalogue.find_summary(film);
  const std::optional<SourceId> source = record ? find_source_id(*record) : std::nullopt;
  const SourceStore::Copy* copy = source ? store_.find_copy({film, *source}) : nullptr;
  if (copy == nullptr) {
    return {};
  }
  HostCopy local{.chunks = copy->chunks};
  local.source = source;
  return {SourceFile{.index = record->source->file_index,
                     .size = record->source->size,
                     .concatenation = record->source->appended_file_indexes.empty() ? SourceId() : *source},
          {{context_.rpc.get_local_host(), std::move(local)}}};
}

Future<OptionalSegment> ChunkReader::start_read(const SegmentKey& key, std::vector<Holder> holders) {
  std::optional<Future<OptionalSegment>> read = cache_.find(key);
  if (!read) {
    read = start_task(context_.loop, read_into_cache(key, std::move(holders)));
    cache_.insert(key, *read, 1);
  }
  return *read;
}

Task<OptionalSegment> ChunkReader::read_into_cache(SegmentKey key, std::vector<Holder> holders) {
  OptionalSegment chunk = co_await read_from_any(key, holders);
  if (!chunk) {
    cache_.erase(key);
  }
  co_return chunk;
}

Task<OptionalSegment> ChunkReader::read_from_any(const SegmentKey& key, const std::vector<Holder>& holders) {
  const auto is_remote_copy = [&](const Holder& holder) {
    return holder.source && holder.source == holders.front().source && !context_.hosts.is_local(holder.host);
  };
  if (!holders.empty() && std::ranges::all_of(holders, is_remote_copy)) {
    std::vector<HostId> hosts;
    std::ranges::transform(holders, std::back_inserter(hosts), &Holder::host);
    SegmentKey copy_key = key;
    copy_key.track.profile = CopyKey{key.track.film, *holders.front().source}.get_profile();
    return tree_.read_chunk(std::move(copy_key), std::move(hosts));
  }
  std::vector<SearchAttempt<ChecksummedBytes>> attempts;
  attempts.reserve(holders.size());
  for (const Holder& holder : holders) {
    attempts.emplace_back(std::bind_front(&ChunkReader::read_from_host, this, key, holder, TrafficClass::bulk));
  }
  return search_with_hedging(context_.loop, std::move(attempts), hedge_delay);
}

Task<OptionalSegment> ChunkReader::read_from_host(SegmentKey key, Holder holder, TrafficClass traffic,
                                                  std::stop_token stop) {
  key.track.profile = CopyKey{key.track.film, holder.source.value_or(SourceId())}.get_profile();
  // CopyHolder finds the copy that a key without a source means.
  if (context_.hosts.is_local(holder.host) && key.track.profile != source_chunk_profile) {
    try {
      co_return co_await store_.read_chunk(key);
    } catch (const std::system_error&) {
      // The store has logged it.
      co_return std::nullopt;
    }
  }
  const RpcCallOptions options{read_timeout, std::move(stop), traffic};
  const auto reply = co_await (holder.source ? context_.hosts.try_call(holder.host, read_chunk_method, key, options)
                                             : context_.hosts.try_call(holder.host, copy_method, {key, true}, options));
  co_return reply ? co_await receive_segment(context_.loop, key, *reply) : std::nullopt;
}

}  // namespace playhead
