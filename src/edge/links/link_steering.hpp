#pragma once

#include "core/future.hpp"
#include "core/lru_cache.hpp"
#include "edge/links/link_policy.hpp"
#include "edge/links/source_announcements.hpp"
#include "edge/progress/progress_recorder.hpp"
#include "edge/viewing/segment_delivery.hpp"

namespace playhead {

/// What the host that serves a request knows about it.
struct LinkRequestFacts {
  bool is_saved = false;
  /// See LinkRequest::is_preview.
  bool is_preview = false;
  /// The player disconnected before the request began, perhaps long ago.
  bool is_abandoned = false;
  /// See ProgressRecorder::record_link_read().
  Timestamp received_at = 0;
  /// The player may be refused for lack of an encoder if it has sustained `source`. See journal/return-to-source.md.
  bool can_return_to_source = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkRequestFacts, is_saved, is_preview, is_abandoned, received_at,
                                                can_return_to_source)

/// Returns whether LinkSteering has refused a request because the link is in another rendition, so that a retry on the
/// player's behalf is wrong.
bool is_probe_refusal(const Error& error);

/// The one position source of each plain link: it carries out the decisions of the link's LinkPolicy. That happens
/// on the link's home. The state is soft, and the next request rebuilds it.
class LinkSteering {
 public:
  /// The body is false for a subtitle segment that is so late that a player which waits for it would delay the picture.
  /// The payload is the segment, unless it was saved or only another host has waited for it.
  using Outcome = WithPayload<bool>;

  LinkSteering(EventLoop& loop, Catalogue& catalogue, FilmIndexes& indexes, ViewingTable& viewings,
               SegmentDelivery& delivery, LinkHomes& homes, ProgressRecorder& progress,
               SourceAnnouncements& announcements);

  /// Returns at once for a saved segment, and otherwise when the segment has been made. `request.film` must have its
  /// complete timeline.
  Task<Outcome> steer_request(SegmentRequest request, LinkRequestFacts facts);

 private:
  struct Link {
    LinkPolicy policy;
    /// Notified when a request has been served or has ended.
    Condition changed;
    Subscription idle_timer;
    /// Requested, and then replaced, when the playhead changes its rendition.
    std::stop_source video_changed;
    std::int64_t source_entry_count = 0;
    std::optional<SegmentIndex> last_source_entry;
    /// Set by a refusal of the lowest variant. A player that repeats the request instead would fail at a second one.
    bool is_returning_to_source = false;
  };

  struct ReportedRequest {
    RenditionId rendition;
    SegmentIndex index;
    LinkRequestFacts facts;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(ReportedRequest, rendition, index, facts)
  };

  Task<Outcome> steer_reported_request(HomeCall call, ReportedRequest reported);
  Task<Outcome> steer_locally(SegmentRequest request, LinkRequestFacts facts);
  /// Call it for each request that gets its segment.
  void record_source_entry(const SegmentRequest& request, const LinkRequestFacts& facts, Link& link);
  std::shared_ptr<Link> get_link(const SegmentRequest& request);
  Task<LinkDecision> wait_for_decision(const SegmentRequest& request, Link& link, LinkPolicy::Ticket ticket);
  void restart_idle_timer(const ViewingId& id, Link& link);
  /// Returns when the video segment with the index of `request` exists, in whichever rendition the link has by then.
  Task<> wait_for_picture(SegmentRequest request, const Link& link);
  Task<Outcome> wait_for_subtitles(SegmentRequest request, const Link& link);

  EventLoop& loop_;
  Catalogue& catalogue_;
  FilmIndexes& indexes_;
  ViewingTable& viewings_;
  SegmentDelivery& delivery_;
  LinkHomes& homes_;
  ProgressRecorder& progress_;
  SourceAnnouncements& announcements_;
  HomeMethod<ReportedRequest, Outcome> report_request_;
  LruCache<ViewerKey, std::shared_ptr<Link>> links_{20'000};
};

}  // namespace playhead
