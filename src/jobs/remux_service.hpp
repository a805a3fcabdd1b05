#pragma once

#include "core/expiring_cache.hpp"
#include "core/expiring_set.hpp"
#include "core/semaphore.hpp"
#include "jobs/segment_job_queue.hpp"

namespace playhead {

struct UnsavedSegmentRequest {
  SegmentKey key;
  bool is_viewer_waiting = false;
  /// The bytes to reply with. It may reach beyond the segment.
  ByteRange range{0, no_end};

  static constexpr std::int64_t no_end = std::numeric_limits<std::int64_t>::max();
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UnsavedSegmentRequest, key, is_viewer_waiting, range)

/// The body is the segment's size. It is absent if the payload is the whole segment.
using UnsavedSegmentPart = WithPayload<std::optional<std::int64_t>>;

/// Replies with a segment for which is_made_on_request() holds, made from the library. Throws ErrorCode::over_capacity
/// if the caller should use saved segments of the film instead, which spread its viewers over the fleet.
inline constexpr RpcMethod<UnsavedSegmentRequest, UnsavedSegmentPart> make_unsaved_segment_method{
    "jobs.make_unsaved_segment", Forwarding::allowed};

/// Returns whether the segments of `rendition` cost so little that they are made for each request, and not saved.
bool is_made_on_request(const FilmRecord& film, const RenditionId& rendition);

/// Returns the mean size in bytes of the segments of `rendition`.
double estimate_segment_size(const FilmRecord& film, const RenditionId& rendition);

/// Answers `make_unsaved_segment_method` with this host's remux pool. Only a few jobs hold source bytes at a time, so
/// its memory does not grow with the requests.
class RemuxService {
 public:
  /// `film_bits_per_second` is what one film may take of this host's link, apart from a burst.
  RemuxService(Rpc& rpc, Catalogue& catalogue, SegmentJobQueue& queue, double film_bits_per_second);

 private:
  /// The requests that wait for a job own it, and the last one stops it.
  struct PendingJob {
    Future<RenditionBytes> outputs;
    bool is_viewer_waiting = false;
    TimePoint request_time;
    Subscription cancellation;
  };

  Task<UnsavedSegmentPart> handle_request(UnsavedSegmentRequest request, RpcContext context);
  Task<Bytes> make_segment(const FilmRecord& film, const UnsavedSegmentRequest& request, const RpcContext& context);
  /// Throws ErrorCode::over_capacity if a further job would wait too long.
  void check_backlog(bool is_viewer_waiting, bool is_remote) const;
  /// Throws ErrorCode::over_capacity if other hosts take more of the film than `film_bits_per_second_`. The request for
  /// a segment's end pays for all of it. Returns the charge, which refund_link() takes if no bytes are sent.
  Duration charge_link(const FilmRecord& film, const UnsavedSegmentRequest& request);
  void refund_link(const FilmId& film, Duration charge);
  /// A video job also makes the copied audio that viewers play, because that lies among the same source bytes.
  std::shared_ptr<PendingJob> start_job(const FilmRecord& film, const UnsavedSegmentRequest& request);
  /// `keys` are those of `job` and its companions.
  Task<RenditionBytes> run_job(SegmentJob job, std::vector<SegmentKey> keys, std::stop_token stop);
  /// Returns null unless an unfinished job makes `key`.
  std::shared_ptr<PendingJob> find_job(const SegmentKey& key) const;
  ExpiringCache<SegmentKey, Bytes>& get_cache(const SegmentKey& key) {
    return key.track.rendition == source_rendition ? recent_video_ : recent_audio_;
  }

  Rpc& rpc_;
  Catalogue& catalogue_;
  SegmentJobQueue& queue_;
  double film_bits_per_second_;
  /// A viewer who waits does not queue behind those who fill their buffers.
  Semaphore waiting_permits_;
  Semaphore playback_permits_;
  std::map<SegmentKey, std::weak_ptr<PendingJob>> pending_jobs_;
  /// For viewers who watch together, and for the responses that read a segment twice.
  ExpiringCache<SegmentKey, Bytes> recent_video_;
  ExpiringCache<SegmentKey, Bytes> recent_audio_;
  ExpiringSet<TrackKey> played_audio_;
  /// When each film's replies so far would have been sent at `film_bits_per_second_`.
  LruCache<FilmId, TimePoint> send_end_times_;
};

}  // namespace playhead
