#include "edge/links/rendition_filter.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration verdict_timeout = 300ms;
constexpr Duration verdict_lifetime = 10s;

}  // namespace

Task<std::set<RenditionId>> RenditionFilter::list_unsustainable(std::shared_ptr<const FilmRecord> film) {
  std::optional<Verdict> verdict = verdicts_.find(film->id);
  if (!verdict || verdict->expires_at < loop_.now()) {
    verdict = Verdict{start_task(loop_, fetch_unsustainable(film)), loop_.now() + verdict_lifetime};
    verdicts_.insert(film->id, *verdict, 1);
  }
  try {
    co_return co_await verdict->unsustainable.get(loop_.now() + verdict_timeout);
  } catch (const Error& error) {
    log_debug("renditions_not_filtered", {{"film", film->id}, {"cause", error.to_json()}});
  }
  co_return std::set<RenditionId>();
}

Task<std::set<RenditionId>> RenditionFilter::fetch_unsustainable(std::shared_ptr<const FilmRecord> film) {
  const SegmentRange all{SegmentIndex(0), SegmentIndex(film->info.timeline.get_segment_count())};
  std::set<RenditionId> unsustainable;
  for (const RenditionId& rendition : co_await owners_.list_slow_renditions(film->id)) {
    if ((co_await segments_.list_saved(film->make_track(rendition), all)).find_first_missing(all.begin) < all.end) {
      unsustainable.insert(rendition);
    }
  }
  const auto get_rank = [](const Rendition& rendition) {
    return std::pair(rendition.kind != RenditionKind::video || rendition.id == source_rendition,
                     rendition.bits_per_second);
  };
  unsustainable.erase(std::ranges::min(film->info.renditions, {}, get_rank).id);
  co_return unsustainable;
}

}  // namespace playhead
