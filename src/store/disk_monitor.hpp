#pragma once

#include <set>

#include "core/ids.hpp"
#include "core/log.hpp"
#include "store/hang_detector.hpp"
#include "store/read_runner.hpp"

namespace playhead {

enum class DiskState {
  writable,
  /// The disk is full, or has only just begun to fail.
  unwritable,
  /// The disk has been returning errors or hanging for so long that its files count as no copy.
  failed,
};

/// What the stores on one disk know of its health.
class DiskMonitor {
 public:
  explicit DiskMonitor(EventLoop& loop) : operations_(loop), reads_(loop) {}

  /// Watches the operations that change the disk. Reads go on while those hang, and the reverse.
  HangDetector& get_operations() { return operations_; }
  ReadRunner& get_reads() { return reads_; }

  /// Returns `files.list_film(film)`, as the read `read_name`. If that has errors, it reports a failure and adds `film`
  /// to `suspect_films`.
  template <typename Files>
  Task<typename Files::FilmListing> list_film(const Files& files, FilmId film, std::string read_name,
                                              std::set<FilmId>& suspect_films) {
    typename Files::FilmListing listing;
    try {
      listing = co_await reads_.run_read(std::move(read_name), [&files, film](ReadRunner::Progress& progress) {
        return files.list_film(film, [&progress] { ++progress; });
      });
    } catch (const std::system_error& error) {
      listing.errors.emplace_back(error.what());
    }
    if (!listing.errors.empty()) {
      if (suspect_films.insert(film).second) {
        log_error("store_unreadable", {{"film", film}, {"message", listing.errors.front()}});
      }
      report_failure(film);
    }
    co_return listing;
  }

  DiskState get_state() const { return state_; }
  void set_state(DiskState state) {
    if (std::exchange(state_, state) != state) {
      state_callbacks_.notify();
    }
  }
  Subscription subscribe_state(std::function<void()> on_change) {
    return state_callbacks_.subscribe(std::move(on_change));
  }

  void report_failure() { failure_callbacks_.notify(); }
  /// Also adds `film` to get_unchecked_films().
  void report_failure(const FilmId& film) {
    unchecked_films_.insert(film);
    report_failure();
  }
  /// Calls `on_failure` after a disk operation has failed, and while one hangs.
  Subscription subscribe_failures(std::function<void()> on_failure) {
    return failure_callbacks_.subscribe(std::move(on_failure));
  }
  /// Returns the films whose directories have not been found usable since a failure.
  std::set<FilmId>& get_unchecked_films() { return unchecked_films_; }

 private:
  HangDetector operations_;
  ReadRunner reads_;
  DiskState state_ = DiskState::writable;
  std::set<FilmId> unchecked_films_;
  CallbackList<> failure_callbacks_;
  CallbackList<> state_callbacks_;
  Subscription hang_subscription_ = operations_.subscribe([this] { report_failure(); });
};

}  // namespace playhead
