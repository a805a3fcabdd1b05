#include "encoder/worker_process.hpp"

#include <csignal>
#include <ranges>

#include <sys/socket.h>

#include "core/descriptor_wait.hpp"
#include "core/linked_stop_source.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr std::int64_t maximum_message_count = 500'000;
constexpr std::int64_t messages_per_yield = 64;
constexpr std::size_t maximum_output_count = 1024;
/// The hang timeout is counted in intervals, so that a host that was itself stopped counts only one of them.
constexpr int hang_interval_count = 10;

std::array<FileDescriptor, 2> make_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

ChildOptions attach_channel(ChildOptions command, const FileDescriptor& socket) {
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

}  // namespace

void WorkerResult::require_outputs(std::vector<RenditionId> expected, const std::vector<RenditionId>& optional) {
  std::ranges::copy_if(optional, std::back_inserter(expected), [this](const auto& id) { return outputs.contains(id); });
  if (!failure && !std::ranges::is_permutation(std::views::keys(outputs), expected)) {
    failure = Error(ErrorCode::encoder_failed,
                    fmt::format("the worker's outputs are not the renditions {}", fmt::join(expected, ", ")));
  }
}

Error make_repeated_failure_error(const Error& last_failure) {
  return {ErrorCode::source_damaged, fmt::format("workers failed {} times on the same source bytes: {}",
                                                 maximum_worker_failure_count, last_failure.what())};
}

void throw_if_permanent(const Error& failure, std::size_t failure_count) {
  if (failure.get_code() != ErrorCode::encoder_failed) {
    throw Error(failure);
  }
  if (failure_count == maximum_worker_failure_count) {
    throw make_repeated_failure_error(failure);
  }
}

WorkerProcess::WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command)
    : WorkerProcess(loop, options, std::move(command), make_socket_pair()) {}

WorkerProcess::WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command,
                             std::array<FileDescriptor, 2> sockets)
    : loop_(loop),
      options_(options),
      channel_(std::move(sockets[0])),
      child_(attach_channel(std::move(command), sockets[1])) {}

Task<WorkerResult> WorkerProcess::run_job(WorkerJob job, std::stop_token stop) {
  const ScopeExit reset_job_state([this] {
    set_paused(false);
    is_abandoning_ = false;
    progress_ = 0;
    message_count_ = 0;
  });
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
  }
}

Task<std::string> WorkerProcess::wait_for_exit() {
  const ExitStatus status = co_await child_.wait_for_exit(loop_);
  exit_.request_stop();
  co_return kill_reason_.empty() ? status.to_string() : kill_reason_;
}

Task<> WorkerProcess::terminate() {
  child_.send_signal(SIGKILL);
  co_await wait_for_exit();
}

Task<WorkerResult> WorkerProcess::serve_job(WorkerJob job, std::stop_token stop) {
  channel_.enqueue({MessageType::job, job.request});
  RenditionBytes outputs;
  while (true) {
    WorkerMessage message = co_await receive_message(stop);
    switch (message.type) {
      case MessageType::progress:
        progress_ = std::clamp(message.body.get<double>(), 0.0, 1.0);
        break;
      case MessageType::output:
        add_output(outputs, message);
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
  if (message_count_ == maximum_message_count) {
    throw std::length_error(fmt::format("more than {} messages in one job", maximum_message_count));
  }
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
    const bool is_ready = co_await wait_for_descriptor(loop_, channel_.get_descriptor(),
                                                       is_flushed ? Readiness::readable : Readiness::writable,
                                                       loop_.now() + options_.hang_timeout / hang_interval_count, stop);
    silent_interval_count = is_ready || is_paused_ ? 0 : silent_interval_count + 1;
    if (silent_interval_count == hang_interval_count) {
      kill(fmt::format("no progress for {} s", to_seconds(options_.hang_timeout)));
    }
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
  const int signal = child_.wait_for_exit().signal;
  const bool was_killed_externally = kill_reason_.empty() && (signal == SIGKILL || signal == SIGTERM);
  if (was_killed_externally || message_count_ == 0) {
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
