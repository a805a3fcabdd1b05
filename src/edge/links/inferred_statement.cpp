#include "edge/links/inferred_statement.hpp"

#include <cmath>

namespace playhead {

std::shared_ptr<Viewing> infer_statement(ViewingTable& viewings, EventLoop& loop, const ViewingId& id,
                                         Statement statement) {
  viewings.require_open(id.key);
  const auto previous = viewings.find_viewing(id.key);
  // A link has no generations, so such a seek would otherwise count as a heartbeat, and demand no earlier segment.
  const double step_back_s = previous ? previous->playhead.get_position_s(loop.now()) - statement.position_s : 0;
  if (statement.state == PlaybackState::waiting && step_back_s > 0 && step_back_s <= heartbeat_tolerance_s) {
    statement.needed_from_s = statement.position_s;
  }
  statement.generation = first_generation;
  // The film's owner may hold a statement of another home or an earlier process, which the Unix time exceeds. See
  // FilmDemand for clocks that differ.
  statement.sequence =
      std::max(previous ? previous->playhead.statement.sequence + 1 : 0, std::lround(get_unix_time_s() * 1e6));
  if (statement.state == PlaybackState::playing) {
    viewings.record_played_link(id.key);
  }
  const Playhead playhead{
      .statement = std::move(statement), .stated_at = loop.now(), .was_established = viewings.has_link_played(id.key)};
  auto viewing = viewings.merge_statement(id, playhead, viewings.issue_restate_token());
  viewing->is_attached = true;
  viewings.forward_statements(*viewing);
  return viewing;
}

}  // namespace playhead
