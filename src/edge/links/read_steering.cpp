#include "edge/links/read_steering.hpp"

#include "edge/links/inferred_statement.hpp"
#include "planner/original_file.hpp"

namespace playhead {

ReadSteering::ReadSteering(EventLoop& loop, LinkHomes& homes, ViewingTable& viewings)
    : loop_(loop),
      viewings_(viewings),
      report_(homes, "link.report_read_position", std::bind_front(&ReadSteering::apply_position, this)),
      report_use_(homes, "link.report_use", std::bind_front(&ReadSteering::reopen_viewing, this)),
      has_played_(homes, "link.has_played", std::bind_front(&ReadSteering::look_up_played, this)) {}

Task<bool> ReadSteering::look_up_played(HomeCall call, NoMessage /*request*/) const {
  co_return viewings_.has_link_played(call.id.key);
}

Task<NoMessage> ReadSteering::reopen_viewing(HomeCall call, NoMessage /*request*/) {
  if (!viewings_.find_viewing(call.id.key)) {
    infer_statement(viewings_, loop_, call.id, {.state = PlaybackState::paused, .rendition = original_rendition});
  }
  co_return NoMessage();
}

Task<NoMessage> ReadSteering::apply_position(HomeCall call, ReadPosition position) {
  const SteeringResponse response{call.caller, loop_.now() - position.response_age};
  const std::optional<SteeringResponse> steering = steering_responses_.find(call.id.key);
  const std::shared_ptr<Viewing> viewing = viewings_.find_viewing(call.id.key);
  const bool is_moving = viewing && viewing->playhead.statement.state != PlaybackState::paused;
  if (is_moving && steering && steering->host != response.host && steering->requested_at > response.requested_at) {
    co_return NoMessage();
  }
  steering_responses_.insert(call.id.key, response, 1);
  viewings_.record_played_link(call.id.key);
  infer_statement(viewings_, loop_, call.id,
                  {.position_s = position.position_s, .state = position.state, .rendition = original_rendition});
  co_return NoMessage();
}

}  // namespace playhead
