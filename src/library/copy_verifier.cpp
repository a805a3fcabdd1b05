#include "library/copy_verifier.hpp"

#include "library/library_protocol.hpp"

namespace playhead {
namespace {

/// Limits a verification to 100 MB/s.
constexpr Duration delay_per_chunk = 10ms;
constexpr Duration reply_timeout = 500ms;

}  // namespace

Task<bool> CopyVerifier::verify_copy(CopyKey copy, Duration maximum_age) {
  const auto is_verified = [&, earliest_time = loop_.now() - maximum_age] {
    return verification_times_.contains(copy) && verification_times_.at(copy) >= earliest_time;
  };
  if (!is_verified() && pending_copies_.insert(copy).second) {
    loop_.spawn(read_chunks(copy));
  }
  const TimePoint deadline = loop_.now() + reply_timeout;
  while (pending_copies_.contains(copy) && co_await verification_ended_.wait(deadline)) {
  }
  co_return is_verified();
}

Task<> CopyVerifier::read_chunks(CopyKey copy) {
  const ScopeExit on_exit([&] {
    pending_copies_.erase(copy);
    verification_ended_.notify_all();
  });
  const Subscription lock = co_await mutex_.acquire();
  const TimePoint start_time = loop_.now();
  verification_times_.erase(copy);
  const SourceStore::Copy* const stored = store_.find_copy(copy);
  bool is_intact = stored != nullptr;
  for (const SegmentKey& key : list_chunk_keys(copy, is_intact ? stored->chunks : CopyChunks())) {
    is_intact = co_await store_.scrub_chunk(key) > 0 && is_intact;
    co_await loop_.sleep_for(delay_per_chunk);
  }
  if (is_intact) {
    verification_times_[copy] = start_time;
    on_end_(copy.film);
  }
}

}  // namespace playhead
