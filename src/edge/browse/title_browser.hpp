#pragma once

#include "core/semaphore.hpp"
#include "edge/browse/title_index.hpp"
#include "edge/progress/progress_recorder.hpp"

namespace playhead {

/// What every listing needs: a TitleIndex of the current catalogue, a member's progress, and a thread for the work
/// that grows with either.
class TitleBrowser {
 public:
  TitleBrowser(EventLoop& loop, Catalogue& catalogue, ProgressRecorder& recorder);

  /// The result has every change that the catalogue had at the call.
  Task<std::shared_ptr<const TitleIndex>> load_current_index();
  /// The same for a small catalogue. A large one may lack the changes of the last 5 s, instead of waiting for a
  /// rebuild.
  Task<std::shared_ptr<const TitleIndex>> load_index();
  /// Throws ErrorCode::no_quorum. A token without a name has no progress.
  Task<MemberProgress> read_progress(const TokenClaims& claims);
  /// Returns nullopt if the member's record is unreachable, so that films can still be listed and played.
  Task<std::optional<MemberProgress>> try_read_progress(const TokenClaims& claims);

  /// Like run_blocking(), but listings leave most of the blocking threads to the segments. Throws
  /// ErrorCode::cancelled if `disconnected` is requested while the listing waits for a thread.
  template <typename Work>
  Task<std::invoke_result_t<Work>> run_listing(std::stop_token disconnected, Work work) {
    const Subscription permit = co_await listing_permits_.acquire(no_deadline, std::move(disconnected));
    co_return co_await run_blocking(loop_, std::move(work));
  }

 private:
  void record_change(const FilmId& film);
  Task<> refresh_periodically();

  EventLoop& loop_;
  Catalogue& catalogue_;
  ProgressRecorder& recorder_;
  std::shared_ptr<const TitleIndex> index_;
  std::int64_t catalogue_version_ = 1;
  std::int64_t indexed_version_ = 0;
  Semaphore build_lock_{loop_, 1};
  Semaphore listing_permits_{loop_, 2};
  Subscription catalogue_changes_;
};

}  // namespace playhead
