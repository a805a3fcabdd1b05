#include "film_owner/film_demand.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration preparation_lease = 60s;
/// A sequence number from here on is a Unix time in microseconds, as in the statements of a link.
constexpr std::int64_t minimum_clocked_sequence = 1'000'000'000'000'000;
/// A check visits every playhead.
constexpr Duration expiry_check_interval = 2s;

}  // namespace

void FilmDemand::apply_batch(const PlayheadBatch& batch) {
  for (const ViewerKey& viewer : batch.released) {
    if (const auto lease = leases_.find(viewer); lease != leases_.end() && !lease->second.is_closed) {
      lease->second.edges.erase(batch.edge);
      if (lease->second.edges.empty()) {
        leases_.erase(lease);
        record_cause(playheads_.erase_playhead(viewer), {"expiry", viewer});
      }
    }
  }
  for (const auto& [viewer, playhead] : batch.playheads) {
    renew_playhead(batch, viewer, playhead);
  }
  for (const ViewerKey& viewer : batch.closed) {
    leases_[viewer] = {.expires_at = film_.loop.now() + playhead_lease, .is_closed = true};
    record_cause(playheads_.erase_playhead(viewer), {"close", viewer});
  }
}

void FilmDemand::renew_preparation(const RenditionId& rendition) {
  if (preparations_.insert_or_assign(rendition, film_.loop.now() + preparation_lease).second) {
    record_cause({rendition}, {.name = "operator", .detail = "preparation was requested"});
  }
}

void FilmDemand::cancel_preparations(const std::string& detail) {
  for (const auto& [rendition, expires_at] : std::exchange(preparations_, {})) {
    record_cause({rendition}, {.name = "operator", .detail = detail});
  }
}

std::vector<RenditionId> FilmDemand::withdraw_idle_preparation() {
  if (!idle_preparation_.renditions.empty() && has_transcode_demand()) {
    idle_preparation_ = {};
  }
  if (!is_preparation_idle_ || preparation_ == idle_preparation_) {
    return {};
  }
  is_preparation_idle_ = false;
  prepared_ranges_.clear();
  return std::exchange(preparation_, {}).renditions;
}

bool FilmDemand::has_transcode_demand() const {
  return !preparations_.empty() ||
         std::ranges::any_of(saved_.get_planned_renditions(), [this](const RenditionId& rendition) {
           // A playhead that has just gone keeps its run until its cause is taken.
           return needs_encoder(rendition) &&
                  (!playheads_.list_positions(rendition, film_.loop.now()).empty() || saved_.has_positions(rendition));
         });
}

void FilmDemand::expire_leases() {
  const TimePoint now = film_.loop.now();
  if (now < next_expiry_check_) {
    return;
  }
  next_expiry_check_ = now + expiry_check_interval;
  std::erase_if(leases_, [&](const auto& entry) {
    const auto& [viewer, lease] = entry;
    if (lease.expires_at <= now) {
      record_cause(playheads_.erase_playhead(viewer), {"expiry", viewer});
    }
    return lease.expires_at <= now;
  });
  std::erase_if(preparations_, [&](const auto& entry) {
    const auto& [rendition, expires_at] = entry;
    if (expires_at <= now) {
      record_cause({rendition}, {.name = "operator", .detail = "preparation was not renewed"});
    }
    return expires_at <= now;
  });
}

void FilmDemand::record_loss(const RenditionId& rendition, SegmentIndex lost_index) {
  has_loss_ = true;
  record_cause({rendition},
               {.name = "fault", .detail = "a saved segment was evicted or lost", .lost_index = lost_index});
}

std::map<RenditionId, PlacementCause> FilmDemand::take_causes() {
  if (const bool is_unplanned = film_.is_source_unplanned();
      std::exchange(is_source_unplanned_, is_unplanned) && !is_unplanned) {
    record_cause({source_rendition}, {.name = "operator", .detail = "the film is no longer kept"});
  }
  if (std::exchange(has_loss_, false)) {
    playheads_.drop_passed_segments(film_.loop.now());
  }
  advance_preparation();
  return std::exchange(causes_, {});
}

void FilmDemand::advance_preparation() {
  is_preparation_idle_ = !idle_preparation_.renditions.empty();
  if (preparations_.empty()) {
    preparation_ = idle_preparation_;
  } else {
    if (std::exchange(preparation_.renditions, {}).empty()) {
      const std::int64_t host_count = film_.options.pool_encoders ? std::ssize(film_.membership.get_hosts()) : 1;
      preparation_.ranges = divide_preparation(film_.timeline.get_end(), host_count);
      preparation_.concurrency = preparation_.ranges.size();
    }
    std::ranges::copy_if(saved_.get_video_renditions(), std::back_inserter(preparation_.renditions),
                         [this](const RenditionId& rendition) { return preparations_.contains(rendition); });
  }
  PreparedRanges ranges = plan_preparation(preparation_, std::bind_front(&SavedSegments::get_finished, &saved_));
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    if (ranges[rendition] != prepared_ranges_[rendition]) {
      causes_.try_emplace(rendition, PlacementCause{.name = is_preparation_idle_ ? "idle" : "operator",
                                                    .detail = "preparation has advanced"});
    }
  }
  prepared_ranges_ = std::move(ranges);
}

std::vector<SegmentDemand> FilmDemand::list_demands(const RenditionId& rendition) const {
  std::vector<SegmentDemand> demands;
  if (rendition != source_rendition || !is_source_unplanned_) {
    demands = playheads_.list_demands(rendition, saved_.get_finished(rendition));
  }
  if (const auto prepared = prepared_ranges_.find(rendition); prepared != prepared_ranges_.end()) {
    for (const SegmentRange range : prepared->second) {
      demands.push_back({range, Urgency::speculative, preparation_order, 1, false, film_.timeline});
    }
  }
  return demands;
}

bool FilmDemand::NewestPlayhead::is_withdrawn_by(const PlayheadBatch& batch, const Playhead& next) const {
  if (!playhead.statement.is_newer_than(next.statement)) {
    return false;
  }
  return batch.edge == edge ? TimePoint(std::chrono::milliseconds(batch.token.time_ms)) > received_at
                            : next.statement.sequence >= minimum_clocked_sequence && next.stated_at > received_at;
}

void FilmDemand::renew_playhead(const PlayheadBatch& batch, const ViewerKey& viewer, Playhead playhead) {
  const TimePoint now = film_.loop.now();
  const auto [entry, is_new] = leases_.try_emplace(viewer);
  Lease& lease = entry->second;
  lease.expires_at = now + playhead_lease;
  lease.edges.insert(batch.edge);
  if (lease.is_closed || (batch.edge == lease.withdrawn.edge && batch.edge != lease.newest.edge &&
                          playhead.statement.sequence == lease.withdrawn.playhead.statement.sequence)) {
    return;
  }
  if (const RenditionId& rendition = playhead.statement.rendition;
      std::ranges::count(lease.played_renditions, rendition) == 0) {
    film_.record_viewing(film_.record->id, lease.played_renditions.emplace_back(rendition));
  }
  const bool is_withdrawn = lease.newest.is_withdrawn_by(batch, playhead);
  if (is_withdrawn) {
    lease.withdrawn = lease.newest;
    playhead.was_established |= lease.newest.playhead.is_established();
    record_cause(playheads_.erase_playhead(viewer), {"statement", viewer});
  }
  if (is_withdrawn || playhead.statement.is_newer_than(lease.newest.playhead.statement)) {
    lease.newest = {playhead, batch.edge, now};
  }
  if (const std::vector<RenditionId> changed = playheads_.apply_statement(viewer, playhead, now); !changed.empty()) {
    const char* const arrival_cause = batch.is_takeover ? "takeover" : "open";
    record_cause(changed, {is_new ? arrival_cause : "statement", viewer});
    Json fields = playhead.statement;
    fields.update({{"film", film_.record->id}, {"viewer", viewer}});
    log_debug("playhead_changed", fields);
  }
}

void FilmDemand::record_cause(const std::vector<RenditionId>& renditions, const PlacementCause& cause) {
  for (const RenditionId& rendition : renditions) {
    causes_[rendition] = cause;
  }
}

}  // namespace playhead
