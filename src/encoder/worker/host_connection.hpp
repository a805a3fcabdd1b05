#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "encoder/backend.hpp"
#include "encoder/worker_protocol.hpp"

namespace playhead {

/// A worker's end of its channel. The threads of a job may use it concurrently.
class HostConnection final : public EncodeMonitor {
 public:
  struct JobStatistics {
    Duration cpu_time{};
    /// When the first and the last source bytes arrived, in Unix seconds; the job's start if it read none.
    double first_read_time = 0;
    double last_read_time = 0;
  };

  HostConnection(FileDescriptor socket, SharedPayloads shared) : channel_(std::move(socket), std::move(shared)) {}

  /// Blocks until the host starts a job, and returns its request. Throws std::system_error if the host disconnects.
  Json receive_job();
  /// Each ends the current job.
  void send_outputs(const RenditionBytes& outputs);
  void send_failure(const std::exception& failure);
  JobStatistics get_statistics() const;

  /// These four block until the host answers, or throw ErrorCode::cancelled.
  Bytes load_index();
  Bytes load_file(int file_index);
  std::vector<Sidecar> list_sidecars();
  Bytes read_source(ByteRange range);
  void prefetch_source(ByteRange range);

  /// Applies until the next call.
  void set_needs_fragments(bool needs_fragments) { needs_fragments_ = needs_fragments; }

  void report_progress(double fraction) override;
  bool needs_fragments() const override { return needs_fragments_; }
  void report_fragment(const RenditionId& rendition, const Bytes& fragment) override;
  Duration charge_modelled_cpu(Duration cpu_time, int thread_count) override;

 private:
  void send_message(const WorkerMessage& message);
  /// Also applies the message if it is `cancel` or `core_share`. The caller holds `receive_mutex_`.
  std::optional<WorkerMessage> receive_message(MessageChannel::Mode mode);
  Bytes request_data(const WorkerMessage& request);
  void throw_if_cancelled() const;

  MessageChannel channel_;
  std::mutex send_mutex_;
  std::mutex receive_mutex_;
  std::atomic<double> core_share_ = 1;

  // The state of the current job.
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> needs_fragments_ = false;
  std::atomic<TimePoint> next_progress_time_;
  Duration initial_cpu_time_{};
  std::atomic<Duration::rep> modelled_cpu_time_ = 0;
  std::atomic<bool> has_read_ = false;
  std::atomic<double> first_read_time_ = 0;
  std::atomic<double> last_read_time_ = 0;
};

/// The source file of the current job, as the host supplies it.
class HostSourceReader final : public SourceReader {
 public:
  HostSourceReader(HostConnection& host, std::int64_t size) : host_(host), size_(size) {}

  std::int64_t get_size() const override { return size_; }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override;
  void prefetch(std::int64_t offset, std::int64_t size) override;
  std::vector<Sidecar> list_sidecars() override { return host_.list_sidecars(); }
  Bytes load_file(int file_index) override { return host_.load_file(file_index); }

 private:
  ByteRange clip_range(std::int64_t offset, std::int64_t size) const;

  HostConnection& host_;
  std::int64_t size_;
};

}  // namespace playhead
