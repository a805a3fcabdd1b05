#pragma once

#include "core/segment_key.hpp"

namespace playhead::sim {

/// A view of one line of a history.
struct Event {
  explicit Event(const Json& event_fields) : fields(event_fields), name(fields.at("event")), time(fields.at("time")) {}

  template <typename T = std::string>
  T get(const char* member) const {
    return fields.at(member).get<T>();
  }
  int get_host() const { return get<int>("host_index"); }
  FilmId get_film() const { return get<FilmId>("film"); }
  /// A run has one profile, so keys leave it empty.
  TrackKey get_track() const { return {get_film(), {}, get<RenditionId>("rendition")}; }
  SegmentKey get_segment() const { return {get_track(), get<SegmentIndex>("index")}; }
  bool is_request(std::string_view kind) const { return name == "request" && get("kind") == kind; }
  /// Whether a worker's event is that of a budgeted encoder, not of a process that remuxes or extracts.
  bool is_transcoding() const { return std::isdigit(get("rendition").front()) != 0; }
  bool is_success() const { return get<int>("status") / 100 == 2; }
  bool is_refusal(std::string_view error) const { return name == "request" && fields.value("error", "") == error; }

  const Json& fields;
  std::string name;
  double time;
};

}  // namespace playhead::sim
