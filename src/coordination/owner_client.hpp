#pragma once

#include "core/bytes.hpp"
#include "core/event_loop.hpp"
#include "core/segment_key.hpp"
#include "planner/playhead.hpp"
#include "planner/seek_points.hpp"

namespace playhead {

class PartialSegment;
struct FileRead;
struct FileReader;

/// An edge's connection to film owners. It finds each film's owner and follows takeovers.
class OwnerClient {
 public:
  virtual ~OwnerClient() = default;

  /// Forwards `playhead` until the owner acknowledges it, and renews it until
  /// it is released or closed. Heartbeats and duplicates may be passed; an older statement changes nothing.
  virtual void set_playhead(const FilmId& film, const ViewerKey& viewer, const Playhead& playhead) = 0;
  /// Stops renewing a playhead that has expired here. It lives on if another edge renews it.
  virtual void release_playhead(const FilmId& film, const ViewerKey& viewer) = 0;
  /// Ends the playhead at the owner, whichever edges renew it.
  virtual void close_playhead(const FilmId& film, const ViewerKey& viewer) = 0;

  /// Waits until the plan has produced `key`, which SegmentService::fetch() did not find, and returns its bytes. It
  /// never steers. Throws ErrorCode::timeout at `deadline`, ErrorCode::cancelled, or the reason why the segment will
  /// not exist soon: `over_capacity` (with "available_renditions"), `swarm_unavailable`, `disk_full`,
  /// `profile_mismatch` or `source_damaged`.
  virtual Task<Bytes> wait_for_segment(SegmentKey key, TimePoint deadline, std::stop_token stop) = 0;
  /// The same without fetching the bytes.
  virtual Task<> wait_until_saved(SegmentKey key, TimePoint deadline, std::stop_token stop) = 0;
  /// The result receives the fragments of `key` while it lives, from the job for the transcode `video`. It never
  /// steers.
  virtual std::shared_ptr<const PartialSegment> follow_encoder(const SegmentKey& key, const RenditionId& video) = 0;

  /// Returns a verified prefix of the range. Throws ErrorCode::timeout at `deadline` or after a few seconds.
  virtual Task<Bytes> read_file(FilmId film, const FileRead& read, TimePoint deadline, std::stop_token stop) = 0;
  /// Returns whether the film's swarm can supply a further reader of its file.
  virtual Task<bool> admit_reader(FilmId film, const FileReader& reader) = 0;

  /// Returns the result of select_seek_point() for what the owner knows. It never steers, and takes at most 300 ms.
  virtual Task<std::optional<SegmentIndex>> find_seek_point(FilmId film, SeekQuery query) = 0;
  /// Returns {"reason", "peer_count", "throughput_ratio"}. The reason is "ready", "queued" (no encoder is about to make
  /// `key`), "downloading", "swarm_choked", "encoding", or the code of a refusal.
  virtual Task<Json> explain_wait(SegmentKey key) = 0;
  /// Returns the video renditions that one encoder makes more slowly than they play.
  virtual Task<std::vector<RenditionId>> list_slow_renditions(FilmId film) = 0;
  /// Returns the owner's view for the operator: playheads, runs, saved segments and swarm status.
  virtual Task<Json> describe_film(FilmId film) = 0;
  /// Starts or renews the encoding of all of `renditions` with spare capacity, and returns {"saved_count",
  /// "total_count"}. The work stops when it has not been renewed for a minute. Throws ErrorCode::disk_full if the film
  /// does not fit, and ErrorCode::source_damaged once only damaged segments are missing.
  virtual Task<Json> prepare_film(FilmId film, std::vector<RenditionId> renditions) = 0;
};

}  // namespace playhead
