#include "cluster/host_summary.hpp"

#include "core/film_id.hpp"
#include "net/origin.hpp"

namespace playhead {

void HostSummary::add_host(const HostInfo& host) {
  adjust_counts(host, 1);
  if (host.is_draining) {
    draining_hosts_.insert(host.id);
  }
  if (host.is_retiring) {
    retiring_hosts_.insert(host.id);
  }
}

void HostSummary::remove_host(const HostInfo& host) {
  adjust_counts(host, -1);
  draining_hosts_.erase(host.id);
  retiring_hosts_.erase(host.id);
}

std::size_t HostSummary::count_site_hosts(const std::string& site) const {
  const auto found = site_counts_.find(site);
  return found == site_counts_.end() ? 0 : found->second;
}

std::string HostSummary::get_owner_key(const FilmId& film) const {
  return has_version_below(torrent_owner_fleet_version) ? film.value : split_film_id(film).first;
}

void HostSummary::adjust_counts(const HostInfo& host, int difference) {
  const auto adjust_count = [difference](auto& counts, const auto& key) {
    counts[key] += difference;
    if (counts[key] == 0) {
      counts.erase(key);
    }
  };
  adjust_count(site_counts_, host.site);
  adjust_count(profile_counts_, host.profile);
  adjust_count(origin_counts_, serialize_origin(host.public_url));
  adjust_count(version_counts_, host.fleet_version);
}

}  // namespace playhead
