#include "coordination/preparation_runner.hpp"

#include "coordination/ownership.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// A second film keeps the encoders busy while the first waits for its swarm.
constexpr std::size_t maximum_progressing_count = 2;
/// Beyond this count, the stalled films are renewed in rotation, for `stall_timeout` each.
constexpr std::size_t maximum_stalled_count = 30;
constexpr Duration stall_timeout = 1min;
constexpr Duration renewal_interval = 2s;
/// Each pass may rank the fleet for every waiting film.
constexpr Duration delay_per_film = 2ms;

bool ends_preparation(const Error& error) {
  return error.get_code() == ErrorCode::disk_full || error.get_code() == ErrorCode::bad_request ||
         error.get_origin() == FailureOrigin::source;
}

}  // namespace

PreparationRunner::PreparationRunner(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                                     OwnerClient& owners)
    : loop_(loop),
      local_host_(std::move(local_host)),
      membership_(membership),
      catalogue_(catalogue),
      owners_(owners),
      catalogue_subscription_(catalogue.subscribe(std::bind_front(&PreparationRunner::handle_film_change, this))) {
  for (const auto& [film, record] : catalogue.get_films()) {
    handle_film_change(film);
  }
  loop.supervise("owner.run_preparations", [this] { return run_preparations(); });
}

Json PreparationRunner::describe_preparations() const {
  Json preparations = Json::array();
  for (const FilmId& film : started_films_) {
    if (const auto found = films_.find(film); found != films_.end()) {
      const Progress& progress = found->second;
      preparations.push_back({{"film", film},
                              {"saved_count", progress.saved_count},
                              {"total_count", progress.total_count},
                              {"is_stalled", is_stalled(progress)},
                              {"failure", progress.failure}});
    }
  }
  return preparations;
}

bool PreparationRunner::is_stalled(const Progress& progress) const {
  return progress.changed_at <= loop_.now() - stall_timeout;
}

void PreparationRunner::handle_film_change(const FilmId& film) {
  const auto record = catalogue_.find_summary(film);
  if (record && record->state == FilmState::ready && record->preparation && record->preparation->failure.is_null()) {
    films_.try_emplace(film);
    films_changed_.notify_all();
  } else if (films_.erase(film) > 0) {
    films_changed_.notify_all();
  }
}

std::vector<FilmId> PreparationRunner::select_films() {
  std::vector<FilmId> selected;
  std::vector<FilmId> stalled;
  for (auto& [film, progress] : films_) {
    if (find_film_owner(membership_, *catalogue_.find_summary(film)) == local_host_) {
      (is_stalled(progress) ? stalled : selected).push_back(film);
    } else {
      progress.changed_at = no_deadline;
    }
  }
  std::ranges::sort(selected, {},
                    [this](const FilmId& film) { return std::pair(!catalogue_.find_summary(film)->was_kept, film); });
  for (; selected.size() > maximum_progressing_count; selected.pop_back()) {
    films_.at(selected.back()).changed_at = no_deadline;
  }
  started_films_ = selected;
  std::ranges::copy(stalled, std::back_inserter(started_films_));
  const std::size_t stalled_count = std::min(stalled.size(), maximum_stalled_count);
  const auto offset = static_cast<std::size_t>(loop_.now().time_since_epoch() / stall_timeout) * stalled_count;
  for (std::size_t index = 0; index < stalled_count; ++index) {
    selected.push_back(stalled[(offset + index) % stalled.size()]);
  }
  return selected;
}

Task<> PreparationRunner::run_preparations() {
  auto& stalled_gauge =
      get_gauge("playhead_stalled_preparations", "Preparations on this host that have saved no segment for a minute.");
  // After a start, this lets the membership and the catalogue catch up.
  const TimePoint first_pass_time = loop_.now() + renewal_interval;
  while (true) {
    co_await films_changed_.wait(films_.empty() ? no_deadline : loop_.now() + renewal_interval);
    co_await loop_.sleep_for(std::max(first_pass_time - loop_.now(), delay_per_film * std::ssize(films_)));
    for (const FilmId& film : select_films()) {
      // An earlier renewal of this pass may have outlasted a cancellation.
      if (films_.contains(film)) {
        co_await try_renewal(catalogue_.find_film(film));
      }
    }
    const auto is_film_stalled = [this](const FilmId& film) {
      return films_.contains(film) && is_stalled(films_.at(film));
    };
    stalled_gauge.Set(static_cast<double>(std::ranges::count_if(started_films_, is_film_stalled)));
  }
}

Task<> PreparationRunner::try_renewal(std::shared_ptr<const FilmRecord> film) {
  Progress& progress = films_.at(film->id);
  progress.changed_at = std::min(progress.changed_at, loop_.now());
  std::string failure;
  try {
    co_await renew_preparation(film);
  } catch (const Error& error) {
    log_debug("preparation_not_renewed", {{"film", film->id}, {"cause", error.to_json()}});
    failure = error.what();
  }
  if (films_.contains(film->id)) {
    films_.at(film->id).failure = std::move(failure);
  }
}

Task<> PreparationRunner::renew_preparation(std::shared_ptr<const FilmRecord> film) {
  const std::vector<RenditionId>& renditions = film->preparation->renditions;
  std::optional<Preparation> outcome;
  try {
    const Json progress = co_await owners_.prepare_film(film->id, renditions);
    const std::int64_t saved_count = progress.at("saved_count");
    if (const auto known = films_.find(film->id); known != films_.end()) {
      known->second.total_count = progress.at("total_count");
      if (std::exchange(known->second.saved_count, saved_count) != saved_count) {
        known->second.changed_at = loop_.now();
      }
    }
    if (saved_count != progress.at("total_count")) {
      co_return;
    }
  } catch (const Error& error) {
    if (!ends_preparation(error)) {
      throw;
    }
    outcome = {renditions, error.to_json(), film->preparation->earlier_renditions};
  }
  const auto store_outcome = [&](FilmRecord& record) {
    if (!record.preparation || record.preparation->renditions != renditions ||
        record.get_track_profile() != film->get_track_profile()) {
      return false;
    }
    record.preparation = outcome;
    return true;
  };
  co_await catalogue_.modify_film(film->id, store_outcome, std::nullopt);
  if (outcome) {
    log_warning("preparation_failed", {{"film", film->id}, {"cause", outcome->failure}});
  } else {
    log_info("film_prepared", {{"film", film->id}});
  }
}

}  // namespace playhead
