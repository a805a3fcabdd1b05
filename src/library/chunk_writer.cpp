#include "library/chunk_writer.hpp"

#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr Duration store_timeout = 30s;
constexpr std::size_t download_permit_count = 8;
/// After this many chunks, the film to repair is chosen again.
constexpr int chunks_per_batch = 32;

Duration compute_transfer_time(std::int64_t size, std::int64_t bytes_per_second) {
  return from_seconds(static_cast<double>(size) / static_cast<double>(bytes_per_second));
}

}  // namespace

ChunkWriter::ChunkWriter(const LibraryContext& context, LibraryKeeper& keeper, ChunkReader& reader,
                         std::int64_t repair_bytes_per_second)
    : context_(context),
      keeper_(keeper),
      reader_(reader),
      repair_bytes_per_second_(repair_bytes_per_second),
      download_permits_(context.loop, download_permit_count),
      repair_added_(context.loop),
      keeper_subscription_(keeper.subscribe([this](const std::shared_ptr<LibraryFilm>& film) {
        if (find_missing_chunk(*film)) {
          repairs_[film->id] = film;
          repair_added_.notify_all();
        }
      })) {
  context.rpc.register_method(schedule_transfer_method,
                              [this](NoMessage, const RpcContext&) { return schedule_transfer(1); });
  context.loop.supervise("library.repair_films", [this] { return repair_films(); });
}

Task<> ChunkWriter::write_chunk(std::shared_ptr<LibraryFilm> film, SourceFile file, SegmentIndex chunk, Bytes bytes) {
  const TimePoint time = std::max(next_download_time_, context_.loop.now());
  next_download_time_ = time + compute_transfer_time(std::ssize(bytes), context_.options.bytes_per_second);
  co_await context_.loop.sleep_for(time - context_.loop.now());
  const SegmentKey key{file.make_track({film->id}), chunk};
  const ChecksummedBytes content = co_await run_blocking(context_.loop, [&] { return attach_checksum(key, bytes); });
  co_await send_to_targets(*film, file, chunk, content);
}

std::optional<ChunkWriter::MissingChunk> ChunkWriter::find_missing_chunk(const LibraryFilm& film) const {
  for (const HostId& target : film.targets) {
    for (const SourceFile& file : film.files) {
      const SegmentSet stored =
          list_readable_chunks(film.copies, file, [&target](const HostId& host) { return host == target; });
      for (const SegmentRange range : film.list_readable(file, context_.make_reachability_filter())) {
        if (const SegmentIndex chunk = stored.find_first_missing(range.begin); chunk < range.end) {
          return MissingChunk{file, chunk};
        }
      }
    }
  }
  return std::nullopt;
}

Task<> ChunkWriter::repair_films() {
  auto& gauge = get_gauge("playhead_library_repair_films", "The films of which this host is making a missing copy.");
  const auto get_copy_count = [](const auto& entry) {
    return entry.second->status.value_or(SourceStatus()).copy_count;
  };
  while (true) {
    gauge.Set(static_cast<double>(repairs_.size()));
    if (repairs_.empty()) {
      co_await repair_added_.wait();
      continue;
    }
    const std::shared_ptr<LibraryFilm> film = std::ranges::min_element(repairs_, {}, get_copy_count)->second;
    for (int count = 0; count < chunks_per_batch; ++count) {
      const std::optional<MissingChunk> missing = find_missing_chunk(*film);
      if (!missing) {
        std::erase_if(repairs_, [&film](const auto& entry) { return entry.second == film; });
        break;
      }
      co_await repair_chunk(film, *missing);
    }
  }
}

Task<> ChunkWriter::repair_chunk(std::shared_ptr<LibraryFilm> film, MissingChunk missing) {
  const auto& [file, chunk] = missing;
  const SegmentKey key{file.make_track({film->id}), chunk};
  const OptionalSegment content = co_await read_for_repair(key, reader_.list_holders(file, film->copies, chunk));
  if (!content) {
    keeper_.record_unreadable_chunk(*film, key);
    co_await context_.loop.sleep_for(compute_transfer_time(source_chunk_size, repair_bytes_per_second_));
    co_return;
  }
  const auto is_recipient = [&](const HostId& host) {
    return !context_.hosts.is_local(host) && !film->copies[host].contains(missing.file, missing.chunk);
  };
  if (const std::int64_t recipient_count = std::ranges::count_if(film->targets, is_recipient)) {
    co_await context_.loop.sleep_for(schedule_transfer(recipient_count));
  }
  co_await send_to_targets(*film, file, chunk, *content);
}

Duration ChunkWriter::schedule_transfer(std::int64_t chunk_count) {
  const TimePoint time = std::max(next_transfer_time_, context_.loop.now());
  next_transfer_time_ = time + compute_transfer_time(chunk_count * source_chunk_size, repair_bytes_per_second_);
  return time - context_.loop.now();
}

Task<OptionalSegment> ChunkWriter::read_for_repair(SegmentKey key, std::vector<ChunkReader::Holder> holders) {
  for (const ChunkReader::Holder& holder : holders) {
    if (!context_.hosts.is_local(holder.host)) {
      const auto delay =
          co_await context_.hosts.try_call(holder.host, schedule_transfer_method, {}, {library_call_timeout});
      co_await context_.loop.sleep_for(delay.value_or(Duration()));
    }
    if (OptionalSegment content = co_await reader_.read_chunk(key, holder)) {
      co_return content;
    }
  }
  co_return std::nullopt;
}

Task<> ChunkWriter::send_to_targets(LibraryFilm& film, SourceFile file, SegmentIndex chunk, ChecksummedBytes content) {
  const SegmentKey key{file.make_track({film.id}), chunk};
  const WithPayload<ChunkHeader> request{{key, content.checksum, film.source.value_or(SourceId())}, content.bytes};
  std::map<HostId, Future<std::optional<NoMessage>>> replies;
  for (const HostId& host : film.targets) {
    if (!film.copies[host].contains(file, chunk)) {
      replies.emplace(
          host, start_task(context_.loop, context_.hosts.try_call(host, store_chunk_method, request,
                                                                  {store_timeout, {}, TrafficClass::background})));
    }
  }
  for (const auto& [host, reply] : replies) {
    co_await reply.get();
  }
  // All copies enter the view at once, so that a film's last chunk does not make it degraded for a moment.
  for (const auto& [host, reply] : replies) {
    if (reply.get_result()) {
      keeper_.record_stored_chunk(film, host, key);
    } else {
      keeper_.record_failed_target(film, host);
    }
  }
  keeper_.announce_change(film);
}

}  // namespace playhead
