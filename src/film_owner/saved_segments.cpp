#include "film_owner/saved_segments.hpp"

#include "coordination/protocol.hpp"
#include "coordination/publication.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr std::int64_t listing_block_size = 64;
constexpr std::int64_t protection_block_size = 4;
/// For this long after it was saved, a segment may not have reached its replica hosts.
constexpr Duration replication_allowance = 10s;
/// A fetch that fails later than this has timed out at a host that answers pings. A silent host is suspected sooner.
constexpr Duration min_fetch_timeout = 3500ms;
constexpr Duration fetch_timeout_lifetime = 20s;

}  // namespace

SavedSegments::SavedSegments(FilmContext& film, LossHandler on_loss) : film_(film), on_loss_(std::move(on_loss)) {
  for (const Rendition& rendition : film.record->info.list_all_renditions()) {
    if (rendition.kind == RenditionKind::video) {
      video_renditions_.push_back(rendition.id);
      tracks_.try_emplace(rendition.id);
    } else {
      companions_.try_emplace(rendition.id);
      default_audio_ = rendition.is_optional() ? default_audio_ : rendition.id;
    }
  }
  planned_renditions_ = video_renditions_;
  for (const RenditionId& rendition : film.record->info.list_subtitled_videos()) {
    planned_renditions_.push_back(rendition);
    tracks_.try_emplace(rendition);
  }
  // A host that returns has segments that were listed as missing while it was away.
  membership_subscription_ = film.membership.subscribe([this] {
    for (auto& [rendition, track] : tracks_) {
      track.outdated.insert({SegmentIndex(0), film_.timeline.get_end()});
    }
  });
}

std::vector<RenditionId> SavedSegments::list_producing_renditions(const RenditionId& rendition) const {
  return tracks_.contains(rendition) ? std::vector{rendition} : planned_renditions_;
}

SegmentSet SavedSegments::find_missing(const RenditionId& rendition, SegmentRange range) const {
  const Track& track = tracks_.at(rendition);
  SegmentSet missing;
  for (const SegmentRange unfinished : track.finished.find_gaps(range)) {
    missing.insert(unfinished);
  }
  for (const SegmentRange unknown : track.known.find_gaps(range)) {
    missing.erase(unknown);
  }
  for (const SegmentRange stored : track.video_only) {
    missing.erase(stored);
  }
  return missing;
}

std::optional<RenditionId> SavedSegments::find_missing_audio(const RenditionId& rendition, SegmentIndex index) const {
  return tracks_.at(rendition).video_only.contains(index) ? default_audio_ : std::nullopt;
}

SegmentIndex SavedSegments::find_first_unknown(const RenditionId& rendition, SegmentIndex start) const {
  return tracks_.at(rendition).known.find_first_missing(start);
}

std::optional<std::vector<HostId>> SavedSegments::find_encoder_hosts(const SegmentKey& key) const {
  const auto companion = companions_.find(key.track.rendition);
  if (companion == companions_.end() && !tracks_.contains(key.track.rendition)) {
    return std::nullopt;
  }
  const auto& damaged =
      companion == companions_.end() ? tracks_.at(key.track.rendition).damaged : companion->second.damaged;
  if (damaged.contains(key.index)) {
    throw Error(damaged.at(key.index));
  }
  if (companion != companions_.end() && companion->second.hosts.contains(key.index)) {
    return std::vector{companion->second.hosts.at(key.index)};
  }
  std::vector<HostId> hosts;
  bool is_saved = false;
  for (const RenditionId& rendition : list_producing_renditions(key.track.rendition)) {
    const Track& track = tracks_.at(rendition);
    is_saved = is_saved || track.finished.contains(key.index);
    if (track.origins.contains(key.index)) {
      hosts.push_back(track.origins.at(key.index).host);
    }
  }
  return is_saved && !is_omitted(key) ? std::optional(hosts) : std::nullopt;
}

void SavedSegments::request_listing(const RenditionId& rendition, SegmentRange range) {
  Track& track = tracks_.at(rendition);
  for (const SegmentRange block : list_blocks(range, listing_block_size)) {
    const SegmentRange requested = block.intersect(range);
    const bool is_outdated = track.outdated.contains(block) && !track.finished.contains(requested);
    if ((is_outdated || !track.known.contains(requested)) && track.blocks_being_listed.insert(block).second) {
      track.outdated.erase(block);
      film_.spawn_task(list_block(rendition, block));
    }
  }
}

Task<> SavedSegments::wait_for_listing(RenditionId rendition, SegmentRange range, TimePoint deadline) {
  request_listing(rendition, range);
  while (!tracks_.at(rendition).known.contains(range) && co_await block_listed_.wait(deadline)) {
  }
}

void SavedSegments::record_saved(const SegmentKey& key, const HostId& host, const OmittedTracks& omitted) {
  if (const auto companion = companions_.find(key.track.rendition); companion != companions_.end()) {
    companion->second.omitted.erase(key.index);
    companion->second.hosts[key.index] = host;
    finish_video_only_segments(key, host);
    return;
  }
  Track& track = tracks_.at(key.track.rendition);
  track.known.insert(key.index);
  track.finished.insert(key.index);
  track.origins[key.index] = {host, film_.loop.now()};
  for (auto& [rendition, companion] : companions_) {
    if (std::ranges::count(omitted, rendition) > 0) {
      record_omitted({film_.make_track(rendition), key.index});
    } else {
      companion.omitted.erase(key.index);
    }
  }
}

void SavedSegments::record_damaged(const SegmentKey& key, const Error& cause) {
  if (const auto companion = companions_.find(key.track.rendition); companion != companions_.end()) {
    companion->second.omitted.erase(key.index);
    companion->second.damaged.emplace(key.index, cause);
    finish_video_only_segments(key, std::nullopt);
    return;
  }
  Track& track = tracks_.at(key.track.rendition);
  track.known.insert(key.index);
  track.finished.insert(key.index);
  track.damaged.emplace(key.index, cause);
  for (const RenditionId& rendition : std::views::keys(companions_)) {
    record_omitted({film_.make_track(rendition), key.index});
  }
}

void SavedSegments::finish_video_only_segments(const SegmentKey& key, const std::optional<HostId>& host) {
  for (auto& [rendition, track] : tracks_) {
    if (key.track.rendition == default_audio_ && track.video_only.contains(key.index)) {
      track.video_only.erase(key.index);
      track.known.insert(key.index);
      track.finished.insert(key.index);
      if (host) {
        track.origins.try_emplace(key.index, *host, film_.loop.now());
      }
    }
  }
}

std::map<SegmentIndex, Error> SavedSegments::list_damaged(const RenditionId& rendition) const {
  std::map<SegmentIndex, Error> damaged = tracks_.at(rendition).damaged;
  for (const auto& [track, companion] : companions_) {
    if (!film_.record->info.is_optional_track(track)) {
      damaged.insert(companion.damaged.begin(), companion.damaged.end());
    }
  }
  return damaged;
}

void SavedSegments::record_omitted(const SegmentKey& key) {
  CompanionTrack& track = companions_.at(key.track.rendition);
  if (!track.hosts.contains(key.index) && !track.damaged.contains(key.index)) {
    track.omitted.insert(key.index);
  }
}

bool SavedSegments::is_omitted(const SegmentKey& key) const {
  const auto companion = companions_.find(key.track.rendition);
  return companion != companions_.end() && companion->second.omitted.contains(key.index);
}

Task<std::optional<Bytes>> SavedSegments::fetch_unless_lost(SegmentKey key) {
  const TimePoint started_at = film_.loop.now();
  FetchOptions options{.providers = find_encoder_hosts(key).value_or(std::vector<HostId>()),
                       .is_exhaustive = true,
                       .requires_certain_miss = true};
  try {
    co_return co_await film_.segments.fetch(key, std::move(options));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::host_unreachable) {
      throw;
    }
    const TimePoint now = film_.loop.now();
    std::erase_if(fetch_timeouts_,
                  [&](const auto& entry) { return entry.second + fetch_timeout_lifetime < started_at; });
    if (now >= started_at + min_fetch_timeout && fetch_timeouts_.try_emplace(key, now).first->second > started_at) {
      throw;
    }
  }
  co_return std::nullopt;
}

Task<std::optional<Bytes>> SavedSegments::recover_segment(SegmentKey key) {
  const TimePoint started_at = film_.loop.now();
  std::optional<Bytes> bytes = co_await fetch_unless_lost(key);
  if (bytes || is_omitted(key)) {
    co_return bytes;
  }
  const auto companion = companions_.find(key.track.rendition);
  const bool had_own_job = companion != companions_.end() && companion->second.hosts.erase(key.index) > 0;
  if (had_own_job || film_.record->info.is_optional_track(key.track.rendition)) {
    record_omitted(key);
  } else {
    for (const RenditionId& rendition : list_producing_renditions(key.track.rendition)) {
      co_await erase_lost_segments(rendition, key.index, started_at);
    }
  }
  co_return bytes;
}

void SavedSegments::invalidate_listings() {
  for (auto& [rendition, track] : tracks_) {
    track.known = track.finished;
  }
}

bool SavedSegments::is_watched(const RenditionId& rendition, SegmentIndex index) const {
  const auto track = tracks_.find(rendition);
  return track != tracks_.end() && std::ranges::any_of(std::views::keys(track->second.protections),
                                                       [index](SegmentRange block) { return block.contains(index); });
}

void SavedSegments::protect_positions(const RenditionId& rendition, const SegmentSet& positions) {
  std::set<SegmentRange> blocks;
  for (const SegmentRange position : positions) {
    const SegmentIndex end = film_.timeline.find_end_after(position.end, film_.options.run_ahead);
    std::ranges::copy(list_blocks({position.begin, end}, protection_block_size), std::inserter(blocks, blocks.end()));
  }
  auto& protections = tracks_.at(rendition).protections;
  std::erase_if(protections, [&](const auto& entry) { return !blocks.contains(entry.first); });
  for (const SegmentRange block : blocks) {
    if (const auto [entry, is_new] = protections.try_emplace(block); is_new) {
      for (const TrackKey& track : list_job_tracks(rendition)) {
        // Each protected range costs calls to its replica hosts, which have no segment that is made on request.
        if (track.rendition != source_rendition || !film_.is_source_unplanned()) {
          entry->second.push_back(film_.segments.protect_range(track, block));
        }
      }
    }
  }
}

std::vector<SegmentRange> SavedSegments::list_blocks(SegmentRange range, std::int64_t block_size) const {
  std::vector<SegmentRange> blocks;
  for (SegmentIndex begin = range.begin - range.begin.value % block_size;
       begin < std::min(range.end, film_.timeline.get_end()); begin = begin + block_size) {
    blocks.push_back({begin, std::min(begin + block_size, film_.timeline.get_end())});
  }
  return blocks;
}

std::vector<TrackKey> SavedSegments::list_job_tracks(const RenditionId& rendition) const {
  std::vector tracks{film_.make_track(rendition)};
  for (const RenditionId& other : list_audio_and_subtitle_renditions(film_.record->info)) {
    tracks.push_back(film_.make_track(other));
  }
  return tracks;
}

Task<SegmentSet> SavedSegments::query_block(RenditionId rendition, SegmentRange block) {
  const Future<SegmentSet> video_listing =
      start_task(film_.loop, film_.segments.list_saved(film_.make_track(rendition), block));
  if (!default_audio_) {
    co_return co_await video_listing.get();
  }
  SegmentSet audio = co_await film_.segments.list_saved(film_.make_track(*default_audio_), block);
  const SegmentSet video = co_await video_listing.get();
  // Damaged audio does not make the video count as missing.
  for (const SegmentIndex index : std::views::keys(companions_.at(*default_audio_).damaged)) {
    audio.insert(index);
  }
  SegmentSet saved = video;
  SegmentSet& video_only = tracks_.at(rendition).video_only;
  video_only.erase(block);
  for (const SegmentRange stored : video) {
    for (const SegmentRange gap : audio.find_gaps(stored)) {
      saved.erase(gap);
      video_only.insert(gap);
    }
  }
  co_return saved;
}

Task<> SavedSegments::list_block(RenditionId rendition, SegmentRange block) {
  Track& track = tracks_.at(rendition);
  const ScopeExit on_exit([&] { track.blocks_being_listed.erase(block); });
  for (const SegmentRange saved : co_await query_block(rendition, block)) {
    track.finished.insert(saved);
  }
  track.known.insert(block);
  block_listed_.notify_all();
  film_.request_update();
}

Task<> SavedSegments::erase_lost_segments(RenditionId rendition, SegmentIndex lost_index, TimePoint lost_at) {
  const SegmentRange block = list_blocks({lost_index, lost_index + 1}, listing_block_size).at(0);
  SegmentSet listed = co_await query_block(rendition, block);
  listed.erase(lost_index);
  erase_unlisted_segments(rendition, block, listed, lost_at, lost_index);
}

Task<SavedSegments::Inventory> SavedSegments::take_inventory(RenditionId rendition) {
  const SegmentRange range{SegmentIndex(0), film_.timeline.get_end()};
  const TimePoint listed_at = film_.loop.now();
  Inventory inventory{co_await query_block(rendition, range)};
  Track& track = tracks_.at(rendition);
  inventory.lost_after_encoding = track.origins;
  erase_unlisted_segments(rendition, range, inventory.stored, listed_at, std::nullopt);
  std::erase_if(inventory.lost_after_encoding,
                [&track](const auto& entry) { return track.finished.contains(entry.first); });
  for (const SegmentRange stored : inventory.stored) {
    track.finished.insert(stored);
  }
  track.known.insert(range);
  co_return inventory;
}

Task<bool> SavedSegments::was_evicted(RenditionId rendition, SegmentIndex index, HostId provider) const {
  for (const TrackKey& track : list_job_tracks(rendition)) {
    if (!film_.record->info.is_optional_track(track.rendition) &&
        co_await film_.segments.was_evicted({track, index}, provider)) {
      co_return true;
    }
  }
  co_return false;
}

void SavedSegments::erase_unlisted_segments(const RenditionId& rendition, SegmentRange range, const SegmentSet& listed,
                                            TimePoint listed_at, std::optional<SegmentIndex> lost_index) {
  Track& track = tracks_.at(rendition);
  std::vector<SegmentIndex> lost;
  for (SegmentIndex index = range.begin; index < range.end; ++index) {
    const auto origin = track.origins.find(index);
    const bool is_new = origin != track.origins.end() &&
                        origin->second.saved_at > (index == lost_index ? listed_at : listed_at - replication_allowance);
    if (track.finished.contains(index) && !listed.contains(index) && !is_new && !track.damaged.contains(index)) {
      track.finished.erase(index);
      track.origins.erase(index);
      lost.insert(index == lost_index ? lost.begin() : lost.end(), index);
    }
  }
  if (!lost.empty()) {
    on_loss_(rendition, lost);
  }
}

}  // namespace playhead
