#include "source/source_choice_recorder.hpp"

#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {

SourceChoiceRecorder::SourceChoiceRecorder(const LibraryContext& context, LibraryKeeper& keeper)
    : context_(context),
      mutex_(context.loop, 1),
      keeper_subscription_(keeper.subscribe(std::bind_front(&SourceChoiceRecorder::handle_check, this))) {}

void SourceChoiceRecorder::handle_check(const std::shared_ptr<LibraryFilm>& film) {
  const auto record = context_.catalogue.find_film(film->id);
  if (record && record->state == FilmState::ready && !record->source && film->status && film->source &&
      pending_films_.insert(film->id).second) {
    context_.loop.spawn(record_choice(film->id));
  }
}

Task<> SourceChoiceRecorder::record_choice(FilmId film) {
  const ScopeExit on_exit([&] { pending_films_.erase(film); });
  const Subscription lock = co_await mutex_.acquire();
  try {
    const TorrentDescription torrent = co_await context_.catalogue.load_torrent(film);
    const auto record = context_.catalogue.find_film(film);
    if (!record || record->state != FilmState::ready || torrent.metainfo.empty()) {
      co_return;
    }
    const std::int64_t size =
        co_await run_blocking(context_.loop, [&] { return inspect_torrent(torrent).source_size; });
    const auto set_source = [&](FilmRecord& current) {
      if (current.source || current.state != FilmState::ready || current.addition_version != record->addition_version) {
        return false;
      }
      current.source = {torrent.file_index, torrent.appended_file_indexes, size};
      return true;
    };
    co_await context_.catalogue.modify_film(film, set_source, std::nullopt);
  } catch (const std::runtime_error& error) {
    // The film's next check tries again.
    log_debug("source_choice_not_recorded", {{"film", film}, {"reason", error.what()}});
  }
}

}  // namespace playhead
