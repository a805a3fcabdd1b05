#include "sim/bench/commands.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "core/future.hpp"
#include "core/scope_exit.hpp"
#include "sim/bench/benchmark.hpp"
#include "sim/report/output_directory.hpp"

namespace playhead::sim {
namespace {

constexpr int violation_exit_code = 1;

/// A loop that SIGINT, SIGTERM and SIGHUP stop, so that destructors end the child processes and remove their data.
struct InterruptibleLoop {
  InterruptibleLoop() {
    signals.async_wait([this](const boost::system::error_code&, int) { loop.stop(); });
  }

  /// Faults share a random generator, so their blocking work runs on one thread.
  EventLoop loop{1};
  boost::asio::signal_set signals{loop.get_io_context(), SIGINT, SIGTERM, SIGHUP};
};

void add_fleet_options(CLI::App& command, FleetOptions& options) {
  command.add_option("--playhead-binary", options.playhead_binary, "The proxy to run")->check(CLI::ExistingFile);
  command.add_option("--work-dir", options.work_directory, "Where the hosts keep their data until the end")
      ->capture_default_str();
  command.add_option("--secret-file", options.secret_file, "The cluster secret; a new one by default")
      ->check(CLI::ExistingFile);
  command.add_flag("--isolated", options.is_isolated, "Run the hosts without etcd, each by itself");
  command.add_option("--set", options.settings, "Set a key of every host's configuration")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_split_options(CLI::App& command, Split& split) {
  command.option_defaults()->group("Split runs");
  CLI::Option* hosts =
      command.add_option("--host-machines", split.host_machines, "The machines that run hosts")->delimiter(',');
  for (CLI::Option* option :
       {command
            .add_option("--client-machines", split.client_machines,
                        "The machines that run swarms and viewers; the first also runs etcd")
            ->delimiter(','),
        command.add_option("--part", split.part_index, "This machine's index, counting the host machines first")}) {
    hosts->needs(option->needs(hosts));
  }
  hosts->needs("--secret-file");
  command
      .add_option("--start-time", split.start_time_s,
                  "When the workload starts, in Unix seconds; by default, once all parts are ready")
      ->needs(hosts);
  command
      .add_flag("--excuse-outages", split.excuses_outages,
                "Count a host machine's silence of over 1 s as a fault of its hosts")
      ->needs(hosts);
  command
      .add_flag("--real-network", split.has_real_network,
                "Leave the round trips and link rates to the machines' network")
      ->needs(hosts);
  command.add_option("--first-port", split.first_port, "The lowest port to listen on")
      ->capture_default_str()
      ->needs(hosts);
  command.add_option("--last-port", split.last_port, "The highest port to listen on")
      ->capture_default_str()
      ->needs(hosts);
}

void exit_on_violation(bool is_clean) {
  if (!is_clean) {
    throw CLI::RuntimeError(violation_exit_code);
  }
}

void add_bench_command(CLI::App& app) {
  const auto options = std::make_shared<BenchmarkOptions>();
  const auto scale = std::make_shared<Scale>(100, 10);
  CLI::App& command = *app.add_subcommand("bench", "Run, check and report a workload; exit with 1 on any violation");
  command.add_option("WORKLOAD", options->workload_file, "The workload file")->required()->check(CLI::ExistingFile);
  command.add_option("--output-dir", options->output_directory, "Receives the history, summary, report and logs")
      ->required();
  add_fleet_options(command, options->fleet);
  CLI::Option* scaled =
      command.add_flag("--scaled")->description("Let encoders sleep instead of using CPU, and divide bytes and peers");
  command.add_option("--byte-divisor", scale->byte_divisor)
      ->check(CLI::PositiveNumber)
      ->needs(scaled)
      ->capture_default_str();
  command.add_option("--peer-divisor", scale->peer_divisor)
      ->check(CLI::PositiveNumber)
      ->needs(scaled)
      ->capture_default_str();
  add_split_options(command, options->fleet.split);
  command.callback([options, scale, scaled] {
    if (*scaled) {
      options->scale = *scale;
    }
    run_benchmark(std::make_unique<InterruptibleLoop>()->loop, *options);
    const auto check = options->fleet.split.is_enabled() ? check_part_directory : check_output_directory;
    exit_on_violation(check(options->output_directory));
  });
}

void add_check_command(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("check", "Check a recorded history again; exit with 1 on any violation");
  command.add_option("DIR", *directory, "The output directory of a run")->required()->check(CLI::ExistingDirectory);
  command.callback([directory] { exit_on_violation(check_output_directory(*directory)); });
}

void add_merge_command(CLI::App& app) {
  const auto parts = std::make_shared<std::vector<std::filesystem::path>>();
  const auto output_directory = std::make_shared<std::filesystem::path>();
  CLI::App& command =
      *app.add_subcommand("merge", "Check the parts of a split run together; exit with 1 on any violation");
  command.add_option("DIR", *parts, "For each part, a directory with its digest.jsonl")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--output-dir", *output_directory, "Receives the history, summary and report")->required();
  command.callback([parts, output_directory] { exit_on_violation(merge_parts(*parts, *output_directory)); });
}

void add_pool_command(CLI::App& app) {
  const auto directories = std::make_shared<std::vector<std::filesystem::path>>();
  const auto period_s = std::make_shared<Interval<double>>(0, std::numeric_limits<double>::infinity());
  CLI::App& command = *app.add_subcommand("pool", "Print percentiles over the waits of several runs");
  command.add_option("DIR", *directories, "The runs' output directories")->required()->check(CLI::ExistingDirectory);
  command.add_option("--from-s", period_s->begin, "Leave out waits that began before this time of the run");
  command.add_option("--to-s", period_s->end, "Leave out waits that began at or after this time of the run");
  const auto prints_json = std::make_shared<bool>();
  command.add_flag("--json", *prints_json, "Print the figures as JSON");
  command.callback(
      [directories, period_s, prints_json] { exit_on_violation(pool_runs(*directories, *period_s, *prints_json)); });
}

void run_cluster(const FleetOptions& options) {
  InterruptibleLoop runner;
  Fleet fleet(runner.loop, options);
  const ScopeExit on_exit([&runner] { runner.loop.shut_down(); });
  run_until_complete(runner.loop, fleet.start());
  Json description = {{"directory", fleet.get_directory()}, {"secret_file", fleet.get_secret_path()}};
  for (const FleetHost& host : fleet.get_hosts()) {
    description["hosts"].push_back({{"url", host.url}, {"pid", host.process->get_pid()}});
  }
  write_all(STDOUT_FILENO, dump_json(description) + "\n");
  runner.loop.run();
}

void add_cluster_command(CLI::App& app) {
  const auto options = std::make_shared<FleetOptions>();
  CLI::App& command =
      *app.add_subcommand("cluster", "Start etcd and hosts, print their URLs as JSON, and stop them on exit");
  command.add_option("--hosts", options->hosts.count, "The number of hosts")->required()->check(CLI::PositiveNumber);
  add_fleet_options(command, *options);
  command.callback([options] { run_cluster(*options); });
}

}  // namespace

void add_fleet_commands(CLI::App& app) {
  add_bench_command(app);
  add_check_command(app);
  add_merge_command(app);
  add_pool_command(app);
  add_cluster_command(app);
}

}  // namespace playhead::sim
