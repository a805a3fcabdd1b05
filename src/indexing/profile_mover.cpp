#include "indexing/profile_mover.hpp"

#include "cluster/catalogue/catalogue_maintenance.hpp"
#include "coordination/ownership.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr Duration source_timeout = 30s;
/// Keeps the swarm's connections until the indexer has opened the source. After a failure, it spaces the attempts.
constexpr Duration linger_time = 2s;

Task<> wait_for_source(EventLoop& loop, FilmSource& source) {
  const std::stop_source timeout;
  const Subscription timer = loop.schedule(loop.now() + source_timeout, [&timeout] { timeout.request_stop(); });
  const std::int64_t size = (co_await source.wait_for_metadata(timeout.get_token())).size;
  if (const std::int64_t offset = source.get_status().verified.find_first_missing(0); offset < size) {
    co_await source.read({{offset, offset + 1}, Urgency::waiting, loop.now()}, true, timeout.get_token());
  }
}

}  // namespace

void ProfileMover::request_move(const FilmId& film, const ProfileId& profile) {
  if (!moving_films_.contains(film) && find_successor_profile(membership_, profile)) {
    moving_films_.insert(film);
    loop_.spawn(move_film(film, profile));
  }
}

Task<> ProfileMover::move_film(FilmId film, ProfileId profile) {
  const ScopeExit on_exit([&] { moving_films_.erase(film); });
  std::shared_ptr<FilmSource> source;
  try {
    source = source_manager_.open_source(film, co_await catalogue_.load_torrent(film));
    co_await wait_for_source(loop_, *source);
    if (const std::optional<ProfileId> successor = find_successor_profile(membership_, profile)) {
      co_await move_film_to_profile(catalogue_, film, *successor, profile);
    }
  } catch (const Error& error) {
    const bool is_timeout = error.get_code() == ErrorCode::cancelled;
    log_warning("film_not_moved",
                {{"film", film}, {"reason", is_timeout ? "no peer supplies the source" : error.what()}});
  }
  co_await loop_.sleep_for(linger_time);
}

}  // namespace playhead
