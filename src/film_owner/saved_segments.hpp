#pragma once

#include <set>

#include "core/future.hpp"
#include "film_owner/film_context.hpp"

namespace playhead {

/// An owner's knowledge of which segments of its film are saved. It asks the replica hosts only about the blocks of
/// segments that are needed. A video segment counts as saved only together with its default audio.
class SavedSegments {
 public:
  /// Called with a video rendition and its segments at the moment they stop counting as saved. The first is the one
  /// that could not be fetched, if any; the others may only be missing at their replica hosts.
  using LossHandler = std::function<void(const RenditionId&, const std::vector<SegmentIndex>&)>;

  SavedSegments(FilmContext& film, LossHandler on_loss);

  const std::vector<RenditionId>& get_video_renditions() const { return video_renditions_; }
  /// Returns those and each SubtitledVideo.
  const std::vector<RenditionId>& get_planned_renditions() const { return planned_renditions_; }
  /// Returns the video renditions whose runs make `rendition`: itself, or all of them for audio and subtitles.
  std::vector<RenditionId> list_producing_renditions(const RenditionId& rendition) const;

  /// Returns the segments of a video rendition that need no encoding, because they are saved or damaged.
  const SegmentSet& get_finished(const RenditionId& rendition) const { return tracks_.at(rendition).finished; }
  /// Returns the segments in `range` of a video rendition that are known to need encoding.
  SegmentSet find_missing(const RenditionId& rendition, SegmentRange range) const;
  /// Returns the default audio track if it is all that segment `index` of a video rendition lacks.
  std::optional<RenditionId> find_missing_audio(const RenditionId& rendition, SegmentIndex index) const;
  /// Returns the first segment from `start` on that is neither finished nor known to be missing.
  SegmentIndex find_first_unknown(const RenditionId& rendition, SegmentIndex start) const;
  /// Returns the hosts that have `key` besides its replica hosts, or nullopt if it is not known to be saved. Throws
  /// ErrorCode::source_damaged.
  std::optional<std::vector<HostId>> find_encoder_hosts(const SegmentKey& key) const;

  /// Starts to list the blocks of a video rendition that have unknown or outdated segments in `range`.
  void request_listing(const RenditionId& rendition, SegmentRange range);
  /// Like request_listing(), and returns when `range` is known or at `deadline`.
  Task<> wait_for_listing(RenditionId rendition, SegmentRange range, TimePoint deadline);
  /// A video segment is saved together with that of each audio and subtitle track that is not `omitted`.
  void record_saved(const SegmentKey& key, const HostId& host, const OmittedTracks& omitted);
  /// Concerns only the track of `key`.
  void record_damaged(const SegmentKey& key, const Error& cause);
  /// Returns the segments of the video `rendition` whose video or default audio is damaged, with the causes.
  std::map<SegmentIndex, Error> list_damaged(const RenditionId& rendition) const;
  /// Records that no video job makes an audio or subtitle segment, unless it is saved or damaged.
  void record_omitted(const SegmentKey& key);
  /// Returns whether `key` is an audio or subtitle segment that needs a job of its own.
  bool is_omitted(const SegmentKey& key) const;
  /// Returns the bytes of `key` if any host still has them. Otherwise a segment of an optional track is omitted; any
  /// other no longer counts as saved, nor do the others that its block has lost.
  Task<std::optional<Bytes>> recover_segment(SegmentKey key);
  struct Origin {
    HostId host;
    TimePoint saved_at;
  };

  struct Inventory {
    SegmentSet stored;
    /// The lost segments that this owner had had encoded, each with where and when it was saved.
    std::map<SegmentIndex, Origin> lost_after_encoding;
  };
  /// Asks the replica hosts about all of a video rendition. The segments that they have lost no longer count as saved.
  Task<Inventory> take_inventory(RenditionId rendition);
  /// Returns whether `provider` or a replica host has evicted a video segment, or a track that it needs.
  Task<bool> was_evicted(RenditionId rendition, SegmentIndex index, HostId provider) const;
  /// Causes the missing segments to be listed again, because another owner may have had them encoded.
  void invalidate_listings();

  /// Returns whether the latest protect_positions() of a video rendition had a position.
  bool has_positions(const RenditionId& rendition) const { return !tracks_.at(rendition).protections.empty(); }
  /// Returns whether one of those positions is near `index`, or before it by less than the run-ahead.
  bool is_watched(const RenditionId& rendition, SegmentIndex index) const;
  /// Spares the segments from `positions` of a video rendition up to the run-ahead from eviction, and no others.
  void protect_positions(const RenditionId& rendition, const SegmentSet& positions);

 private:
  struct Track {
    /// The segments that are finished or known to be missing.
    SegmentSet known;
    SegmentSet finished;
    /// The segments that the latest listing found without their default audio. They need no video job.
    SegmentSet video_only;
    /// The blocks whose last listing began before a change of the membership.
    SegmentSet outdated;
    std::set<SegmentRange> blocks_being_listed;
    std::map<SegmentIndex, Origin> origins;
    std::map<SegmentIndex, Error> damaged;
    std::map<SegmentRange, std::vector<Subscription>> protections;
  };

  /// The segments of an audio or subtitle track whose state differs from that of the video.
  struct CompanionTrack {
    SegmentSet omitted;
    /// The hosts of those that were made by jobs of their own.
    std::map<SegmentIndex, HostId> hosts;
    std::map<SegmentIndex, Error> damaged;
  };

  /// If `key` is of the default audio, finishes the video segments that lacked only that.
  void finish_video_only_segments(const SegmentKey& key, const std::optional<HostId>& host);
  std::vector<SegmentRange> list_blocks(SegmentRange range, std::int64_t block_size) const;
  std::vector<TrackKey> list_job_tracks(const RenditionId& rendition) const;
  Task<SegmentSet> query_block(RenditionId rendition, SegmentRange block);
  /// Returns nullopt if the segment is lost. A timeout may only mean a full link, so the first one throws
  /// ErrorCode::host_unreachable.
  Task<std::optional<Bytes>> fetch_unless_lost(SegmentKey key);
  Task<> list_block(RenditionId rendition, SegmentRange block);
  /// Erases the segments of `range` that `listed`, which was requested at `listed_at`, proves lost.
  void erase_unlisted_segments(const RenditionId& rendition, SegmentRange range, const SegmentSet& listed,
                               TimePoint listed_at, std::optional<SegmentIndex> lost_index);
  Task<> erase_lost_segments(RenditionId rendition, SegmentIndex lost_index, TimePoint lost_at);

  FilmContext& film_;
  LossHandler on_loss_;
  Condition block_listed_{film_.loop};
  std::vector<RenditionId> video_renditions_;
  std::vector<RenditionId> planned_renditions_;
  std::optional<RenditionId> default_audio_;
  std::map<RenditionId, Track> tracks_;
  std::map<RenditionId, CompanionTrack> companions_;
  /// When a recent fetch of each segment first timed out.
  std::map<SegmentKey, TimePoint> fetch_timeouts_;
  Subscription membership_subscription_;
};

}  // namespace playhead
