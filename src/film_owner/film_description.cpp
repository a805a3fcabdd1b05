#include "film_owner/film_description.hpp"

namespace playhead {
namespace {

constexpr std::size_t described_playhead_limit = 500;

}  // namespace

Json explain_wait(const FilmOwner& owner, const SegmentKey& key) {
  return {{"reason", owner.get_waiters().find_wait_reason(key)},
          {"peer_count", owner.get_download().get_peer_count()},
          {"throughput_ratio", owner.get_download().get_throughput_ratio()}};
}

Json describe_film(const FilmOwner& owner) {
  const FilmContext& film = owner.get_context();
  const TimePoint now = film.loop.now();
  Json playheads = Json::array();
  for (const auto& [viewer, playhead] : owner.get_playheads().list_playheads(described_playhead_limit)) {
    playheads.push_back(playhead.statement);
    playheads.back().update(
        {{"viewer", viewer}, {"position_s", playhead.get_position_s(now)}, {"age_s", now - playhead.stated_at}});
    if (playhead.statement.state == PlaybackState::waiting) {
      const SegmentKey key{film.make_track(playhead.statement.rendition),
                           film.grid.find_index(playhead.get_awaited_position_s(now))};
      playheads.back()["wait"] = {{"index", key.index}, {"reason", owner.get_waiters().find_wait_reason(key)}};
    }
  }
  Json runs = Json::array();
  for (const PlacedRun& placed : owner.get_placement().get_runs()) {
    runs.push_back(describe_run(film.record->id, placed.run));
    runs.back().update({{"next_index", owner.get_placement().find_cursor(placed)},
                        {"host", placed.host},
                        {"cause", placed.cause.name},
                        {"refusal", placed.refusal ? placed.refusal->to_json() : Json()}});
  }
  Json saved = Json::object();
  for (const RenditionId& rendition : owner.get_saved().get_video_renditions()) {
    saved[rendition.value] = owner.get_saved().get_finished(rendition);
  }
  return {{"film", film.record->id},
          {"owner", film.rpc.get_local_host()},
          {"epoch", owner.get_placement().get_version().epoch},
          {"segment_count", film.grid.end},
          {"segment_duration_s", film.grid.segment_duration_s},
          {"playhead_count", owner.get_playheads().size()},
          {"playheads", std::move(playheads)},
          {"runs", std::move(runs)},
          {"saved", std::move(saved)},
          {"swarm", owner.get_download().describe_swarm()}};
}

}  // namespace playhead
