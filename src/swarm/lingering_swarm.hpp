#pragma once

#include "swarm/swarm.hpp"

namespace playhead {

/// Returns a Swarm that stays in a film's swarm for `linger_time` after the last reference to its source is dropped,
/// because upload slots and rate estimates take up to a minute to gain again. Only the few latest sources linger, and
/// only those that have verified bytes. They fetch the start of the film, which most viewers need first, because
/// seeders take their slots from idle peers. find_source() does not return them.
///
/// `get_fetch_limit_bytes` returns how many bytes the lingering sources may fetch together; at 0 they only stay
/// connected. It is called on `loop`, once a second for each of them.
std::unique_ptr<Swarm> make_lingering_swarm(EventLoop& loop, std::unique_ptr<Swarm> swarm, Duration linger_time,
                                            std::function<std::int64_t()> get_fetch_limit_bytes);

}  // namespace playhead
