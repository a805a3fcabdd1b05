#pragma once

#include "edge/access/access_control.hpp"
#include "edge/progress/progress_recorder.hpp"
#include "edge/viewing/link_homes.hpp"
#include "planner/original_file.hpp"

namespace playhead {

/// Tells the ProgressRecorder on a link's home what only the serving host sees: how much of the film's own file a
/// response has sent, and whether the player is still connected.
///
/// mpv can have the rest of a film in its cache, and then requests nothing. But it closes the connection of its URL
/// only when it stops playing, so that stays open after the response's last byte.
class LinkObserver {
 public:
  LinkObserver(EventLoop& loop, LinkHomes& homes, ProgressRecorder& recorder);

  /// Returns `stream`, which is the film's file from `offset` on, with the reports added.
  BodyStream observe_file(const ApiRequest& request, std::shared_ptr<const FilePartition> partition,
                          std::int64_t offset, BodyStream stream);
  /// `handler` makes a master playlist.
  Task<HttpResponse> observe_playlist(AccessControl::Handler handler, const ApiRequest& request);

 private:
  struct Report {
    /// Distinguishes the responses of one host.
    std::int64_t response_number = 0;
    /// How long ago the response was requested.
    Duration response_age{};
    /// The positions that have been sent since the previous report. Without them, the player is only present.
    std::optional<std::pair<double, double>> sent_s;
    bool has_disconnected = false;
    /// See ProgressRecorder::record_link_read().
    Timestamp sent_at = 0;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Report, response_number, response_age, sent_s, has_disconnected,
                                                sent_at)
  };
  struct NewestResponse {
    std::int64_t number = 0;
    TimePoint requested_at;
    TimePoint reported_at;
  };
  class Response;

  Task<NoMessage> apply_report(HomeCall call, Report report);

  EventLoop& loop_;
  ProgressRecorder& recorder_;
  std::int64_t response_count_ = 0;
  LruCache<ViewerKey, NewestResponse> newest_responses_{20'000};
  HomeMethod<Report, NoMessage> report_;
};

}  // namespace playhead
