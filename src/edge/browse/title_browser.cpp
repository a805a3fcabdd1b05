#include "edge/browse/title_browser.hpp"

namespace playhead {
namespace {

constexpr Duration refresh_interval = 5s;
/// A rebuild takes about 4 ms for 1,000 films.
constexpr std::size_t max_awaited_film_count = 5000;
/// Long enough for a host that hangs to be suspected. A film that starts without its position would overwrite that.
constexpr Duration progress_timeout = 2s;

}  // namespace

TitleBrowser::TitleBrowser(EventLoop& loop, Catalogue& catalogue, ProgressRecorder& recorder)
    : loop_(loop),
      catalogue_(catalogue),
      recorder_(recorder),
      catalogue_changes_(catalogue.subscribe(std::bind_front(&TitleBrowser::record_change, this))) {
  loop.supervise("edge.index_titles", [this] { return refresh_periodically(); });
}

Task<std::shared_ptr<const TitleIndex>> TitleBrowser::load_index() {
  if (index_ && index_->get_films().size() > max_awaited_film_count) {
    co_return index_;
  }
  co_return co_await load_current_index();
}

Task<std::shared_ptr<const TitleIndex>> TitleBrowser::load_current_index() {
  const std::int64_t required_version = catalogue_version_;
  const Subscription lock = co_await build_lock_.acquire();
  if (indexed_version_ < required_version) {
    const std::int64_t version = catalogue_version_;
    const auto all = std::views::values(catalogue_.get_films());
    std::vector<std::shared_ptr<const FilmSummary>> records(all.begin(), all.end());
    std::shared_ptr<const TitleIndex> index = co_await run_blocking(
        loop_, [&] { return std::make_shared<const TitleIndex>(std::exchange(records, {}), index_.get()); });
    // Freeing the previous index takes milliseconds.
    loop_.post_blocking([previous = std::exchange(index_, std::move(index))] {});
    indexed_version_ = version;
  }
  co_return index_;
}

Task<MemberProgress> TitleBrowser::read_progress(const TokenClaims& claims) {
  if (!claims.subject) {
    co_return MemberProgress();
  }
  co_return co_await recorder_.read_progress(identify_member(claims, ""));
}

Task<std::optional<MemberProgress>> TitleBrowser::try_read_progress(const TokenClaims& claims) {
  if (!claims.subject) {
    co_return MemberProgress();
  }
  try {
    const auto reading = start_task(loop_, recorder_.read_progress(identify_member(claims, "")));
    co_return co_await reading.get(loop_.now() + progress_timeout);
  } catch (const Error& error) {
    log_warning("progress_not_read", {{"reason", error.what()}});
  }
  co_return std::nullopt;
}

/// Most changes of a record, such as those of the library, are none of the index.
void TitleBrowser::record_change(const FilmId& film) {
  if (indexed_version_ != catalogue_version_ || !index_->is_current(film, catalogue_.find_summary(film).get())) {
    ++catalogue_version_;
  }
}

Task<> TitleBrowser::refresh_periodically() {
  while (true) {
    co_await loop_.sleep_for(refresh_interval);
    co_await load_current_index();
  }
}

}  // namespace playhead
