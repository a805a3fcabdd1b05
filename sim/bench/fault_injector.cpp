#include "sim/bench/fault_injector.hpp"

#include <csignal>

#include <fcntl.h>

#include "core/future.hpp"
#include "sim/bench/stores.hpp"
#include "store/segment_store.hpp"

namespace playhead::sim {
namespace {

namespace fs = std::filesystem;

fs::path get_snapshot_directory(const FleetHost& host) { return host.data_directory.string() + "-old"; }

/// Segment files are never modified in place, so links to them keep their state.
void take_snapshot(const FleetHost& host) {
  fs::create_directory(get_snapshot_directory(host));
  host.process->set_paused(true);
  for (const fs::path& path : fs::directory_iterator(host.data_directory)) {
    const auto method = path.filename() == "segments" ? fs::copy_options::create_hard_links : fs::copy_options::none;
    fs::copy(path, get_snapshot_directory(host) / path.filename(), fs::copy_options::recursive | method);
  }
  host.process->set_paused(false);
}

/// Changes the file in place, as a failing disk would, after separating it from its other links.
void flip_byte(const fs::path& path, std::uint64_t random_value) {
  if (fs::hard_link_count(path) > 1) {
    const fs::path copy = path.string() + ".copy";
    fs::copy_file(path, copy);
    fs::rename(copy, path);
  }
  const FileDescriptor file = open_file(path, O_RDWR);
  const auto offset = static_cast<off_t>(random_value % std::max<std::uintmax_t>(1, fs::file_size(path)));
  unsigned char byte = 0;
  check_system_call(::pread(file.get(), &byte, 1, offset), "pread");
  byte = ~byte;
  check_system_call(::pwrite(file.get(), &byte, 1, offset), "pwrite");
}

}  // namespace

FaultInjector::FaultInjector(Targets targets, const Workload& workload)
    : targets_(std::move(targets)), random_(workload.seed) {
  for (int index = 0; index < std::ssize(hosts_); ++index) {
    const auto restores_disk = [index](const Fault& fault) {
      return fault.disk == DiskState::old && fault.host.value_or(index) == index;
    };
    if (std::ranges::any_of(workload.faults, restores_disk)) {
      take_snapshot(hosts_[index]);
    }
  }
}

Task<> FaultInjector::inject_fault(Fault fault, TimePoint start_time) {
  co_await targets_.loop.sleep_for(start_time + from_seconds(fault.at_s) - targets_.loop.now());
  const int host_index = fault.host ? *fault.host : find_busiest_host();
  Json fields = {{"type", get_name(fault.type)}};
  if (fault.type == FaultType::partition) {
    fields["host_indexes"] = fault.hosts;
  } else if (fault.type == FaultType::swarm_throughput || fault.type == FaultType::swarm_exodus) {
    fields["film_index"] = fault.film_index;
  } else if (fault.type != FaultType::stop_etcd) {
    fields["host_index"] = host_index;
  }
  targets_.recorder.record_event("fault", fields);
  co_await apply_fault(std::move(fault), host_index);
  targets_.recorder.record_event("fault_ended", fields);
}

int FaultInjector::find_busiest_host() const {
  std::vector<std::pair<std::size_t, std::int64_t>> loads(hosts_.size());
  for (int index = 0; index < std::ssize(hosts_); ++index) {
    loads[index] = {targets_.sampler.list_active_encoders(index, 2s).size(), targets_.count_viewers(index)};
  }
  return static_cast<int>(std::ranges::max_element(loads) - loads.begin());
}

Task<> FaultInjector::apply_fault(Fault fault, int host_index) {
  const auto wait_for_end = [&] { return targets_.loop.sleep_for(from_seconds(fault.for_s)); };
  switch (fault.type) {
    case FaultType::kill_host:
      co_await kill_host(fault, host_index);
      break;
    case FaultType::pause_host:
      hosts_[host_index].process->set_paused(true);
      co_await wait_for_end();
      hosts_[host_index].process->set_paused(false);
      break;
    case FaultType::partition:
      targets_.fleet.set_partition(fault.hosts);
      co_await wait_for_end();
      targets_.fleet.set_partition({});
      break;
    case FaultType::kill_encoder:
      if (const auto encoders = targets_.sampler.list_active_encoders(host_index, Duration::max()); !encoders.empty()) {
        ::kill(encoders.front(), SIGKILL);
      }
      break;
    case FaultType::corrupt_segment:
      co_await run_blocking(targets_.loop, [&] { corrupt_segments(host_index, fault.count); });
      break;
    case FaultType::corrupt_source:
      co_await run_blocking(targets_.loop, [&] { corrupt_source(host_index, fault.count); });
      break;
    case FaultType::stop_etcd:
      if (auto& etcd = targets_.fleet.get_etcd()) {
        etcd->kill();
        co_await wait_for_end();
        etcd->start();
      }
      break;
    case FaultType::swarm_throughput:
      targets_.swarms.set_throughput_ratio(fault.film_index, fault.throughput_ratio);
      break;
    case FaultType::swarm_exodus:
      targets_.swarms.replace_fastest_peers(fault.film_index, fault.fraction);
      break;
  }
}

Task<> FaultInjector::kill_host(Fault fault, int host_index) {
  const FleetHost& host = hosts_[host_index];
  const TimePoint kill_time = targets_.loop.now();
  host.process->kill();
  if (fault.disk != DiskState::keep) {
    targets_.recorder.record_event("disk_replaced", {{"host_index", host_index}, {"disk", get_name(fault.disk)}});
    co_await run_blocking(targets_.loop, [&] {
      fs::remove_all(host.data_directory);
      if (fault.disk == DiskState::old) {
        fs::copy(get_snapshot_directory(host), host.data_directory,
                 fs::copy_options::recursive | fs::copy_options::create_hard_links);
      }
    });
  }
  if (fault.restart_after_s) {
    co_await targets_.loop.sleep_for(kill_time + from_seconds(*fault.restart_after_s) - targets_.loop.now());
    host.process->start();
    targets_.sampler.add_host_process(host_index, *host.process->get_pid());
  }
}

void FaultInjector::corrupt_segments(int host_index, int count) {
  const SegmentFiles files(hosts_[host_index].data_directory);
  std::vector<SegmentKey> keys;
  std::ranges::sample(list_stored_segments(files), std::back_inserter(keys), count, random_);
  for (const SegmentKey& key : keys) {
    targets_.recorder.record_event("segment_corrupted", describe_segment(key, {{"host_index", host_index}}));
    flip_byte(files.get_path(key), random_());
  }
}

void FaultInjector::corrupt_source(int host_index, int count) {
  std::vector<fs::path> pieces;
  std::error_code no_source_directory;
  for (const auto& entry :
       fs::recursive_directory_iterator(hosts_[host_index].data_directory / "source", no_source_directory)) {
    if (entry.is_regular_file() && entry.path().extension() != temporary_file_extension) {
      pieces.push_back(entry);
    }
  }
  std::ranges::shuffle(pieces, random_);
  pieces.resize(std::min<std::size_t>(pieces.size(), count));
  for (const fs::path& path : pieces) {
    flip_byte(path, random_());
  }
  targets_.recorder.record_event("source_corrupted", {{"host_index", host_index}, {"count", pieces.size()}});
}

}  // namespace playhead::sim
