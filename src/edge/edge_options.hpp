#pragma once

#include "core/settings.hpp"

namespace playhead {

struct EdgeOptions {
  Duration hold_timeout = 7s;
  Duration viewing_expiry = 60s;
  Duration viewing_lifetime = 24h;
  Duration device_grace_period = 30 * 24h;
  Duration drain_timeout = 12s;
  std::int64_t target_viewing_count = 20;
  /// Off, because a busy host's cache evicts a segment before its viewer asks for it, which then is fetched twice. Turn
  /// it on to hide the latency of slow disks or distant hosts, with a larger cache. See journal/proxy-cpu.md.
  std::int64_t prefetch_segment_count = 0;
  std::int64_t max_torrent_bytes = 10'000'000;
  /// 80% of a link of 1 Gbit/s.
  std::int64_t transfer_bytes_per_second = 100'000'000;
  std::int64_t max_viewings_per_token = 10'000;
  /// 0 is no limit, because only a club's own rules can say what a household may do.
  std::int64_t max_streams_per_member = 0;
  std::int64_t max_statements_per_second = 100;
  std::int64_t max_held_requests = 256;
  std::vector<std::string> cors_origins{"*"};
  std::filesystem::path web_directory;
};

void declare_settings(EdgeOptions& options, Settings& settings);

}  // namespace playhead
