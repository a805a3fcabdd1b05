#pragma once

#include "edge/links/interval_progress.hpp"
#include "edge/links/link_steering.hpp"
#include "edge/links/sought_intervals.hpp"
#include "edge/links/source_histories.hpp"
#include "edge/viewing/segment_delivery.hpp"
#include "media/source_segment.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// The most film time by which a response may begin before the keyframe interval that a player has sought.
inline constexpr double max_link_preroll_s = 30;

/// The longest hold of a request that can be neither redirected nor padded. Players give up no later.
inline constexpr Duration link_progress_timeout = 60s;

/// How a response presents the segments of `source`; see media/source_segment.hpp.
struct SourceFormat {
  /// This also marks the player as libavformat, which requests its tracks in step and skips an incomplete response.
  bool needs_positive_offsets = false;
  /// See select_all_frames().
  std::optional<DecodingLead> all_frames_lead;
  /// The first segments of the response, which are decoded but not shown.
  SegmentRange hidden;
  /// Set for several audio segments in one response, where no redirect can replace a single damaged one with silence.
  bool fills_damaged_audio = false;
  /// See PlayerTraits::needs_clipped_cues.
  bool clips_cues = false;
  /// From then on, ErrorCode::over_capacity is passed on if one of `fallback_videos` is available.
  TimePoint switch_refusal_time = no_deadline;
  std::vector<RenditionId> fallback_videos;
  /// The request is for the lowest transcode, from a player that tries its highest variant if that is refused.
  bool can_return_to_source = false;
  /// NAL units that precede the first sample of each segment of a transcode, for a player with another init segment.
  std::string parameter_sets;
  /// Bytes that precede the segment `prefixed_index`.
  std::string prefix;
  SegmentIndex prefixed_index;
};

/// What must precede the keyframe interval that a player has requested.
struct Preroll {
  SegmentIndex decoding_start;
  /// Unless it is `decoding_start`, the segments before it are hidden.
  SegmentIndex first_shown;
};

/// One segment of a response, in the response's format.
struct MeasuredPart {
  std::int64_t size = 0;
  /// Empty unless the part is retained until it is written. Otherwise it is fetched again then.
  Bytes bytes;
  Subscription retention;
};

/// Consecutive segments that are available. `request` names the first.
struct MeasuredRange {
  SegmentRequest request;
  SourceFormat format;
  /// Copies share them, so that writing a part releases it.
  std::shared_ptr<std::vector<MeasuredPart>> parts = std::make_shared<std::vector<MeasuredPart>>();
  std::int64_t total_size = 0;
};

/// Assembles the responses of a viewing whose player makes no statements. LinkSteering infers them from its requests.
class PlainLinkAdapter {
 public:
  PlainLinkAdapter(EventLoop& loop, SegmentService& segments, SegmentDelivery& delivery, LinkSteering& steering,
                   LinkHomes& homes, IntervalProgress& progress)
      : loop_(loop),
        segments_(segments),
        delivery_(delivery),
        steering_(steering),
        progress_(progress),
        source_histories_(loop, homes) {}

  /// Returns the requested segment. It retries on the player's behalf, so the only retryable refusals are
  /// ErrorCode::hold_timeout and those that make the player choose another rendition. Returns no bytes for a subtitle
  /// segment that is so late that a player which waits for it would delay the picture.
  Task<Bytes> deliver_segment(SegmentRequest request, SourceFormat format);
  /// Returns the requested segment for a player that shows only its first frame, and may be playing elsewhere.
  Task<Bytes> deliver_preview(SegmentRequest request) {
    return steer_and_deliver(std::move(request), {.is_preview = true});
  }
  /// Waits like deliver_segment() for each segment in `range` of the request's track, which it fetches concurrently.
  /// Leaves out any damaged segment but the first.
  Task<MeasuredRange> measure_range(SegmentRequest request, SegmentRange range, SourceFormat format);
  /// Returns `bytes` of the concatenated segments. Besides retained parts, the body holds one segment at a time.
  BodyStream open_range(MeasuredRange range, ByteRange bytes);
  /// Streams `range`, and returns once the first segment is there, so that the player
  /// decodes while the others are made. Each further hold ends in padding. The body is aborted if a segment fails.
  Task<BodyStream> stream_range(SegmentRequest request, SegmentRange range, SourceFormat format, Duration hold_timeout);
  /// Returns the seek point at which the picture of `source` continues if the request follows a seek there, and
  /// otherwise the requested index. Unless `needs_result`, it returns the latter without waiting for the link's home.
  Task<SegmentIndex> record_audio_request(SegmentRequest request, bool needs_result);
  /// Returns a pre-roll that begins before `point` of `source` if that turns out to be no random access point and the
  /// player may have sought, or if the end of a host's process has cut the preceding response short.
  Task<Preroll> find_preroll(SegmentRequest request, SegmentIndex point, bool needs_positive_offsets);
  /// Returns where decoding must start if saved segments of `source` show that the seek point for `position_s` is no
  /// random access point. It steers nothing.
  Task<std::optional<double>> find_earlier_start_s(std::shared_ptr<const FilmRecord> film, double position_s);
  /// Notes that a player has opened the link anew, with playlists that begin at the film's start.
  void record_opening(const ViewingId& id) { source_histories_.record_opening(id); }
  /// Returns when the bodies of stream_range() have been written, or after `timeout`. A player cannot resume one, so
  /// from now on stream_range() returns only once it has all segments.
  Task<> finish_streams(Duration timeout);
  /// Returns `response`, which has the segments of `request`, marked as one that its player cannot resume. Once
  /// finish_responses() has been called, it holds video until the deadline, and throws ErrorCode::hold_timeout.
  Task<HttpResponse> begin_response(SegmentRequest request, HttpResponse response);
  /// Returns when the bodies of begin_response() have been written, or after `timeout`. Other tracks are still served,
  /// because a player stops reading its video while it waits for one.
  Task<> finish_responses(Duration timeout);
  /// finish_responses() waits for each copy of the result.
  std::shared_ptr<const void> get_response_token() const { return response_token_; }

 private:
  /// Returns the latest playable seek point up to `start`, or the earliest that a pre-roll for `point` may have.
  Task<SegmentIndex> find_decoding_start(SegmentRequest request, SegmentIndex start, SegmentIndex point);
  Task<> wait_until(std::function<bool()> condition, Duration timeout);
  Task<> write_parts(SegmentRequest request, SegmentRange range, SourceFormat format, Duration hold_timeout, Bytes part,
                     BodyStream::Writer write);
  Task<> write_range(MeasuredRange range, ByteRange bytes, BodyStream::Writer write);
  /// Retains `bytes` if the host's retained parts have room for them.
  Task<MeasuredPart> measure_part(const SegmentRequest& request, Bytes bytes);
  Task<Bytes> fetch_part_again(SegmentRequest request, const SourceFormat& format);
  FetchOptions choose_fetch_options(const SegmentRequest& request);
  void record_response(const SegmentRequest& request, SegmentRange range);
  /// Until the result is destroyed, an end of this process leaves `range` to the next one.
  Subscription track_progress(const SegmentRequest& request, SegmentRange range, const SourceFormat& format);
  /// Call this before any byte of the requested segment is written. `end` is that of the response.
  Task<> begin_part(SegmentRequest request, SegmentIndex end, SourceFormat format);
  Task<Bytes> deliver_admitted_part(SegmentRequest request, SegmentRange range, SourceFormat format);
  Task<Bytes> deliver_part(SegmentRequest request, SegmentRange range, SourceFormat format);
  Task<Bytes> retry_until_deadline(SegmentRequest request, const SourceFormat& format);
  Task<Bytes> steer_and_deliver(SegmentRequest request, LinkRequestFacts facts);

  EventLoop& loop_;
  SegmentService& segments_;
  SegmentDelivery& delivery_;
  LinkSteering& steering_;
  IntervalProgress& progress_;
  SourceHistories source_histories_;
  SoughtIntervals sought_intervals_;
  /// Each response in progress has a reference.
  std::shared_ptr<const void> response_token_ = std::make_shared<int>();
  /// A response may outlive this object.
  std::shared_ptr<std::int64_t> retained_byte_count_ = std::make_shared<std::int64_t>();
  bool is_video_held_ = false;
  bool is_streaming_allowed_ = true;
  std::int64_t stream_count_ = 0;
};

}  // namespace playhead
