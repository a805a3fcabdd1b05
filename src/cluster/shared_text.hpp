#pragma once

#include <string>

#include <boost/flyweight.hpp>

namespace playhead {

/// An immutable string of which the process has one copy, so a relay and the map that follows it share their values.
using SharedText = boost::flyweight<std::string, boost::flyweights::hashed_factory<std::hash<std::string>>>;

}  // namespace playhead
