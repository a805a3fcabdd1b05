#include "encoder/encoder_options.hpp"

#include <boost/algorithm/string/trim.hpp>

#include "core/log.hpp"

namespace playhead {

void declare_settings(EncoderOptions& options, Settings& settings) {
  settings.insert(
      settings.end(),
      {{.key = "encoder.backend",
        .target = &options.backend.name,
        .description = "The encoder. The simulated one is for benchmarks: its output is not playable.",
        .choices = backend_names},
       {.key = "encoder.budget",
        .target = &options.budget,
        .description = "The maximum number of encoder processes on this host.",
        .minimum = 1,
        .maximum = 256},
       {.key = "encoder.cores",
        .target = &options.cores,
        .description = "The number of cores that the encoders share. 0 means every core in the affinity mask."},
       {.key = "encoder.prestart_workers",
        .target = &options.prestart_workers,
        .description = "Start the encoder processes with the host instead of at their first job."},
       {.key = "encoder.verified_reads_only",
        .target = &options.verified_reads_only,
        .description = "Give workers only source bytes that have passed the torrent's hash, at the cost of longer "
                       "waits. Either way a segment is saved only after its source is verified."},
       {.key = "encoder.max_film_send_mbit_s",
        .target = &options.max_film_send_mbit_s,
        .description =
            "The rate at which this host sends other hosts the segments of one film that it makes on request. "
            "Beyond it, the film's segments are saved and spread over the fleet.",
        .minimum = 0.001},
       {.key = "encoder.hang_timeout_s",
        .target = &options.hang_timeout,
        .description = "Replace a worker that makes no progress for this long while it is neither paused nor waiting "
                       "for source bytes.",
        .minimum = 0.1,
        .maximum = 3600},
       {.key = "encoder.scan_delay_s",
        .target = &options.scan_delay,
        .description = "Check a film's index against its whole source once it has been kept for this long.",
        .minimum = 0.1,
        .maximum = 31'536'000},
       {.key = "encoder.simulated_cost",
        .target = &options.backend.simulated_cost,
        .description = "How the simulated encoder spends its modelled CPU time.",
        .choices = simulated_cost_modes},
       {.key = "encoder.simulated_cost_factor",
        .target = &options.backend.simulated_cost_factor,
        .description =
            "The simulated encoder multiplies its modelled CPU time by this, to stand for another processor.",
        .minimum = 0.01,
        .maximum = 100},
       {.key = "encoder.simulated_byte_divisor",
        .target = &options.backend.simulated_byte_divisor,
        .description = "The simulated encoder divides its output sizes by this.",
        .minimum = 1}});
}

double count_worker_cores(const EncoderOptions& options) {
  return options.cores > 0 ? options.cores : static_cast<double>(list_allowed_cpus().size());
}

ChildOptions make_worker_command(const EncoderOptions& options, const std::string& subcommand) {
  std::vector<std::string> environment;
  if (const char* library_path = std::getenv("LD_LIBRARY_PATH")) {
    environment.push_back(fmt::format("LD_LIBRARY_PATH={}", library_path));
  }
  return {.arguments = {options.worker_program, subcommand, "--log-level=" + get_log_level(),
                        "--encoder=" + options.backend.name, "--simulated-cost=" + options.backend.simulated_cost,
                        fmt::format("--simulated-cost-factor={}", options.backend.simulated_cost_factor),
                        fmt::format("--simulated-byte-divisor={}", options.backend.simulated_byte_divisor)},
          .environment = environment};
}

ProfileId query_encoder_profile(const EncoderOptions& options) {
  return ProfileId(boost::trim_copy(capture_output(make_worker_command(options, "profile"))));
}

}  // namespace playhead
