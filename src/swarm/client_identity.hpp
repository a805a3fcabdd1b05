#pragma once

namespace playhead {

/// What peers, trackers and web seeds see of this program.
inline constexpr const char* client_name = "Playhead/0.3";
/// The start of the peer id, in the convention of BEP 20.
inline constexpr const char* peer_id_prefix = "-PH0300-";

}  // namespace playhead
