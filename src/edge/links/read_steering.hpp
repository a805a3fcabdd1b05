#pragma once

#include "edge/viewing/link_homes.hpp"

namespace playhead {

/// Where the player of a link to a film's own file is, as one response reveals it.
struct ReadPosition {
  /// How long ago the response was requested.
  Duration response_age{};
  double position_s = 0;
  PlaybackState state = PlaybackState::paused;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadPosition, response_age, position_s, state)

/// Turns the positions that any host's responses reveal into statements, on the link's home. The host with the newest
/// response steers, until its playhead pauses.
class ReadSteering {
 public:
  ReadSteering(EventLoop& loop, LinkHomes& homes, ViewingTable& viewings);

  /// Returns at once. Only a link that has been admitted has a position.
  void report_position(const ViewingId& id, const ReadPosition& position) const { report_.notify(id, position); }
  /// Returns at once. If the link's viewing has expired, the home opens it again as paused, so that it is listed.
  void report_use(const ViewingId& id) const { report_use_.notify(id, {}); }
  Task<bool> has_played(const ViewingId& id) const { return has_played_.call(id, {}, loop_.now()); }

 private:
  struct SteeringResponse {
    HostId host;
    TimePoint requested_at;
  };

  Task<bool> look_up_played(HomeCall call, NoMessage request) const;
  Task<NoMessage> reopen_viewing(HomeCall call, NoMessage request);
  Task<NoMessage> apply_position(HomeCall call, ReadPosition position);

  EventLoop& loop_;
  ViewingTable& viewings_;
  LruCache<ViewerKey, SteeringResponse> steering_responses_{20'000};
  HomeMethod<ReadPosition, NoMessage> report_;
  HomeMethod<NoMessage, NoMessage> report_use_;
  HomeMethod<NoMessage, bool> has_played_;
};

}  // namespace playhead
