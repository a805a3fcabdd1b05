#include "sim/bench/fault_injector.hpp"

#include <csignal>

#include <fcntl.h>

#include "core/future.hpp"
#include "sim/bench/stores.hpp"
#include "store/segment_store.hpp"

namespace playhead::sim {
namespace {

namespace fs = std::filesystem;

/// That of the kernel's CPU bandwidth control.
constexpr Duration cpu_period = 100ms;

fs::path get_snapshot_directory(const FleetHost& host) { return host.data_directory.string() + "-old"; }

/// Segment and chunk files are never modified in place, so links to them keep their state.
void copy_data_directory(const fs::path& source, const fs::path& target) {
  fs::create_directory(target);
  for (const fs::path& path : fs::directory_iterator(source)) {
    const auto method = path.filename() == "segments" || path.filename() == "source-replicas"
                            ? fs::copy_options::create_hard_links
                            : fs::copy_options::none;
    fs::copy(path, target / path.filename(), fs::copy_options::recursive | method);
  }
}

bool is_swarm_fault(const Fault& fault) {
  return fault.type == FaultType::swarm_throughput || fault.type == FaultType::swarm_exodus;
}

bool is_host_fault(const Fault& fault) {
  return !is_swarm_fault(fault) && fault.type != FaultType::partition && fault.type != FaultType::stop_etcd;
}

/// Each part of a split run relays the calls to its own hosts, and one runs the sites' members of etcd.
bool concerns_all_parts(const Fault& fault) {
  return fault.type == FaultType::stop_site || (fault.type == FaultType::slow_host && fault.cause == SlowCause::loss);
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
    : targets_(std::move(targets)), hosts_spec_(workload.hosts), faults_(workload.faults), random_(workload.seed) {
  for (const FleetHost* host : targets_.fleet.list_local_hosts()) {
    const auto restores_disk = [host](const Fault& fault) {
      return fault.disk == DiskState::old && fault.host.value_or(host->index) == host->index;
    };
    if (std::ranges::any_of(faults_, restores_disk)) {
      host->process->set_paused(true);
      copy_data_directory(host->data_directory, get_snapshot_directory(*host));
      host->process->set_paused(false);
    }
  }
}

Task<> FaultInjector::inject_fault(std::size_t fault_index, TimePoint start_time) {
  const Fault& fault = faults_[fault_index];
  const auto sleep_until = [&](double time_s) {
    return targets_.loop.sleep_for(start_time + from_seconds(time_s) - targets_.loop.now());
  };
  co_await sleep_until(fault.at_s);
  const double duration_s = fault.restart_after_s.value_or(fault.for_s);
  Json fields = {{"type", get_name(fault.type)}, {"fault_index", fault_index}, {"for_s", duration_s}};
  if (is_host_fault(fault)) {
    fields["host_index"] = fault.host ? *fault.host : targets_.find_busiest_host();
    fields["is_permanent"] =
        (fault.type == FaultType::kill_host && !fault.restart_after_s) || fault.type == FaultType::stop_hosts;
    if (fault.type == FaultType::slow_host) {
      fields["cause"] = get_name(fault.cause);
    }
  } else if (fault.type == FaultType::partition) {
    fields["hosts"] = fault.hosts;
  } else if (is_swarm_fault(fault) && targets_.films.find_swarm(fault.film_index)) {
    fields["film"] = targets_.films.get_viewed_films()[fault.film_index].id;
  }
  targets_.recorder.record_event("fault", fields);
  if (!is_host_fault(fault)) {
    co_await apply_fleet_fault(fault);
  } else if (const int host_index = fields.at("host_index"); hosts_[host_index].process || concerns_all_parts(fault)) {
    co_await apply_host_fault(fault, host_index);
  } else {
    // Only the host's own part knows when the fault ends.
    co_return;
  }
  co_await sleep_until(fault.at_s + duration_s);
  targets_.recorder.record_event("fault_ended", fields);
}

Task<> FaultInjector::apply_fleet_fault(Fault fault) {
  if (is_swarm_fault(fault)) {
    apply_swarm_fault(fault);
  } else if (fault.type == FaultType::partition) {
    const Subscription partition = targets_.fleet.add_partition(fault.hosts);
    co_await targets_.loop.sleep_for(from_seconds(fault.for_s));
  } else {
    std::ranges::for_each(targets_.fleet.get_etcd_members(), &LoggedProcess::kill);
    co_await targets_.loop.sleep_for(from_seconds(fault.for_s));
    std::ranges::for_each(targets_.fleet.get_etcd_members(), &LoggedProcess::start);
  }
}

void FaultInjector::apply_swarm_fault(const Fault& fault) const {
  const std::optional<SwarmIndex> swarm = targets_.films.find_swarm(fault.film_index);
  if (swarm && fault.type == FaultType::swarm_throughput) {
    targets_.films.get_swarms().set_throughput_ratio(*swarm, fault.throughput_ratio);
  } else if (swarm) {
    targets_.films.get_swarms().replace_fastest_peers(*swarm, fault.fraction);
  }
}

Task<> FaultInjector::apply_host_fault(Fault fault, int host_index) {
  if (fault.type == FaultType::kill_host) {
    co_await kill_host(fault, host_index);
  } else if (fault.type == FaultType::pause_host) {
    hosts_[host_index].process->set_paused(true);
    co_await targets_.loop.sleep_for(from_seconds(fault.for_s));
    hosts_[host_index].process->set_paused(false);
  } else if (fault.type == FaultType::stop_site) {
    co_await stop_site_host(fault, host_index);
  } else if (fault.type == FaultType::slow_host) {
    co_await slow_host(fault, host_index);
  } else if (fault.type == FaultType::restart_hosts || fault.type == FaultType::stop_hosts) {
    if (fault.retires) {
      co_await targets_.fleet.get_admin_client().retire_host(hosts_[host_index].url, hosts_[host_index].id);
    }
    co_await hosts_[host_index].process->terminate(targets_.loop);
    if (fault.restart_after_s) {
      co_await targets_.loop.sleep_for(from_seconds(*fault.restart_after_s));
      start_host(host_index);
    }
  } else if (fault.type == FaultType::start_hosts) {
    start_host(host_index);
  } else if (fault.type == FaultType::kill_encoder) {
    if (const auto encoders = targets_.sampler.list_active_encoders(host_index, Duration::max()); !encoders.empty()) {
      ::kill(encoders.front(), SIGKILL);
    }
  } else if (fault.type == FaultType::corrupt_segment) {
    co_await run_blocking(targets_.loop, [&] { corrupt_segments(host_index, fault.count); });
  } else {
    co_await run_blocking(targets_.loop, [&] { corrupt_source(host_index, fault.count); });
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
        copy_data_directory(get_snapshot_directory(host), host.data_directory);
      }
    });
  }
  if (fault.restart_after_s) {
    co_await targets_.loop.sleep_for(kill_time + from_seconds(*fault.restart_after_s) - targets_.loop.now());
    start_host(host_index);
  }
}

void FaultInjector::start_host(int host_index) {
  LoggedProcess& process = *hosts_[host_index].process;
  process.start();
  targets_.sampler.add_host_process(host_index, *process.get_pid());
}

/// A stopped process is as silent as a site without power or network: it neither answers nor refuses.
Task<> FaultInjector::stop_site_host(Fault fault, int host_index) {
  LoggedProcess* host = hosts_[host_index].process.get();
  // The fault of a site's first host includes the site's member of etcd.
  LoggedProcess* etcd = host_index < hosts_spec_.site_count ? targets_.fleet.find_etcd_member(host_index) : nullptr;
  std::vector<LoggedProcess*> processes{host, etcd};
  std::erase(processes, nullptr);
  for (LoggedProcess* process : processes) {
    process->set_paused(true);
  }
  co_await targets_.loop.sleep_for(from_seconds(fault.for_s));
  for (LoggedProcess* process : processes) {
    if (fault.loses_power) {
      process->kill();
      process == host ? start_host(host_index) : process->start();
    } else {
      process->set_paused(false);
    }
  }
}

Task<> FaultInjector::slow_host(Fault fault, int host_index) {
  EventLoop& loop = targets_.loop;
  const TimePoint end_time = loop.now() + from_seconds(fault.for_s);
  if (fault.cause == SlowCause::disk) {
    targets_.fleet.set_sync_delay(host_index, from_seconds(fault.sync_delay_s));
    co_await loop.sleep_for(end_time - loop.now());
    targets_.fleet.set_sync_delay(host_index, {});
  } else if (fault.cause == SlowCause::loss) {
    targets_.fleet.set_loss_probability(host_index, fault.loss_fraction);
    co_await loop.sleep_for(end_time - loop.now());
    targets_.fleet.set_loss_probability(host_index, 0);
  }
  const Duration run_time = from_seconds(to_seconds(cpu_period) * fault.run_fraction);
  while (fault.cause == SlowCause::cpu && loop.now() < end_time) {
    hosts_[host_index].process->set_paused(true);
    co_await loop.sleep_for(cpu_period - run_time);
    hosts_[host_index].process->set_paused(false);
    co_await loop.sleep_for(run_time);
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
  for (const char* name : {"source", "source-replicas"}) {
    for (const auto& entry :
         fs::recursive_directory_iterator(hosts_[host_index].data_directory / name, no_source_directory)) {
      if (entry.is_regular_file() && entry.path().extension() != temporary_file_extension) {
        pieces.push_back(entry);
      }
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
