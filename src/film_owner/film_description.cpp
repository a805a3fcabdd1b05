#include "film_owner/film_description.hpp"

#include "coordination/wait_reports.hpp"
#include "planner/run_split.hpp"

namespace playhead {
namespace {

constexpr std::size_t described_playhead_limit = 500;

SegmentKey find_awaited_segment(const FilmContext& film, const Playhead& playhead) {
  return {film.make_track(playhead.statement.rendition),
          film.timeline.find_segment(playhead.get_awaited_position_s(film.loop.now()))};
}

}  // namespace

std::vector<RenditionId> list_slow_renditions(const FilmOwner& owner, NoMessage /*request*/) {
  std::vector<RenditionId> renditions = owner.get_saved().get_video_renditions();
  const FilmContext& film = owner.get_context();
  const std::int64_t host_count = film.options.pool_encoders
                                      ? std::ssize(rank_profile_hosts(film.membership, film.record->profile,
                                                                      film.record->id.value, maximum_split_host_count))
                                      : 1;
  std::erase_if(renditions, [&](const RenditionId& rendition) {
    return owner.get_placement().get_admission().can_keep_up(rendition, 1, std::max(host_count, 1L));
  });
  return renditions;
}

Json explain_wait(const FilmOwner& owner, const SegmentKey& key) {
  Json explanation = {{"reason", owner.get_waiters().find_wait_reason(key)},
                      {"peer_count", owner.get_download().get_peer_count()},
                      {"throughput_ratio", owner.get_download().get_throughput_ratio()}};
  if (const auto renditions = owner.get_placement().list_faster_renditions(key); !renditions.empty()) {
    explanation["available_renditions"] = renditions;
  }
  return explanation;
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
      const SegmentKey key = find_awaited_segment(film, playhead);
      playheads.back()["wait"] = {{"index", key.index}, {"reason", owner.get_waiters().find_wait_reason(key)}};
    }
  }
  Json runs = Json::array();
  for (const PlacedRun& placed : owner.get_placement().get_runs()) {
    const std::optional<Error> refusal = placed.status.find_refusal();
    runs.push_back(describe_run(film.record->id, placed.run));
    runs.back().update({{"next_index", owner.get_placement().get_table().find_cursor(placed)},
                        {"host", placed.status.find_host()},
                        {"cause", placed.cause.name},
                        {"refusal", refusal ? refusal->to_json() : Json()}});
  }
  Json saved = Json::object();
  for (const RenditionId& rendition : owner.get_saved().get_video_renditions()) {
    saved[rendition.value] = owner.get_saved().get_finished(rendition);
  }
  return {{"film", film.record->id},
          {"owner", film.rpc.get_local_host()},
          {"epoch", owner.get_placement().get_version().epoch},
          {"segment_count", film.timeline.get_end()},
          {"segment_duration_s", film.timeline.get_nominal_duration_s()},
          {"playhead_count", owner.get_playheads().size()},
          {"playheads", std::move(playheads)},
          {"runs", std::move(runs)},
          {"saved", std::move(saved)},
          {"swarm", owner.get_download().describe_swarm()}};
}

Json describe_idle_film(const FilmRecord& film, const HostId& host) {
  return {{"film", film.id},
          {"owner", host},
          {"segment_count", film.info.timeline.get_segment_count()},
          {"playhead_count", 0},
          {"playheads", Json::array()},
          {"runs", Json::array()},
          {"saved", Json::object()},
          {"swarm", nullptr}};
}

Json summarize_film(const FilmOwner& owner) {
  const FilmContext& film = owner.get_context();
  const SwarmStatus& swarm = owner.get_download().get_swarm_status();
  std::vector<Playhead> waiting;
  for (const auto& [viewer, playhead] : owner.get_playheads().list_playheads(owner.get_playheads().size())) {
    if (playhead.statement.state == PlaybackState::waiting && film.loop.now() > playhead.stated_at + promised_wait) {
      waiting.push_back(playhead);
    }
  }
  Json summary = {
      {"film", film.record->id},
      {"playhead_count", owner.get_playheads().size()},
      {"run_count", owner.get_placement().get_runs().size()},
      {"waiting_count", waiting.size()},
      {"swarm",
       {{"is_unavailable", swarm.is_unavailable}, {"peer_count", swarm.peer_count}, {"detail", swarm.detail}}}};
  if (const auto longest = std::ranges::min_element(waiting, {}, &Playhead::stated_at); longest != waiting.end()) {
    summary["wait_reason"] = owner.get_waiters().find_wait_reason(find_awaited_segment(film, *longest));
  }
  return summary;
}

}  // namespace playhead
