#include "encoder/worker/host_connection.hpp"

#include "core/cpu_time.hpp"
#include "core/error.hpp"
#include "encoder/worker/resource_guard.hpp"

namespace playhead {
namespace {

using Mode = MessageChannel::Mode;

/// Each report wakes the host.
constexpr Duration progress_interval = 200ms;
/// Leaves room for escaping within MessageChannel::maximum_body_size.
constexpr std::size_t maximum_error_length = 1000;

}  // namespace

Json HostConnection::receive_job() {
  const std::scoped_lock lock(receive_mutex_);
  std::optional<WorkerMessage> message;
  while (!message || message->type != MessageType::job) {
    message = receive_message(Mode::blocking);
  }
  is_cancelled_ = has_read_ = false;
  next_progress_time_ = TimePoint();
  initial_cpu_time_ = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
  modelled_cpu_time_ = 0;
  first_read_time_ = last_read_time_ = get_unix_time_s();
  return message->body;
}

void HostConnection::send_outputs(const RenditionBytes& outputs) {
  for (const auto& [rendition, bytes] : outputs) {
    send_message({MessageType::output, rendition, bytes});
  }
  send_message({MessageType::done, get_statistics().cpu_time});
}

void HostConnection::send_failure(const std::exception& failure) {
  const std::string message = std::string(failure.what()).substr(0, maximum_error_length);
  send_message({MessageType::failed, Error(Error::from_exception(failure).get_code(), message).to_json()});
}

HostConnection::JobStatistics HostConnection::get_statistics() const {
  return {get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time_ + Duration(modelled_cpu_time_), first_read_time_,
          last_read_time_};
}

Bytes HostConnection::load_index() { return request_data({MessageType::load_index}); }

Bytes HostConnection::load_file(int file_index) { return request_data({MessageType::load_file, file_index}); }

std::vector<Sidecar> HostConnection::list_sidecars() {
  return Json::parse(request_data({MessageType::list_sidecars}).view());
}

Bytes HostConnection::read_source(ByteRange range) {
  Bytes bytes = request_data({MessageType::read, range});
  last_read_time_ = get_unix_time_s();
  if (!has_read_.exchange(true)) {
    first_read_time_ = last_read_time_.load();
  }
  return bytes;
}

void HostConnection::prefetch_source(ByteRange range) { send_message({MessageType::prefetch, range}); }

void HostConnection::report_progress(double fraction) {
  // A thread that holds the mutex is waiting for data, and receives a cancellation itself.
  if (const std::unique_lock lock(receive_mutex_, std::try_to_lock); lock) {
    while (receive_message(Mode::non_blocking)) {
    }
  }
  throw_if_cancelled();
  if (const TimePoint now = TimePoint::clock::now(); now >= next_progress_time_.load()) {
    next_progress_time_ = now + progress_interval;
    send_message({MessageType::progress, fraction});
  }
}

void HostConnection::report_fragment(const RenditionId& rendition, const Bytes& fragment) {
  // A decoder may have concealed the failed allocation, for which the job will fail.
  if (needs_fragments_ && !has_heap_limit_failure()) {
    send_message({MessageType::fragment, rendition, fragment});
  }
}

Duration HostConnection::charge_modelled_cpu(Duration cpu_time, int thread_count) {
  modelled_cpu_time_ += cpu_time.count();
  return from_seconds(to_seconds(cpu_time) / std::min<double>(thread_count, core_share_));
}

void HostConnection::send_message(const WorkerMessage& message) {
  const std::scoped_lock lock(send_mutex_);
  channel_.enqueue(message);
  channel_.flush(Mode::blocking);
}

std::optional<WorkerMessage> HostConnection::receive_message(Mode mode) {
  std::optional<WorkerMessage> message = channel_.receive(mode);
  if (message && message->type == MessageType::cancel) {
    is_cancelled_ = true;
  } else if (message && message->type == MessageType::core_share) {
    core_share_ = message->body.get<double>();
  }
  return message;
}

Bytes HostConnection::request_data(const WorkerMessage& request) {
  const std::scoped_lock lock(receive_mutex_);
  send_message(request);
  while (true) {
    throw_if_cancelled();
    if (const auto message = receive_message(Mode::blocking); message->type == MessageType::data) {
      return message->payload;
    }
  }
}

void HostConnection::throw_if_cancelled() const {
  if (is_cancelled_) {
    throw Error(ErrorCode::cancelled, "the host cancelled the job");
  }
}

std::size_t HostSourceReader::read(std::int64_t offset, std::span<char> buffer) {
  const ByteRange range = clip_range(offset, std::ssize(buffer));
  return range.empty() ? 0 : host_.read_source(range).view().copy(buffer.data(), buffer.size());
}

void HostSourceReader::prefetch(std::int64_t offset, std::int64_t size) {
  host_.prefetch_source(clip_range(offset, size));
}

ByteRange HostSourceReader::clip_range(std::int64_t offset, std::int64_t size) const {
  return offset < 0 ? ByteRange() : ByteRange{offset, offset + std::min(size, size_ - offset)};
}

}  // namespace playhead
