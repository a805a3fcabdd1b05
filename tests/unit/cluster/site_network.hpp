#pragma once

#include "unit/cluster/test_fleet.hpp"

namespace playhead {

/// The inverse of TestFleet::get_host_id().
inline int get_host_number(const HostId& host) { return std::stoi(host.value.substr(host.value.find('-') + 1)); }

inline void set_site_round_trip(TestFleet& fleet, Duration round_trip) {
  fleet.network.set_added_delay([&fleet, round_trip](const HostId& sender, const HostId& receiver) {
    return fleet.get_site(get_host_number(sender)) == fleet.get_site(get_host_number(receiver)) ? Duration()
                                                                                                : round_trip / 2;
  });
}

}  // namespace playhead
