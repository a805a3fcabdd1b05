#include "encoder/worker_process.hpp"

#include <csignal>
#include <ranges>

#include <sys/socket.h>

#include "core/cpu_time.hpp"
#include "core/descriptor_wait.hpp"
#include "core/linked_stop_source.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr std::int64_t messages_per_yield = 64;
constexpr std::size_t maximum_output_count = 1024;
/// The hang timeout is counted in intervals, so that a host that was itself stopped counts only one of them.
constexpr int hang_interval_count = 10;
/// A starved job that advances by this fraction of itself per second still ends in time to be useful.
constexpr double minimum_progress_per_second = 0.05;

std::array<FileDescriptor, 2> make_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

ChildOptions attach_channel(ChildOptions command, const FileDescriptor& socket, const FileDescriptor& shared_memory) {
  command.descriptors[worker_shared_memory_descriptor] = shared_memory.get();
  command.descriptors[worker_channel_descriptor] = socket.get();
  return command;
}

/// A worker may blame the source, but may not choose any other code or add details.
Error parse_failure(const Json& body) {
  const Error reported = Error::from_json({{"error", body.value("error", "")}, {"message", body.value("message", "")}});
  const ErrorCode code = reported.get_code();
  const bool blames_source = code == ErrorCode::source_damaged || code == ErrorCode::unsupported_media;
  return {blames_source ? code : ErrorCode::encoder_failed, reported.what()};
}

void add_output(RenditionBytes& outputs, const WorkerMessage& message) {
  outputs[message.body.get<RenditionId>()] = message.payload;
  std::size_t total_size = 0;
  for (const Bytes& output : std::views::values(outputs)) {
    total_size += output.size();
  }
  if (message.payload.empty() || outputs.size() > maximum_output_count ||
      total_size > MessageChannel::maximum_payload_size) {
    throw std::length_error(
        fmt::format("output {} has size {}, and all have size {}", outputs.size(), message.payload.size(), total_size));
  }
}

/// Limits the fragments of one job like its outputs.
struct FragmentCounter {
  void count_fragment(const Bytes& fragment) {
    total_size += fragment.size();
    if (fragment.empty() || ++count > maximum_output_count || total_size > MessageChannel::maximum_payload_size) {
      throw std::length_error(
          fmt::format("fragment {} has size {}, and all have size {}", count, fragment.size(), total_size));
    }
  }

  std::size_t count = 0;
  std::size_t total_size = 0;
};

}  // namespace

void WorkerResult::require_outputs(std::vector<RenditionId> expected, const std::vector<RenditionId>& optional) {
  std::ranges::copy_if(optional, std::back_inserter(expected), [this](const auto& id) { return outputs.contains(id); });
  if (!failure && !std::ranges::is_permutation(std::views::keys(outputs), expected)) {
    failure = Error(ErrorCode::encoder_failed,
                    fmt::format("the worker's outputs are not the renditions {}", fmt::join(expected, ", ")));
  }
}

WorkerProcess::WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command)
    : WorkerProcess(loop, options, std::move(command), make_socket_pair(), SharedPayloads::create_memory()) {}

WorkerProcess::WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command,
                             std::array<FileDescriptor, 2> sockets, const FileDescriptor& shared_memory)
    : loop_(loop),
      options_(options),
      channel_(std::move(sockets[0]), {shared_memory, SharedPayloads::Side::host}),
      child_(attach_channel(std::move(command), sockets[1], shared_memory)) {}

Task<WorkerResult> WorkerProcess::run_job(WorkerJob job, std::stop_token stop) {
  const ScopeExit reset_job_state([this] {
    set_paused(false);
    is_abandoning_ = false;
    progress_ = 0;
    message_count_ = 0;
  });
  runnable_ = {.initial_cpu_time = get_worker_cpu_time()};
  std::exception_ptr interruption;
  try {
    const LinkedStopSource stop_or_exit(stop, exit_.get_token());
    co_return co_await serve_job(std::move(job), stop_or_exit.get_token());
  } catch (const Error&) {
    interruption = std::current_exception();
  } catch (const std::system_error&) {
    // The channel is closed. A process that is already exiting keeps its own exit status.
    child_.send_signal(SIGKILL);
  } catch (const std::exception& violation) {
    kill(fmt::format("protocol violation: {}", violation.what()));
  }
  if (interruption && !has_exited()) {
    co_await abandon_job();
    std::rethrow_exception(interruption);
  }
  co_return co_await diagnose_exit();
}

void WorkerProcess::set_paused(bool is_paused) {
  if (!is_abandoning_ && std::exchange(is_paused_, is_paused) != is_paused) {
    child_.send_signal(is_paused ? SIGSTOP : SIGCONT);
    resumed_at_ = loop_.now();
  }
}

Task<std::string> WorkerProcess::wait_for_exit() {
  const ExitStatus status = co_await child_.wait_for_exit(loop_);
  exit_.request_stop();
  if (status.exit_code == identity_mismatch_exit_code) {
    co_return "the installed worker has another encoder profile or protocol than the running host";
  }
  if (status.exit_code == resource_shortage_exit_code) {
    co_return "it could not allocate memory or create a thread";
  }
  co_return kill_reason_.empty() ? status.to_string() : kill_reason_;
}

Task<> WorkerProcess::terminate() {
  child_.send_signal(SIGKILL);
  co_await wait_for_exit();
}

Task<WorkerResult> WorkerProcess::serve_job(WorkerJob job, std::stop_token stop) {
  channel_.enqueue({MessageType::job, job.request});
  RenditionBytes outputs;
  FragmentCounter fragments;
  while (true) {
    if (message_count_ == job.maximum_message_count) {
      throw std::length_error(fmt::format("more than {} messages in one job", job.maximum_message_count));
    }
    WorkerMessage message = co_await receive_message(stop);
    switch (message.type) {
      case MessageType::progress:
        progress_ = std::clamp(message.body.get<double>(), 0.0, 1.0);
        break;
      case MessageType::output:
        add_output(outputs, message);
        break;
      case MessageType::fragment:
        if (!job.on_fragment) {
          throw std::invalid_argument("a fragment in a job that needs none");
        }
        fragments.count_fragment(message.payload);
        job.on_fragment(message.body.get<RenditionId>(), message.payload);
        break;
      case MessageType::done:
        co_return WorkerResult{std::move(outputs), from_seconds(std::clamp(message.body.get<double>(), 0.0, 3600.0))};
      case MessageType::failed:
        co_return WorkerResult{.failure = parse_failure(message.body)};
      default:
        co_await serve_request(std::move(message), job, stop);
    }
  }
}

Task<> WorkerProcess::serve_request(WorkerMessage message, const WorkerJob& job, std::stop_token stop) {
  WorkerMessage answer{MessageType::data};
  if (message.type == MessageType::prefetch) {
    co_return job.source->prefetch(message.body.get<ByteRange>());
  }
  if (message.type == MessageType::read) {
    answer.payload = co_await job.source->read(message.body.get<ByteRange>(), stop);
  } else if (message.type == MessageType::load_index && job.media) {
    answer.payload = co_await run_blocking(loop_, [&job] { return serialize_media_index(*job.media); });
  } else if (message.type == MessageType::load_file && job.load_file) {
    answer.payload = job.load_file(message.body.get<int>());
  } else if (message.type == MessageType::list_sidecars) {
    answer.payload = Bytes(dump_json(job.sidecars));
  } else {
    throw std::invalid_argument(fmt::format("unexpected message type {}", fmt::underlying(message.type)));
  }
  channel_.enqueue(answer);
}

Task<WorkerMessage> WorkerProcess::receive_message(std::stop_token stop) {
  if ((message_count_ + 1) % messages_per_yield == 0) {
    co_await loop_.sleep_for({}, stop);
  }
  if (std::exchange(sent_core_share_, core_share_) != core_share_) {
    channel_.enqueue({MessageType::core_share, core_share_});
  }
  for (int silent_interval_count = 0;;) {
    const bool is_flushed = channel_.flush(MessageChannel::Mode::non_blocking);
    if (auto message = is_flushed ? channel_.receive(MessageChannel::Mode::non_blocking) : std::nullopt) {
      ++message_count_;
      co_return std::move(*message);
    }
    const TimePoint wait_start = loop_.now();
    const bool is_ready = co_await wait_for_descriptor(loop_, channel_.get_descriptor(),
                                                       is_flushed ? Readiness::readable : Readiness::writable,
                                                       loop_.now() + options_.hang_timeout / hang_interval_count, stop);
    silent_interval_count = is_ready || is_paused_ ? 0 : silent_interval_count + 1;
    if (silent_interval_count == hang_interval_count) {
      kill(fmt::format("no progress for {} s", to_seconds(options_.hang_timeout)));
    } else if (!is_paused_) {
      record_runnable_time(
          std::min(loop_.now() - std::max(wait_start, resumed_at_), options_.hang_timeout / hang_interval_count));
    }
  }
}

Duration WorkerProcess::get_worker_cpu_time() const {
  clockid_t clock{};
  return ::clock_getcpuclockid(child_.get_pid(), &clock) == 0 ? get_cpu_time(clock) : Duration();
}

void WorkerProcess::record_runnable_time(Duration duration) {
  runnable_.duration += duration;
  // A worker that sleeps for its modelled cost uses no CPU time by design.
  if (runnable_.duration <= options_.hang_timeout || options_.backend.simulated_cost == "sleep") {
    return;
  }
  const RunnablePeriod period = std::exchange(runnable_, {{}, get_worker_cpu_time(), progress_});
  const double duration_s = to_seconds(period.duration);
  const double cpu_s = to_seconds(runnable_.initial_cpu_time - period.initial_cpu_time);
  if (cpu_s < starvation_core_count * duration_s &&
      progress_ - period.initial_progress < minimum_progress_per_second * duration_s) {
    is_starved_ = true;
    kill(fmt::format("almost no progress for {:.1f} s, in which it got {:.2f} s of CPU time", duration_s, cpu_s));
  }
}

Task<> WorkerProcess::abandon_job() {
  set_paused(false);
  is_abandoning_ = true;
  channel_.enqueue({MessageType::cancel});
  const Subscription timer = loop_.schedule(loop_.now() + options_.cancel_timeout, [this] {
    kill(fmt::format("no response to a cancellation for {} s", to_seconds(options_.cancel_timeout)));
  });
  try {
    for (auto type = MessageType::job; type != MessageType::done && type != MessageType::failed;) {
      type = (co_await receive_message({})).type;
    }
    if (kill_reason_.empty()) {
      co_return;
    }
  } catch (const std::exception& failure) {
    kill(failure.what());
  }
  co_await wait_for_exit();
}

Task<WorkerResult> WorkerProcess::diagnose_exit() {
  const std::string message = "the worker ended: " + co_await wait_for_exit();
  const auto [exit_code, signal] = child_.wait_for_exit();
  if (exit_code == identity_mismatch_exit_code && message_count_ == 0) {
    throw Error(ErrorCode::profile_mismatch, message);
  }
  const bool was_killed_externally = kill_reason_.empty() && (signal == SIGKILL || signal == SIGTERM);
  if (was_killed_externally || exit_code == resource_shortage_exit_code || is_starved_ || message_count_ == 0) {
    throw Error(ErrorCode::encoder_failed, message);
  }
  co_return WorkerResult{.failure = Error(ErrorCode::encoder_failed, message)};
}

void WorkerProcess::kill(const std::string& reason) {
  if (kill_reason_.empty()) {
    kill_reason_ = reason;
  }
  child_.send_signal(SIGKILL);
}

}  // namespace playhead
