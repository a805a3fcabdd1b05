#include "source/metainfo_recovery.hpp"

#include "core/log.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_recovery_count = 8;
/// The film's next check begins another attempt.
constexpr Duration metadata_timeout = 2min;

}  // namespace

MetainfoRecovery::MetainfoRecovery(const LibraryContext& context, LibraryKeeper& keeper, FilmSourceManager& sources)
    : context_(context),
      sources_(sources),
      permits_(context.loop, maximum_recovery_count),
      keeper_subscription_(keeper.subscribe(std::bind_front(&MetainfoRecovery::handle_check, this))) {}

void MetainfoRecovery::handle_check(const std::shared_ptr<LibraryFilm>& film) {
  const auto record = context_.catalogue.find_film(film->id);
  if (record && record->state == FilmState::ready && film->status &&
      (!film->source || !film->torrent_failure.empty()) && should_keep(context_, *record) &&
      (context_.options.fetch_without_viewers || sources_.find_source(film->id)) &&
      pending_films_.insert(film->id).second) {
    context_.loop.spawn(recover_metainfo(film->id));
  }
}

Task<> MetainfoRecovery::recover_metainfo(FilmId film) {
  const ScopeExit on_exit([&] { pending_films_.erase(film); });
  const Subscription permit = co_await permits_.acquire();
  const std::stop_source timeout;
  const Subscription timer =
      context_.loop.schedule(context_.loop.now() + metadata_timeout, [&timeout] { timeout.request_stop(); });
  try {
    TorrentDescription torrent = co_await context_.catalogue.load_torrent(film);
    const auto record = context_.catalogue.find_film(film);
    if (!record || !torrent.metainfo.empty()) {
      co_return;
    }
    const std::shared_ptr<FilmSource> source = sources_.open_source(film, torrent);
    torrent.metainfo = (co_await source->wait_for_metadata(timeout.get_token())).metainfo;
    const auto is_same_film = [&record](const FilmRecord& current) {
      return current.addition_version == record->addition_version;
    };
    co_await context_.catalogue.modify_film(film, is_same_film, std::move(torrent));
  } catch (const std::runtime_error& error) {
    log_debug("metainfo_not_recovered", {{"film", film}, {"reason", error.what()}});
  }
}

}  // namespace playhead
