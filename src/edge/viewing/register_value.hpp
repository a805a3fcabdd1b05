#pragma once

#include "edge/viewing/position_date.hpp"

namespace playhead {

/// What the replicas of a viewing's register send each other.
struct RegisterValue {
  std::optional<Statement> statement;
  Duration age_s{};
  bool is_closed = false;
  /// In a request, the token that the viewer echoed with `statement`. In a reply, set if the host has no replica.
  std::string restate_token;
  /// In the request of a write, the host that serves the viewer.
  std::optional<HostId> attached_host;
  /// Whether a host in a minority has closed the viewing.
  bool is_closed_by_minority = false;
  /// See Playhead::was_established.
  bool was_established = false;
  PositionDate date;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RegisterValue, statement, age_s, is_closed, restate_token,
                                                attached_host, is_closed_by_minority, was_established, date)

}  // namespace playhead
