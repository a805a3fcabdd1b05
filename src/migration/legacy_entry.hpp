#pragma once

#include "catalogue/film_entry.hpp"

namespace playhead {

/// The id of the addition, the request and the pin of a converted entry.
inline constexpr auto converted_id = "converted";

/// Converts the entry of a film as the releases up to 0.3.0 and their successor stored it, on a disk or in etcd.
/// `default_version` stands in for the version that only the last of them wrote. Throws Json::exception.
///
/// All states of one film get the same addition, request and pin, with their version as the timestamp. So the join of
/// converted states is the latest one, in whatever order they arrive, and every later command outranks them. A removal
/// becomes PinStatus::suspended, which hides the film and deletes no copy.
FilmEntry convert_legacy_entry(const Json& legacy_entry, const std::string& fleet_id, Timestamp default_version = 0);

}  // namespace playhead
