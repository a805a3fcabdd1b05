#include <csignal>

#include <CLI/CLI.hpp>
#include <malloc.h>
#include <unistd.h>

#include "core/cpu_time.hpp"
#include "core/log.hpp"
#include "encoder/worker/jobs.hpp"
#include "encoder/worker/resource_guard.hpp"
#include "encoder/worker/sandbox.hpp"
#include "encoder/worker/transcode_check.hpp"
#include "media/file_source_reader.hpp"

namespace playhead {
namespace {

/// Lets the host's event loop and the short jobs of the remux pool preempt the encoders with which they share cores.
/// A scan has the same priority, because a lower one starves it on a busy host while viewers get the wrong index.
constexpr int nice_increment = 5;
/// `playhead reference` exits with this program's code, so it is that of the other commands.
constexpr int bad_arguments_exit_code = 2;
/// The free memory at the top of its heap that a worker keeps. An encoder's holds the frames of a 2160p decoder.
constexpr int default_trim_threshold = 64 << 20;
constexpr int encoder_trim_threshold = 768 << 20;

struct Arguments {
  BackendOptions backend;
  std::string log_level = "info";
  std::string expected_identity;
  int slot = 0;
  std::string source_file;
  RenditionId rendition;
  SegmentIndex index = init_segment_index;
  bool is_scanned = false;
};

/// Makes the allocator reuse a segment's buffers for the next one. By default it returns them to the kernel, and their
/// page faults take half of a remux job's time and a tenth of a transcode's. With one arena, a new thread can reuse
/// what another has freed.
void retain_freed_memory(int trim_threshold) {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, trim_threshold);
  ::mallopt(M_ARENA_MAX, 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

void run_sandboxed(const Arguments& arguments, const std::function<void(HostConnection&, Backend&)>& serve) {
  set_log_level(arguments.log_level);
  // Ctrl-C and a hangup reach the whole process group, and the host needs its workers while it drains.
  std::ignore = std::signal(SIGINT, SIG_IGN);
  std::ignore = std::signal(SIGHUP, SIG_IGN);
  enable_resource_guard(false);
  try {
    const auto backend = make_backend(arguments.backend);
    // An upgrade under a running host replaces this program or its libraries.
    if (format_worker_identity(backend->get_profile()) != arguments.expected_identity) {
      std::_Exit(identity_mismatch_exit_code);
    }
    HostConnection host(FileDescriptor(worker_channel_descriptor),
                        {FileDescriptor(worker_shared_memory_descriptor), SharedPayloads::Side::worker});
    enter_sandbox();
    serve(host, *backend);
  } catch (const std::exception& failure) {
    // stderr is the host's log, which holds only JSON lines.
    log_error("worker_exited", {{"reason", failure.what()}});
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
}

/// Uses the requested CPU time without sending a message, so the host's hang timeout ends it on a starved CPU.
void serve_check(HostConnection& host, Backend& backend) {
  const Duration end_time = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) + host.receive_job().get<Duration>();
  check_transcoding(backend);
  while (get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) < end_time) {
  }
  host.send_outputs({});
}

CLI::App* add_sandboxed_command(CLI::App& app, const std::string& name, const std::string& description,
                                Arguments& arguments, const std::function<void(HostConnection&, Backend&)>& serve) {
  CLI::App* command = app.add_subcommand(name, description + " for the host that started this process");
  command->add_option("--identity", arguments.expected_identity, "The protocol and profile that the host expects")
      ->required();
  return command->callback([&arguments, name, serve] {
    retain_freed_memory(name == "encode" ? encoder_trim_threshold : default_trim_threshold);
    if (name != "remux") {
      std::ignore = ::nice(nice_increment);
    }
    run_sandboxed(arguments, serve);
  });
}

void add_reference_command(CLI::App& app, Arguments& arguments) {
  CLI::App* command = app.add_subcommand("reference", "Write the reference bytes of one segment to stdout");
  command->add_option("SOURCE_FILE", arguments.source_file, "The complete film")->required()->check(CLI::ExistingFile);
  command->add_option("--rendition", arguments.rendition.value, "For example 720p or audio-0")->required();
  CLI::App* segment = command->add_option_group("Segment")->require_option(1);
  segment->add_option("--index", arguments.index.value, "The segment, counted from 0")->check(CLI::NonNegativeNumber);
  segment->add_flag("--init")->description("The init segment");
  command->add_flag("--scan", arguments.is_scanned,
                    "Read the whole film first, for one whose index_state is corrected");
  command->callback([&arguments] {
    enable_resource_guard(true);
    FileSourceReader source(arguments.source_file);
    // The video of any other file depends on none beside it.
    if (const std::string& id = arguments.rendition.value; id.starts_with("subtitles") || id.starts_with("audio") ||
                                                           get_extension({.path = arguments.source_file}) == "vob") {
      source.scan_directory();
    }
    const auto backend = make_backend(arguments.backend);
    write_all(STDOUT_FILENO,
              compute_reference(*backend, source, arguments.rendition, arguments.index, arguments.is_scanned).view());
  });
}

void add_host_commands(CLI::App& app, Arguments& arguments) {
  const auto add_pool_command = [&](const std::string& name, const std::string& description, OpenFilmLimits limits) {
    add_sandboxed_command(app, name, description, arguments,
                          [&arguments, limits](HostConnection& host, Backend& backend) {
                            serve_segment_jobs(host, backend, arguments.slot, limits);
                          })
        ->add_option("--slot", arguments.slot, "The slot of the pool, for logs");
  };
  add_pool_command("encode", "Encode segments", {3, maximum_heap_size});
  // Its viewers take turns, and may each watch another film.
  add_pool_command("remux", "Make the segments that need no video encoder", {256, 384 << 20});
  add_sandboxed_command(app, "index", "Index one film", arguments, serve_index_job);
  add_sandboxed_command(app, "scan", "Check one film's index against its whole source", arguments, serve_scan_job);
  add_sandboxed_command(app, "check", "Test the sandbox, the codecs and the CPU", arguments, serve_check);
  app.add_subcommand("profile", "Print the encoder profile")->callback([&arguments] {
    write_all(STDOUT_FILENO, make_backend(arguments.backend)->get_profile().value + "\n");
  });
}

void add_common_options(CLI::App& command, Arguments& arguments) {
  BackendOptions& backend = arguments.backend;
  command.add_option("--encoder", backend.name, "The back end")->check(CLI::IsMember(backend_names));
  command.add_option("--simulated-cost", backend.simulated_cost, "How the simulated back end spends CPU time")
      ->check(CLI::IsMember(simulated_cost_modes));
  command.add_option("--simulated-cost-factor", backend.simulated_cost_factor, "Multiplies the modelled CPU time")
      ->check(CLI::PositiveNumber);
  command.add_option("--simulated-byte-divisor", backend.simulated_byte_divisor, "Divides simulated output sizes")
      ->check(CLI::PositiveNumber);
  command.add_option("--log-level", arguments.log_level, "debug, info, warning, error or off");
}

int run_command(int argc, char** argv) {
  Arguments arguments{.backend = {.simulated_cost = "skip"}};
  CLI::App app("Parses and encodes film bytes on behalf of playhead");
  app.require_subcommand(1);
  add_host_commands(app, arguments);
  add_reference_command(app, arguments);
  for (CLI::App* command : app.get_subcommands({})) {
    add_common_options(*command, arguments);
  }
  try {
    app.parse(argc, argv);
    return EXIT_SUCCESS;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : bad_arguments_exit_code;
  } catch (const std::exception& failure) {
    fmt::print(stderr, "error: {}\n", failure.what());
    return EXIT_FAILURE;
  }
}

}  // namespace
}  // namespace playhead

int main(int argc, char** argv) {
  const int exit_code = playhead::run_command(argc, argv);
  std::cout.flush();
  // Exit handlers, such as the leak check of a sanitizer, need system calls that the sandbox denies.
  std::_Exit(exit_code);
}
