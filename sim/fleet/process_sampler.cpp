#include "sim/fleet/process_sampler.hpp"

#include <algorithm>

#include <unistd.h>

namespace playhead::sim {

ProcessSampler::ProcessSampler(Recorder& recorder) : recorder_(recorder) {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (Duration interval{}; !stop.stop_requested(); std::this_thread::sleep_for(interval)) {
      const std::scoped_lock lock(mutex_);
      const TimePoint now = std::chrono::steady_clock::now();
      find_new_workers(now);
      sample_processes(now);
      interval = std::max<Duration>(100ms, 5ms * hosts_.size());
    }
  });
}

ProcessSampler::~ProcessSampler() {
  thread_ = {};
  for (const auto& [pid, usage] : hosts_) {
    recorder_.record_event("host_usage", {{"host_index", usage.host_index},
                                          {"proxy_cpu_s", usage.proxy_cpu_s},
                                          {"encoder_cpu_s", usage.encoder_cpu_s},
                                          {"peak_rss_bytes", usage.peak_rss_bytes}});
  }
}

void ProcessSampler::add_host_process(int host_index, pid_t pid) {
  const std::scoped_lock lock(mutex_);
  hosts_[pid] = {.host_index = host_index, .initial_cpu_s = read_process_status(pid).value_or(ProcessStatus()).cpu_s};
}

std::vector<pid_t> ProcessSampler::list_active_encoders(int host_index, Duration period) {
  const std::scoped_lock lock(mutex_);
  std::vector<pid_t> active;
  for (const auto& [pid, worker] : workers_) {
    if (worker.is_encoder && hosts_[worker.host].host_index == host_index &&
        std::chrono::steady_clock::now() - worker.active_at < period) {
      active.push_back(pid);
    }
  }
  std::ranges::sort(active, std::greater(), [this](pid_t pid) { return workers_[pid].active_at; });
  return active;
}

void ProcessSampler::find_new_workers(TimePoint now) {
  const auto known_parents = std::exchange(parents_, {});
  for (const pid_t pid : list_processes()) {
    const pid_t parent =
        known_parents.contains(pid) ? known_parents.at(pid) : read_process_status(pid).value_or(ProcessStatus()).parent;
    parents_[pid] = parent;
    // On a busy machine, the pid of a host that has exited soon belongs to a process of another fleet.
    if (hosts_.contains(parent) && !workers_.contains(pid) &&
        read_process_status(parent).value_or(ProcessStatus()).parent == ::getpid()) {
      if (const std::string command = read_worker_command(pid); !command.empty()) {
        workers_[pid] = {.host = parent,
                         .is_encoder = command == "encode",
                         .active_at = now,
                         .start_time = read_process_status(pid).value_or(ProcessStatus()).start_time};
      }
    }
  }
}

void ProcessSampler::sample_processes(TimePoint now) {
  std::map<int, int> worker_counts;
  for (auto& [pid, usage] : hosts_) {
    worker_counts[usage.host_index] = 0;
    if (const auto status = read_process_status(pid); status && status->parent == ::getpid()) {
      usage.proxy_cpu_s = status->cpu_s - usage.initial_cpu_s;
      usage.peak_rss_bytes = std::max(usage.peak_rss_bytes, status->resident_bytes);
    }
  }
  for (auto next = workers_.begin(); next != workers_.end();) {
    auto& [pid, worker] = *next++;
    const auto status = read_process_status(pid);
    // A worker that outlives its host counts until it has exited, and any other until its host has reaped it.
    if (!status || status->start_time != worker.start_time || (status->state == 'Z' && status->parent != worker.host)) {
      workers_.erase(pid);
      continue;
    }
    HostUsage& usage = hosts_[worker.host];
    worker_counts[usage.host_index] += worker.is_encoder ? 1 : 0;
    if (status->cpu_s > worker.cpu_s) {
      usage.encoder_cpu_s += status->cpu_s - std::exchange(worker.cpu_s, status->cpu_s);
      worker.active_at = now;
    }
  }
  for (const auto& [host_index, count] : worker_counts) {
    if (std::exchange(worker_counts_[host_index], count) != count) {
      recorder_.record_event("worker_count", {{"host_index", host_index}, {"count", count}});
    }
  }
}

}  // namespace playhead::sim
