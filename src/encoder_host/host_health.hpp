#pragma once

#include "core/future.hpp"

namespace playhead {

/// Decides whether a failure is this host's, by checks that involve no film. The host is unhealthy from a failed check
/// until all pass again, so a film that crashes every decoder makes no host unhealthy. A healthy host runs no check by
/// itself.
class HostHealth {
 public:
  /// Throws the cause of the failure.
  using Check = std::function<Task<>()>;

  /// `on_change` is called after get_failure() has changed its presence or its code.
  HostHealth(EventLoop& loop, std::vector<Check> checks, std::function<void()> on_change);

  /// Runs the checks soon.
  void report_failure();
  const std::optional<Error>& get_failure() const { return failure_; }

 private:
  Task<> run_checks();
  Task<std::optional<Error>> find_failure();
  void set_failure(const std::optional<Error>& failure);

  EventLoop& loop_;
  std::vector<Check> checks_;
  std::function<void()> on_change_;
  std::optional<Error> failure_;
  bool has_new_failure_ = false;
  bool is_checking_ = false;
};

}  // namespace playhead
