#pragma once

#include "core/child_process.hpp"
#include "core/settings.hpp"
#include "encoder/backend.hpp"

namespace playhead {

struct EncoderOptions {
  BackendOptions backend;
  std::int64_t budget = 3;
  /// 0 stands for the size of the affinity mask.
  double cores = 0;
  bool prestart_workers = true;
  /// When on, decoders never see bytes from a corrupt peer and no encode is discarded. It is off because encoding then
  /// cannot overlap the download of a piece, which lengthens each cold wait. Turn it on for swarms whose peers are
  /// hostile. See journal/unverified-reads.md.
  bool verified_reads_only = false;
  double max_film_send_mbit_s = 200;
  Duration hang_timeout = 5s;
  /// A worker that has not abandoned a cancelled job after this time is replaced.
  Duration cancel_timeout = 500ms;
  Duration scan_delay = 1min;
  std::filesystem::path worker_program = get_executable_directory() / "playhead-worker";
};

void declare_settings(EncoderOptions& options, Settings& settings);

/// Returns the number of cores that the workers share.
double count_worker_cores(const EncoderOptions& options);

/// Returns how to start `playhead-worker <subcommand>` with the configured back end and a clean environment.
ChildOptions make_worker_command(const EncoderOptions& options, const std::string& subcommand);

/// Runs `playhead-worker profile` and blocks until it has answered.
ProfileId query_encoder_profile(const EncoderOptions& options);

}  // namespace playhead
