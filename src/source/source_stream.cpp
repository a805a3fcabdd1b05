#include "source/source_stream.hpp"

#include <numeric>

#include "coordination/protocol.hpp"
#include "core/hash.hpp"
#include "core/linked_stop_source.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr std::int64_t maximum_fetch_size = 32 << 20;
/// Prefetches are ignored beyond these limits on the requested bytes.
constexpr std::int64_t maximum_prefetch_size = 2 * maximum_fetch_size;
constexpr std::int64_t maximum_prefetch_range_count = 4096;
/// A larger buffer is cleared.
constexpr std::int64_t maximum_buffer_size = 4 * maximum_fetch_size;

/// A read returns a longer prefix by itself, because copying costs more than the further read.
constexpr std::size_t maximum_joined_prefix_size = 64 << 10;

/// Longer than an owner takeover.
constexpr Duration outage_timeout = 10s;

std::int64_t count_bytes(const ByteSet& set) {
  return std::transform_reduce(set.begin(), set.end(), std::int64_t{0}, std::plus(), std::mem_fn(&ByteRange::size));
}

ByteRange limit_size(ByteRange range) {
  return {range.begin, range.begin + std::min(range.size(), maximum_fetch_size)};
}

}  // namespace

SourceStream::SourceStream(EventLoop& loop, SourceService& service, Parameters parameters, SourceRoute route)
    : loop_(loop),
      service_(service),
      parameters_(std::move(parameters)),
      route_(std::move(route)),
      fetch_progress_(loop) {}

Task<Bytes> SourceStream::read(ByteRange range, std::stop_token stop) {
  const ByteRange file{0, parameters_.source_size};
  if (range.empty() || !file.contains(range.begin)) {
    throw std::out_of_range(fmt::format("cannot read [{}, {}) of {} bytes", range.begin, range.end, file.end));
  }
  if (count_bytes(buffered_) > maximum_buffer_size) {
    clear_buffer();
  }
  const bool is_expected = parameters_.expected_range.contains(range.begin);
  range = limit_size(range.intersect(is_expected ? parameters_.expected_range : file));
  start_fetches({range.begin, is_expected ? parameters_.expected_range.end : range.end});
  last_read_offset_ = range.begin;
  if (!buffered_.contains(range.begin)) {
    co_await wait_for_byte(range.begin, stop);
  }
  const auto [bytes, is_verified] = get_buffered_prefix(range);
  if (!is_verified) {
    read_checksums_.push_back({{range.begin, range.begin + std::ssize(bytes)}, compute_checksum(bytes.view())});
  }
  co_return bytes;
}

void SourceStream::prefetch(ByteRange range) {
  if (count_bytes(requested_) < maximum_prefetch_size &&
      std::ranges::distance(requested_) < maximum_prefetch_range_count) {
    start_fetches(range.intersect({0, parameters_.source_size}));
  }
}

void SourceStream::close() {
  closure_.request_stop();
  parameters_.on_fetch = nullptr;
  clear_buffer();
}

bool SourceStream::is_fetching(ByteRange range) const {
  return !fetch_failure_ && buffered_.find_gaps(range) != requested_.find_gaps(range);
}

void SourceStream::set_route(const SourceRoute& route) {
  if (std::exchange(route_, route) != route) {
    std::exchange(route_change_, {}).request_stop();
  }
}

Task<bool> SourceStream::verify(std::stop_token stop) {
  const std::int64_t read_count = verified_read_count_ + std::ssize(read_checksums_);
  std::vector<ReadChecksum> read_checksums;
  for (const SourceStream* stream = this; stream; stream = stream->predecessor_.get()) {
    read_checksums.insert(read_checksums.end(), stream->read_checksums_.begin(), stream->read_checksums_.end());
  }
  const auto call = [&](std::stop_token call_stop) {
    return service_.verify_reads(parameters_.film, route_, read_checksums, std::move(call_stop));
  };
  const TimePoint deadline =
      parameters_.verification_timeout ? loop_.now() + *parameters_.verification_timeout : no_deadline;
  if (!read_checksums.empty() && !co_await retry_call<bool>(call, deadline, stop)) {
    is_corrupt_ = true;
    co_return false;
  }
  // An overlapping call may have erased some of them.
  const std::int64_t erased_count = std::max(read_count - verified_read_count_, 0L);
  read_checksums_.erase(read_checksums_.begin(), read_checksums_.begin() + erased_count);
  verified_read_count_ += erased_count;
  predecessor_.reset();
  co_return true;
}

void SourceStream::start_fetches(ByteRange range) {
  for (const ByteRange gap : requested_.find_gaps(limit_size(range))) {
    requested_.insert(gap);
    loop_.spawn(fetch_range(shared_from_this(), gap));
  }
}

Task<> SourceStream::fetch_range(std::shared_ptr<SourceStream> self, ByteRange range) {
  const auto call = [&](std::stop_token stop) {
    return self->service_.read_range(self->parameters_.film, self->route_, range, self->parameters_.allow_unverified,
                                     std::move(stop));
  };
  while (!range.empty() && !self->fetch_failure_) {
    try {
      const auto chunk = co_await self->retry_call<SourceChunk>(call, no_deadline, self->closure_.get_token());
      if (chunk.bytes.empty()) {
        throw Error(ErrorCode::source_damaged, fmt::format("the source ends before offset {}", range.begin));
      }
      const std::int64_t offset = std::exchange(range.begin, range.begin + std::ssize(chunk.bytes));
      self->buffered_.insert({offset, range.begin});
      self->chunks_.emplace(offset, chunk);
    } catch (const std::exception& failure) {
      self->fetch_failure_ = std::make_exception_ptr(Error::from_exception(failure));
    }
    self->fetch_progress_.notify_all();
    if (self->parameters_.on_fetch) {
      self->parameters_.on_fetch();
    }
  }
}

Task<> SourceStream::wait_for_byte(std::int64_t offset, std::stop_token stop) {
  set_waiting(true);
  const ScopeExit end_of_wait([this] { set_waiting(false); });
  while (!buffered_.contains(offset)) {
    if (fetch_failure_) {
      std::rethrow_exception(fetch_failure_);
    }
    co_await fetch_progress_.wait(no_deadline, stop);
  }
}

SourceChunk SourceStream::get_buffered_prefix(ByteRange range) const {
  const auto size =
      static_cast<std::size_t>(std::min(range.end, buffered_.find_first_missing(range.begin)) - range.begin);
  auto chunk = std::prev(chunks_.upper_bound(range.begin));
  SourceChunk result{chunk->second.bytes.slice(range.begin - chunk->first, size), chunk->second.is_verified};
  if (result.bytes.size() < std::min(size, maximum_joined_prefix_size)) {
    std::string joined(result.bytes.view());
    for (++chunk; joined.size() < size; ++chunk) {
      joined += chunk->second.bytes.view().substr(0, size - joined.size());
      result.is_verified = result.is_verified && chunk->second.is_verified;
    }
    result.bytes = Bytes(std::move(joined));
  }
  return result;
}

void SourceStream::clear_buffer() {
  for (const ByteRange range : std::exchange(buffered_, {})) {
    requested_.erase(range);
  }
  chunks_.clear();
}

void SourceStream::set_waiting(bool is_waiting) {
  is_waiting_ = is_waiting;
  parameters_.on_waiting_change(is_waiting);
}

template <typename Result>
Task<Result> SourceStream::retry_call(std::function<Task<Result>(std::stop_token)> call, TimePoint deadline,
                                      std::stop_token stop) {
  ExponentialBackoff backoff = make_coordination_backoff();
  for (TimePoint outage_deadline = no_deadline; loop_.now() < deadline;) {
    const LinkedStopSource interruption(stop, route_change_.get_token());
    try {
      if (outage_deadline != no_deadline) {
        co_await backoff.wait(loop_, interruption.get_token());
      }
      co_return co_await call(interruption.get_token());
    } catch (const Error& error) {
      const bool is_outage = !interruption.get_token().stop_requested() && error.get_code() != ErrorCode::timeout;
      outage_deadline = is_outage ? std::min(outage_deadline, loop_.now() + outage_timeout) : no_deadline;
      const bool is_final = !is_retryable(error.get_code()) || error.get_code() == ErrorCode::disk_full;
      if (stop.stop_requested() || is_final || loop_.now() >= outage_deadline) {
        throw;
      }
    }
  }
  throw Error(ErrorCode::swarm_unavailable,
              fmt::format("the swarm of film {} did not complete the pieces that were read", parameters_.film));
}

}  // namespace playhead
