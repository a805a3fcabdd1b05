#pragma once

#include "catalogue/catalogue.hpp"
#include "edge/viewing/generation_register.hpp"
#include "edge/viewing/link_homes.hpp"
#include "indexing/film_indexes.hpp"
#include "net/http/http.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// A viewer who is not waiting gets segments at this multiple of the bit rate of the film's largest rendition. That
/// fills a buffer within seconds, and lets a player that measures it choose any rendition.
inline constexpr double run_ahead_speed = 8;

struct SegmentRequest {
  ViewingId id;
  std::shared_ptr<const FilmRecord> film;
  SegmentKey key;
  Generation generation;
  /// The end of the hold.
  TimePoint deadline;
  std::stop_token disconnected;
  /// False on a link's home for a request that another host serves. SegmentDelivery::deliver_segment() then returns no
  /// bytes after a wait.
  bool needs_bytes = true;
  /// For the parts of a streamed response.
  ByteAdmitter admit_bytes = admit_without_limit;
  /// If it is set, it is called when the request begins to wait for an unsaved segment.
  std::function<void(const Viewing&)> on_hold;
  /// If it is set, it stands in for the result of SegmentService::fetch().
  std::optional<Future<std::optional<Bytes>>> fetched;
};

using SegmentBody = std::variant<Bytes, BodyStream, DeferredBytes>;

/// Returns the refusal of a request whose hold has ended with `error`. A timeout and ErrorCode::profile_mismatch, which
/// the player's retry outlasts, become ErrorCode::hold_timeout.
Error convert_hold_error(const Error& error, const std::string& timeout_message);

/// Answers requests for segments, which wait for bytes and never steer.
///
/// Bytes are returned only if a majority of the viewing's hosts has confirmed the request's generation, after the
/// request arrived and after a wait of over 50 ms or for an encoder.
class SegmentDelivery {
 public:
  SegmentDelivery(EventLoop& loop, SegmentService& segments, FilmIndexes& indexes, OwnerClient& owners,
                  const EdgeOptions& options, ViewingTable& viewings, GenerationRegister& generations, LinkHomes& homes)
      : loop_(loop),
        segments_(segments),
        indexes_(indexes),
        owners_(owners),
        options_(options),
        viewings_(viewings),
        generations_(generations),
        find_link_position_(homes, "link.find_position", [this](HomeCall call, NoMessage /*request*/) {
          return find_position(std::move(call.id));
        }) {}

  Task<Bytes> deliver_segment(const SegmentRequest& request);
  /// Like deliver_segment(), for a response with the whole segment, whose bytes need not all be in memory yet. With
  /// `accepts_fragments`, the body may be a stream without a size.
  Task<SegmentBody> deliver_body(SegmentRequest request, bool accepts_deferred_body, bool accepts_fragments);
  /// Returns a segment for which the link's home has waited.
  Task<Bytes> fetch_awaited_segment(const SegmentRequest& request);
  /// Like SegmentService::fetch(), but throws ErrorCode::hold_timeout at `request.deadline`.
  Task<std::optional<Bytes>> fetch_saved_segment(const SegmentRequest& request, FetchOptions options,
                                                 std::stop_token stop);
  /// Returns the rate at which to send the segments of `request`'s viewing, or 0 for no limit while its viewer waits.
  /// Call it before deliver_segment(), which ends the wait.
  double get_send_rate(const SegmentRequest& request) const;
  /// Returns the owner's explanation for the video segment at the playhead.
  Task<Json> explain_wait(ViewingId id, Timeline timeline);
  /// Counts a held request while the result lives. Throws ErrorCode::limit_exceeded.
  Subscription reserve_hold(const std::shared_ptr<Viewing>& viewing) const;

 private:
  /// A viewing's rendition, and the position whose segment it lacks if it is waiting.
  using AwaitedPosition = std::pair<RenditionId, double>;

  Task<AwaitedPosition> find_position(ViewingId id);
  bool is_run_ahead(const SegmentRequest& request) const;
  /// Returns a StreamedSegment's body as soon as an encoder has made the first fragment. The generation is confirmed
  /// for each of its parts. `request.on_hold` is not called.
  Task<SegmentBody> stream_segment(SegmentRequest request);
  /// Returns a ForwardedSegment's body as soon as the segment's head has arrived from another host.
  Task<SegmentBody> forward_segment(SegmentRequest request);
  Task<Bytes> obtain_segment(const SegmentRequest& request);
  Task<std::shared_ptr<Viewing>> confirm_generation(const SegmentRequest& request);
  Task<> authorize_part(const SegmentRequest& request);
  void record_refusal(const SegmentRequest& request, bool is_refused) const;
  void refuse_if_superseded(const SegmentRequest& request) const;
  Task<> prefetch_segments(SegmentKey after, std::int64_t segment_count) const;

  EventLoop& loop_;
  SegmentService& segments_;
  FilmIndexes& indexes_;
  OwnerClient& owners_;
  const EdgeOptions& options_;
  ViewingTable& viewings_;
  GenerationRegister& generations_;
  HomeMethod<NoMessage, AwaitedPosition> find_link_position_;
};

}  // namespace playhead
