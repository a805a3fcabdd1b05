#pragma once

#include "film_owner/film_download.hpp"
#include "film_owner/job_dispatcher.hpp"

namespace playhead {

/// The polls that wait for segments of one film. They have no effect on the runs.
class SegmentWaiters {
 public:
  SegmentWaiters(const FilmContext& film, SavedSegments& saved, const RunTable& runs, JobDispatcher& dispatcher,
                 const FilmDownload& download)
      : film_(film), saved_(saved), runs_(runs), dispatcher_(dispatcher), download_(download) {}

  /// Returns the hosts that have `key` besides its replica hosts once it is saved. Throws the reason why it will not be
  /// saved soon, or ErrorCode::timeout after `poll_duration`.
  Task<std::vector<HostId>> wait_for_segment(const SegmentKey& key);
  /// Returns the reply of `find_encoder_method`.
  Task<std::optional<HostId>> wait_for_encoder(SegmentKey key) const;
  /// Answers the polls whose segments are saved or refused, and drops those that have expired.
  void answer_polls();
  bool empty() const { return polls_.empty(); }

  /// Returns a reason of OwnerClient::explain_wait().
  std::string_view find_wait_reason(const SegmentKey& key) const;

 private:
  struct Poll {
    Future<std::vector<HostId>> hosts;
    TimePoint expires_at;
  };

  /// Throws the reason why `key` will not be saved soon.
  PollReply find_reply(const SegmentKey& key) const;
  /// Gives the unsaved audio or subtitle segment `key` a job of its own, if a watched rendition has only the video
  /// there or the film's `source` is made on request, and no run is due to complete that segment.
  void omit_unplanned_companion(const SegmentKey& key) const;
  /// Returns whether `poll` is answered.
  bool answer_poll(const SegmentKey& key, const Poll& poll) const;

  const FilmContext& film_;
  SavedSegments& saved_;
  const RunTable& runs_;
  JobDispatcher& dispatcher_;
  const FilmDownload& download_;
  std::map<SegmentKey, Poll> polls_;
  Condition plan_updated_{film_.loop};
};

}  // namespace playhead
