#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/json.hpp"

// The types of docs/workloads.md. Member initializers are the format's defaults; times are seconds from the run's
// start.
namespace playhead::sim {

inline constexpr std::string_view source_rendition_name = "source";
/// From the highest quality to the lowest.
inline constexpr std::array rendition_names =
    std::to_array<std::string_view>({source_rendition_name, "1080p", "720p", "480p", "360p"});

struct UniformRange {
  double minimum = 0;
  double maximum = 0;
};

enum class Container { mkv, mp4, mp4_tail };

enum class VideoCodec { h264, hevc };

struct VideoSpec {
  VideoCodec codec = VideoCodec::h264;
  int height = 1080;
  bool is_hdr = false;

  int get_width() const { return height * 16 / 9; }
};

/// Everything that determines the bytes of a synthetic film.
struct ContentSpec {
  std::uint64_t seed = 0;
  double duration_s = 7200;
  std::int64_t size_bytes = 3'000'000'000;
  Container container = Container::mkv;
  UniformRange keyframe_interval_s{2, 2};
  double bitrate_variation = 0.25;
  std::vector<double> chapters_s;
  VideoSpec video;
};

enum class TorrentVersion { v1, v2, hybrid };

struct TorrentSpec {
  TorrentVersion version = TorrentVersion::v1;
  std::int64_t piece_bytes = 1 << 20;
};

struct SwarmSpec {
  int peer_count = 0;
  double throughput_ratio = 0;
  double upload_sigma = 1.2;
  double seeder_fraction = 0.5;
  double mean_session_s = 300;
  UniformRange rtt_ms{20, 150};
  double corrupt_fraction = 0;
  double stalling_fraction = 0;
  double delayed_fraction = 0;
  double bursty_fraction = 0;
  double skipping_fraction = 0;
  double whole_block_fraction = 0;
  double super_seeding_fraction = 0;
  std::optional<int> upload_slots;
  int leecher_count = 0;
  double tracker_min_interval_s = 5;
  /// The factor on the peers' headers and minimum buffers. It is no key of a workload; Scale::apply() sets it.
  double overhead_scale = 1;

  /// Returns whether every peer gives the fleet its whole rate in usable bytes.
  bool is_unconditional() const {
    return !upload_slots && leecher_count == 0 && corrupt_fraction == 0 && super_seeding_fraction == 0;
  }
};

struct PresavedRange {
  RenditionId rendition;
  double from_s = 0;
  double to_s = 0;
};

struct FilmSpec {
  std::string id;
  ContentSpec content;
  TorrentSpec torrent;
  SwarmSpec swarm;
  /// Whether the workload may name the rendition `source`. Every synthetic film qualifies for it.
  bool has_source_rendition = false;
  /// The fleet holds its source, and its swarm is offline during the run.
  bool is_kept = false;
  std::vector<PresavedRange> presaved;
};

enum class ActionType {
  open,
  seek,
  skip,
  switch_rendition,
  rate,
  pause,
  resume,
  close,
  vanish,
  probe,
  stale_request,
  replay_statement,
  stray_request,
};

enum class ProbeDepth { playlist, init, segment };

/// Members that `type` does not take keep their initial values.
struct Action {
  double at_s = 0;
  ActionType type = ActionType::open;
  double position_s = 0;
  double tolerance_s = 0;
  double offset_s = 0;
  double rate = 1;
  RenditionId rendition;
  std::vector<RenditionId> renditions;
  ProbeDepth depth = ProbeDepth::playlist;
};

struct ViewerSpec {
  std::string id;
  /// An index into Workload::films.
  std::size_t film_index = 0;
  std::optional<int> entry_host;
  double buffer_s = 30;
  bool accepts_lower_rendition = false;
  /// The viewer plays a plain link, as a stock HLS player does.
  bool is_stock = false;
  /// Sorted by `at_s`.
  std::vector<Action> actions;
};

enum class FaultType {
  kill_host,
  pause_host,
  partition,
  kill_encoder,
  corrupt_segment,
  corrupt_source,
  stop_etcd,
  swarm_throughput,
  swarm_exodus,
  stop_site,
  slow_host,
  restart_hosts,
  stop_hosts,
  start_hosts,
};

enum class SlowCause { cpu, disk, loss };

enum class DiskState { keep, empty, old };

/// Members that `type` does not take keep their initial values. A fault of a site or of several hosts, other than a
/// partition, becomes one Fault for each host.
struct Fault {
  double at_s = 0;
  FaultType type = FaultType::kill_host;
  /// Empty for "busiest".
  std::optional<int> host;
  std::vector<int> hosts;
  std::optional<double> restart_after_s;
  DiskState disk = DiskState::keep;
  double for_s = 0;
  int count = 0;
  /// An index into Workload::films.
  std::size_t film_index = 0;
  double throughput_ratio = 0;
  double fraction = 0;
  /// The hosts of a stopped site restart instead of continuing.
  bool loses_power = false;
  /// A host of `stop_hosts` is stopped only once its retirement is complete.
  bool retires = false;
  SlowCause cause = SlowCause::cpu;
  double run_fraction = 0.05;
  double sync_delay_s = 2;
  double loss_fraction = 0.2;
};

struct HostsSpec {
  int count = 0;
  int cores = 4;
  int encoder_budget = 3;
  std::optional<std::int64_t> store_quota_bytes;
  int site_count = 1;
  double site_rtt_ms = 0;
  /// 0 for no limit.
  double link_mbit_s = 0;

  int get_site_index(int host_index) const { return host_index % site_count; }
};

struct Workload {
  /// Returns the indexes of the hosts, without those that are yet to start at `time_s` or have been stopped for good.
  /// If that leaves none, it returns all.
  std::vector<int> list_deployed_hosts(double time_s) const;

  std::string name;
  std::string description;
  std::uint64_t seed = 0;
  double duration_s = 0;
  double warmup_s = 0;
  bool has_presaved_source = false;
  HostsSpec hosts;
  std::vector<FilmSpec> films;
  std::vector<ViewerSpec> viewers;
  /// Sorted by `at_s`.
  std::vector<Fault> faults;
};

// Each parser throws ErrorCode::bad_request with the JSON path of the unknown key or invalid value.
Workload load_workload(const std::filesystem::path& path);
Workload parse_workload(const Json& document);
/// Parses the keys of a film that determine its bytes.
ContentSpec parse_content(const Json& document);
TorrentSpec parse_torrent(const Json& document);
SwarmSpec parse_swarm(const Json& document);

/// Each returns the name that the format uses.
std::string_view get_name(ActionType type);
std::string_view get_name(FaultType type);
std::string_view get_name(DiskState state);
std::string_view get_name(SlowCause cause);

}  // namespace playhead::sim
