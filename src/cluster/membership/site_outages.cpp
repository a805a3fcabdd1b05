#include "cluster/membership/site_outages.hpp"

#include <ranges>

#include "core/event_loop.hpp"
#include "core/log.hpp"

namespace playhead {

void SiteOutages::hold_host(HeldHost host) {
  if (!host.info.site.empty()) {
    const HostId id = host.info.id;
    held_hosts_.insert_or_assign(id, std::move(host));
  }
}

void SiteOutages::release_host(const HostId& host) {
  held_hosts_.erase(host);
  forgotten_hosts_.erase(host);
}

void SiteOutages::forget_host(const HostId& host) {
  if (const auto entry = held_hosts_.extract(host)) {
    forgotten_hosts_[host] = entry.mapped().info;
  }
}

const HostInfo* SiteOutages::find_ranked_host(const HostId& host) const {
  if (const auto held = held_hosts_.find(host); held != held_hosts_.end()) {
    return &held->second.info;
  }
  const auto forgotten = forgotten_hosts_.find(host);
  return forgotten == forgotten_hosts_.end() ? nullptr : &forgotten->second;
}

bool SiteOutages::confirm_loss(const HostId& host, TimePoint now) {
  const auto found = held_hosts_.find(host);
  if (found == held_hosts_.end() || std::exchange(found->second.is_lost, true)) {
    return false;
  }
  found->second.release_time = now + return_timeout;
  return true;
}

std::vector<HostId> SiteOutages::update_sites(const HostSummary& registered_hosts, TimePoint now) {
  std::vector<HostId> released_hosts;
  std::map<std::string, std::size_t> held_counts;
  for (const auto& [id, host] : held_hosts_) {
    if (host.release_time <= now) {
      released_hosts.push_back(id);
    } else if (host.is_lost) {
      ++held_counts[host.info.site];
    }
  }
  std::ranges::for_each(released_hosts, std::bind_front(&SiteOutages::release_host, this));
  std::set<std::string> silent_sites;
  for (const auto& [site, held_count] : held_counts) {
    if (held_count >= std::max(registered_hosts.count_site_hosts(site), 2UL)) {
      silent_sites.insert(site);
    }
  }
  for (HeldHost& host : std::views::values(held_hosts_)) {
    if (!silent_sites.contains(host.info.site)) {
      host.release_time = std::min(host.release_time, now + return_timeout);
    } else if (host.is_lost && !std::exchange(host.is_in_outage, true)) {
      host.release_time = std::max(host.release_time, now + repair_delay_);
    }
  }
  for (const auto& [id, host] : std::map(forgotten_hosts_)) {
    if (!silent_sites.contains(host.site)) {
      release_host(released_hosts.emplace_back(id));
    }
  }
  if (std::exchange(silent_sites_, silent_sites) != silent_sites) {
    log_warning("silent_sites_changed", {{"sites", silent_sites}});
  }
  return released_hosts;
}

TimePoint SiteOutages::get_next_release_time() const {
  TimePoint time = no_deadline;
  for (const HeldHost& host : std::views::values(held_hosts_)) {
    time = std::min(time, host.release_time);
  }
  return time;
}

}  // namespace playhead
