#include "owner/hosted_film.hpp"

namespace playhead {

HostedRun* HostedFilm::find_run(const SegmentKey& key) {
  for (auto& [id, run] : runs) {
    if (run.assigned.track == key.track && run.assigned.run.range.contains(key.index)) {
      return &run;
    }
  }
  return nullptr;
}

std::optional<SegmentKey> HostedFilm::find_next_segment(const HostedRun& run) const {
  SegmentKey key{run.assigned.track};
  for (const SegmentRange missing : run.assigned.missing) {
    for (key.index = missing.begin; key.index < missing.end; ++key.index) {
      if (!begun_.contains(key)) {
        return key;
      }
    }
  }
  return std::nullopt;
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
