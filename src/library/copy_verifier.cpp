#include "library/copy_verifier.hpp"

#include "library/library_protocol.hpp"

namespace playhead {
namespace {

/// Limits a verification to 100 MB/s.
constexpr Duration delay_per_chunk = 10ms;
constexpr Duration reply_timeout = 500ms;

}  // namespace

Task<bool> CopyVerifier::verify_copy(FilmId film, Duration maximum_age) {
  const auto is_verified = [&, earliest_time = loop_.now() - maximum_age] {
    return verification_times_.contains(film) && verification_times_.at(film) >= earliest_time;
  };
  if (!is_verified() && pending_films_.insert(film).second) {
    loop_.spawn(read_chunks(film));
  }
  const TimePoint deadline = loop_.now() + reply_timeout;
  while (pending_films_.contains(film) && co_await verification_ended_.wait(deadline)) {
  }
  co_return is_verified();
}

Task<> CopyVerifier::read_chunks(FilmId film) {
  const ScopeExit on_exit([&] {
    pending_films_.erase(film);
    verification_ended_.notify_all();
  });
  const Subscription lock = co_await mutex_.acquire();
  const TimePoint start_time = loop_.now();
  verification_times_.erase(film);
  bool is_intact = true;
  for (const SegmentKey& key : list_chunk_keys(film, co_await store_.list_source_chunks(film))) {
    is_intact = co_await store_.scrub_file(key) > 0 && is_intact;
    co_await loop_.sleep_for(delay_per_chunk);
  }
  if (is_intact) {
    verification_times_[film] = start_time;
    on_end_(film);
  }
}

}  // namespace playhead
