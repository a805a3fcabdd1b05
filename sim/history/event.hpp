#pragma once

#include "core/segment_key.hpp"

namespace playhead::sim {

/// Returns whether a budgeted encoder makes `rendition`, and not a process that remuxes or extracts.
inline bool is_transcode(const RenditionId& rendition) { return std::isdigit(rendition.value.front()) != 0; }

/// Hashes a segment or track whose profile is empty, as that of an Event is.
struct KeyHash {
  std::size_t operator()(const TrackKey& track) const {
    return std::hash<FilmId>()(track.film) + std::hash<RenditionId>()(track.rendition);
  }
  std::size_t operator()(const SegmentKey& key) const { return (*this)(key.track) + key.index.value; }
};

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
  bool is_transcoding() const { return is_transcode(get<RenditionId>("rendition")); }
  bool is_success() const { return get<int>("status") / 100 == 2; }
  bool is_refusal(std::string_view error) const { return name == "request" && fields.value("error", "") == error; }

  const Json& fields;
  std::string name;
  double time;
};

}  // namespace playhead::sim
