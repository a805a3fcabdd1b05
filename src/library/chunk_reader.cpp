#include "library/chunk_reader.hpp"

namespace playhead {
namespace {

constexpr std::size_t cached_chunk_count = 24;
/// A playing viewer's next segment, which begins in the same chunk, follows within this time.
constexpr Duration cache_lifetime = 5s;
constexpr std::int64_t read_ahead_chunk_count = 4;

Task<Bytes> wait_for_slice(Future<OptionalSegment> read, ByteRange chunk_range, ByteRange range, std::stop_token stop) {
  const OptionalSegment chunk = co_await read.get(no_deadline, std::move(stop));
  const ByteRange part = range.intersect(chunk_range);
  co_return chunk&& std::ssize(chunk->bytes) == chunk_range.size()
      ? chunk->bytes.slice(part.begin - chunk_range.begin, part.size())
      : Bytes();
}

}  // namespace

ChunkReader::ChunkReader(const LibraryContext& context, SourceStore& store)
    : context_(context),
      store_(store),
      tree_(context, store),
      cache_(context.loop, cached_chunk_count, cache_lifetime) {}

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
  OptionalSegment chunk = co_await tree_.read_chunk(key, std::move(holders));
  if (!chunk) {
    cache_.erase(key);
  }
  co_return chunk;
}

}  // namespace playhead
