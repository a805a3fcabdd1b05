#pragma once

#include "core/exponential_backoff.hpp"
#include "library/library_protocol.hpp"

namespace playhead {

enum class CheckState { idle, due, running, running_and_due };
enum class SurveyState {
  /// The hosts have yet to be asked.
  pending,
  /// `copies` has their answers.
  answered,
};
enum class DownloadState { idle, queued, running };
/// The best that the library has had of a film since it was last released.
enum class Completion {
  never_whole,
  whole,
  /// The download of its `late_files` has timed out since.
  whole_without_late_files,
};
enum class PlacementState {
  attempted,
  /// The latest check has left room to the repair of other films.
  deferred,
};

/// This host's view of one film in the library. The film's owner has one, and so has each host that has it open.
struct LibraryFilm {
  FilmId id;
  /// The result of list_film_files().
  std::vector<SourceFile> torrent_files;
  /// Those that make the film whole: all, unless the swarm has died before it supplied an optional one.
  std::vector<SourceFile> files;
  /// The optional files that `files` has dropped during the running download, which still fetches them.
  std::vector<SourceFile> late_files;
  /// Set once `files` is that of an indexed film, and can no longer change.
  std::optional<SourceId> source;
  /// Why the torrent of an indexed film cannot be used; empty if it can.
  std::string torrent_failure;
  /// The latest account of each host that holds something of the film, and of each of `targets`.
  HostCopies copies;
  SurveyState survey_state = SurveyState::pending;
  /// The hosts that have space for the film, to which its chunks are sent. Empty unless this host owns the film.
  std::vector<HostId> targets;
  /// Why the film's download makes no progress; empty if it does, or has not begun.
  std::string download_problem;
  /// Since when there has been a `download_problem`.
  TimePoint stall_time = no_deadline;
  /// When an operator last sent bytes of the film, or asked which are missing.
  TimePoint upload_time = TimePoint::min();
  DownloadState download_state = DownloadState::idle;
  /// Set while this host owns the film, from its first check on.
  std::optional<SourceStatus> status;
  /// Called after `copies`, `survey_state` or `targets` has changed.
  CallbackList<> change_callbacks;

  /// The chunks whose read has failed since the last check. A timeout proves no loss, so they still count as copies.
  std::map<RenditionId, SegmentSet> unreadable_chunks;

  bool is_surveyed() const { return survey_state == SurveyState::answered; }
  CopyQuery make_query(const std::shared_ptr<const FilmEntry>& entry = nullptr) const {
    return {id, sum_sizes(files), source.value_or(SourceId()), entry ? std::optional(*entry) : std::nullopt};
  }
  std::vector<SourceFile> list_download_files() const {
    std::vector<SourceFile> download_files = files;
    download_files.insert(download_files.end(), late_files.begin(), late_files.end());
    return download_files;
  }
  /// Such a film leaves the space of its missing bytes to other films, unless it has been whole.
  bool has_stalled_for_long(TimePoint now) const { return std::max(stall_time, upload_time) < now - 1h; }
  /// Returns the chunks of `file` that are worth reading from a host which `is_reachable`.
  SegmentSet list_readable(const SourceFile& file, const HostFilter& is_reachable) const {
    SegmentSet chunks = list_readable_chunks(copies, file, is_reachable);
    if (const auto unreadable = unreadable_chunks.find(file.get_name()); unreadable != unreadable_chunks.end()) {
      std::ranges::for_each(unreadable->second, [&chunks](SegmentRange range) { chunks.erase(range); });
    }
    return chunks;
  }
  bool is_readable(const SourceFile& file, const HostFilter& is_reachable) const {
    return list_readable(file, is_reachable).contains(file.get_chunks());
  }

  // The rest belongs to LibraryKeeper and its checks.

  int open_count = 0;
  /// When the film's record last changed.
  TimePoint change_time = TimePoint::min();
  /// The hosts that have reported a copy since the last survey began.
  std::set<HostId> reporting_hosts;
  /// The chunks that were stored since then, which a reply to the survey may predate.
  HostCopies recent_chunks;
  /// Since when too few hosts have had room for the film.
  std::optional<TimePoint> refusal_time;
  /// The hosts that have this owner's claim for the film, and since when there have been any. See RoomClaims.
  std::set<HostId> claimed_hosts;
  TimePoint claim_time = no_deadline;
  PlacementState placement_state = PlacementState::attempted;
  /// Since when each survey has found a registered host silent whose copy is to be replaced.
  TimePoint silence_time = no_deadline;
  /// Since when each check has found a surplus copy.
  TimePoint surplus_time = no_deadline;
  /// Stands in for FilmRecord::was_kept until the catalogue has it.
  Completion completion = Completion::never_whole;
  /// The result of list_track_file_indexes() for the index in `track_profile`. It is read only if subtitles are
  /// missing.
  std::optional<std::set<int>> track_file_indexes;
  ProfileId track_profile;
  /// When the torrent was last loaded successfully.
  TimePoint torrent_load_time;
  /// The result of compute_hosts_digest() when the latest check began.
  std::uint64_t hosts_digest = 0;
  CheckState check_state = CheckState::idle;
  ExponentialBackoff retry_backoff{1s, 10min};
  Subscription retry_timer;

  bool was_whole() const { return completion != Completion::never_whole; }
  bool is_deferred() const { return placement_state == PlacementState::deferred; }
  bool is_check_due() const { return check_state == CheckState::due || check_state == CheckState::running_and_due; }
  bool is_checking() const { return check_state == CheckState::running || check_state == CheckState::running_and_due; }
  void mark_check_due() { check_state = is_checking() ? CheckState::running_and_due : CheckState::due; }
};

using LibraryFilms = std::map<FilmId, std::shared_ptr<LibraryFilm>>;

}  // namespace playhead
