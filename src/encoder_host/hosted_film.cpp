#include "encoder_host/hosted_film.hpp"

#include "planner/preparation_plan.hpp"

namespace playhead {

HostedRun* HostedFilm::find_run(const SegmentKey& key) {
  for (auto& [id, run] : runs) {
    if (record->get_track_profile() == key.track.profile && run.rendition == key.track.rendition &&
        run.range.contains(key.index)) {
      return &run;
    }
  }
  return nullptr;
}

std::optional<SegmentIndex> HostedFilm::find_cursor(const Run& run) const {
  for (const SegmentRange range : missing.at(run.rendition)) {
    if (const SegmentRange own = range.intersect(run.range); !own.empty()) {
      return own.begin;
    }
  }
  return std::nullopt;
}

std::optional<SegmentKey> HostedFilm::find_next_segment(const Run& run) const {
  SegmentKey key{record->make_track(run.rendition)};
  for (const SegmentRange range : missing.at(run.rendition)) {
    const SegmentRange own = range.intersect(run.range);
    for (key.index = own.begin; key.index < own.end; ++key.index) {
      if (!begun_.contains(key)) {
        return key;
      }
    }
  }
  return std::nullopt;
}

std::vector<RenditionId> HostedFilm::list_other_transcodes(const SegmentWork& work) const {
  std::vector<RenditionId> renditions;
  for (const auto& [rendition, segments] : unprepared) {
    if (is_preparation(work.priority) && rendition != work.key.track.rendition && segments.contains(work.key.index) &&
        !begun_.contains({record->make_track(rendition), work.key.index})) {
      renditions.push_back(rendition);
    }
  }
  return renditions;
}

bool HostedFilm::lacks_source(const HostedRun& run, SegmentIndex index, Urgency urgency) const {
  const bool has_wait = run.source_wait && run.source_wait->index == index;
  // A full store keeps the speculative bytes only briefly, so they may never count as fetched.
  if (has_wait && run.source_wait->has_arrived) {
    return unfetched.contains(index) && urgency != Urgency::speculative;
  }
  return unfetched.contains(index) || run.was_interrupted(index);
}

void HostedFilm::set_version(const PlanVersion& next_version) {
  version = next_version;
  std::erase_if(begun_, [this](const auto& entry) {
    const std::optional<PlanVersion>& acknowledged = entry.second;
    return acknowledged && (acknowledged->session == version.session ? acknowledged->revision < version.revision
                                                                     : acknowledged->epoch < version.epoch);
  });
}

}  // namespace playhead
