#include "source/replicated_source.hpp"

#include "core/hash.hpp"
#include "core/linked_stop_source.hpp"
#include "core/scope_exit.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace {

constexpr Duration update_interval = 500ms;
/// A replica host may have been unreachable, or another owner may have published chunks since.
constexpr Duration listing_interval = 30s;
constexpr Duration piece_read_timeout = 2s;
constexpr std::int64_t read_ahead_chunk_count = 4;
/// A larger file beside the film is a video that indexing has probed.
constexpr std::int64_t maximum_sidecar_size = 64 << 20;

}  // namespace

ReplicatedSource::ReplicatedSource(EventLoop& loop, SegmentService& segments, FilmId film,
                                   std::optional<int> file_index, std::shared_ptr<FilmSource> swarm_source)
    : loop_(loop),
      segments_(segments),
      film_(std::move(film)),
      file_index_(file_index),
      swarm_source_(std::move(swarm_source)) {}

Task<> ReplicatedSource::replicate_chunks(PublicationGate gate, bool is_film_file) {
  const std::stop_token closed = closed_.get_token();
  try {
    size_ = (co_await wait_for_metadata(closed)).size;
    track_ = make_source_track(film_, file_index_, size_);
    const std::stop_token stop = is_film_file ? closed : std::stop_token();
    for (TimePoint listed_at; size_ > 0 && (is_film_file || size_ <= maximum_sidecar_size);) {
      if (needs_listing_ || (loop_.now() > listed_at + listing_interval && !replicated_.contains({0, size_}))) {
        co_await list_chunks();
        listed_at = loop_.now();
      }
      if (const auto chunk = find_publishable_chunk(); chunk && co_await gate(stop)) {
        co_await publish_chunk(*chunk);
      } else if (closed.stop_requested()) {
        co_return;
      } else {
        co_await closing_.wait(loop_.now() + update_interval, stop);
      }
    }
  } catch (const Error& error) {
    // The readers learn of a source that has failed or been removed.
    if (is_retryable(error.get_code()) && error.get_code() != ErrorCode::cancelled) {
      throw;
    }
  }
}

void ReplicatedSource::close() {
  demands_.clear();
  set_background_demands({});
  closed_.request_stop();
  closing_.notify_all();
}

Task<> ReplicatedSource::list_chunks() {
  needs_listing_ = true;
  const SegmentSet chunks = co_await segments_.list_saved(track_, find_source_chunks({0, size_}));
  needs_listing_ = false;
  const ByteSet previous = replicated_;
  for (const SegmentRange range : chunks) {
    replicated_.insert(get_source_chunk_range(range, size_));
  }
  if (replicated_ != previous) {
    forward_demands();
    std::exchange(chunks_found_, {}).request_stop();
    notify_status();
  }
}

std::optional<SegmentIndex> ReplicatedSource::find_publishable_chunk() const {
  for (const ByteRange verified : swarm_source_->get_status().verified) {
    for (const ByteRange gap : replicated_.find_gaps(verified)) {
      const SegmentIndex chunk((gap.begin + source_chunk_size - 1) / source_chunk_size);
      if (const ByteRange range = get_source_chunk_range({chunk, chunk + 1}, size_);
          !range.empty() && range.end <= gap.end) {
        return chunk;
      }
    }
  }
  return std::nullopt;
}

Task<> ReplicatedSource::publish_chunk(SegmentIndex chunk) {
  const ByteRange range = get_source_chunk_range({chunk, chunk + 1}, size_);
  // The read waits only if a piece has been evicted or damaged since.
  const std::stop_source timeout;
  const Subscription timer = loop_.schedule(loop_.now() + piece_read_timeout, [&timeout] { timeout.request_stop(); });
  try {
    std::string content = co_await read_verified({range, Urgency::speculative, no_deadline}, timeout.get_token());
    co_await segments_.publish({track_, chunk}, Bytes(std::move(content)));
    replicated_.insert(range);
  } catch (const Error& error) {
    if (!timeout.stop_requested() && error.get_code() != ErrorCode::disk_full) {
      throw;
    }
  }
}

void ReplicatedSource::set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) {
  demands_ = std::move(demands);
  playback_bytes_per_second_ = playback_bytes_per_second;
  forward_demands();
}

void ReplicatedSource::set_background_demands(std::vector<ByteDemand> demands) {
  background_demands_ = std::move(demands);
  forward_demands();
}

void ReplicatedSource::forward_demands() {
  if (closed_.stop_requested()) {
    return;
  }
  std::vector<ByteDemand> remaining;
  for (const auto* demands : {&demands_, &background_demands_}) {
    for (const ByteDemand& demand : *demands) {
      for (const ByteRange gap : replicated_.find_gaps(demand.range)) {
        remaining.push_back({gap, demand.urgency, demand.deadline});
      }
    }
  }
  swarm_source_->set_demands(std::move(remaining), playback_bytes_per_second_);
}

template <typename T>
Task<std::optional<T>> ReplicatedSource::wait_for_swarm(Urgency urgency, std::function<Task<T>(std::stop_token)> call,
                                                        std::stop_token stop) {
  const int urgent_count = urgency == Urgency::speculative ? 0 : 1;
  urgent_call_count_ += urgent_count;
  const ScopeExit on_exit([this, urgent_count] { urgent_call_count_ -= urgent_count; });
  const std::stop_token chunks_found = chunks_found_.get_token();
  try {
    const LinkedStopSource any_stop(stop, chunks_found);
    co_return co_await call(any_stop.get_token());
  } catch (const Error&) {
    if (stop.stop_requested() || !chunks_found.stop_requested()) {
      throw;
    }
  }
  co_return std::nullopt;
}

Task<SourceChunk> ReplicatedSource::read(ByteDemand demand, bool allow_unverified, std::stop_token stop) {
  const auto read_from_swarm = [&](std::stop_token call_stop) {
    // The swarm is not asked for the bytes after the first replicated one.
    const std::vector<ByteRange> gaps = replicated_.find_gaps(demand.range);
    const bool is_missing = !gaps.empty() && gaps.front().begin == demand.range.begin;
    return swarm_source_->read({is_missing ? gaps.front() : demand.range, demand.urgency, demand.deadline},
                               allow_unverified, std::move(call_stop));
  };
  while (true) {
    const std::int64_t offset = demand.range.begin;
    if (!demand.range.empty() && replicated_.contains(offset) &&
        !swarm_source_->get_status().verified.contains(offset)) {
      if (Bytes bytes = co_await read_from_fleet(demand.range, stop); !bytes.empty()) {
        co_return SourceChunk{std::move(bytes)};
      }
    } else if (auto chunk = co_await wait_for_swarm<SourceChunk>(demand.urgency, read_from_swarm, stop)) {
      co_return *std::move(chunk);
    }
  }
}

Task<Bytes> ReplicatedSource::read_from_fleet(ByteRange range, std::stop_token stop) {
  const SegmentRange chunks = find_source_chunks(range.intersect({0, size_}));
  for (SegmentIndex next = chunks.begin + 1; next < std::min(chunks.end, chunks.begin + 1 + read_ahead_chunk_count);
       ++next) {
    if (replicated_.contains(next.value * source_chunk_size)) {
      loop_.spawn(segments_.prefetch({track_, next}));
    }
  }
  const ByteRange chunk_range = get_source_chunk_range({chunks.begin, chunks.begin + 1}, size_);
  const std::optional<Bytes> bytes =
      co_await start_task(loop_, segments_.fetch({track_, chunks.begin}, {})).get(no_deadline, std::move(stop));
  if (!bytes || std::ssize(*bytes) != chunk_range.size()) {
    replicated_.erase(chunk_range);
    needs_listing_ = true;
    forward_demands();
    co_return Bytes();
  }
  const ByteRange part = range.intersect(chunk_range);
  co_return bytes->slice(part.begin - chunk_range.begin, part.size());
}

Task<std::string> ReplicatedSource::read_verified(ByteDemand demand, std::stop_token stop) {
  std::string content;
  while (!demand.range.empty()) {
    const Bytes bytes = (co_await read(demand, false, stop)).bytes;
    content += bytes.view();
    demand.range.begin = bytes.empty() ? demand.range.end : demand.range.begin + std::ssize(bytes);
  }
  co_return content;
}

Task<bool> ReplicatedSource::verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                                    std::stop_token stop) {
  const auto is_replicated = [this](const ReadChecksum& read) {
    return replicated_.find_gaps(read.range) != std::vector{read.range};
  };
  const auto verify_in_swarm = [&](std::stop_token call_stop) {
    return swarm_source_->verify(read_checksums, urgency, deadline, std::move(call_stop));
  };
  while (true) {
    const auto replicated = std::ranges::find_if(read_checksums, is_replicated);
    if (replicated != read_checksums.end()) {
      if (compute_checksum(co_await read_verified({replicated->range, urgency, deadline}, stop)) !=
          replicated->checksum) {
        co_return false;
      }
      read_checksums.erase(replicated);
    } else if (const auto is_verified = co_await wait_for_swarm<bool>(urgency, verify_in_swarm, stop)) {
      co_return *is_verified;
    }
  }
}

SwarmStatus ReplicatedSource::get_status() const {
  SwarmStatus status = swarm_source_->get_status();
  for (const ByteRange range : replicated_) {
    status.verified.insert(range);
  }
  return status;
}

bool ReplicatedSource::has_waiting_viewer() const {
  return std::ranges::count(demands_, Urgency::waiting, &ByteDemand::urgency) > 0;
}

bool ReplicatedSource::needs_swarm() const {
  const SwarmStatus status = get_status();
  const auto is_pending = [&status](const ByteDemand& demand) {
    return demand.urgency != Urgency::speculative && !status.verified.contains(demand.range);
  };
  return status.peer_count > 0 && !status.is_unavailable &&
         (urgent_call_count_ > 0 || std::ranges::any_of(demands_, is_pending));
}

}  // namespace playhead
