#include "sim/workload/workload.hpp"

#include <array>
#include <bit>
#include <map>
#include <numeric>

#include "core/file.hpp"
#include "sim/workload/json_node.hpp"

namespace playhead::sim {
namespace {

// Each list of names is in the order of its enumeration.
constexpr std::array container_names = std::to_array<std::string_view>({"mkv", "mp4", "mp4-tail"});
constexpr std::array codec_names = std::to_array<std::string_view>({"h264", "hevc"});
constexpr std::array version_names = std::to_array<std::string_view>({"v1", "v2", "hybrid"});
constexpr std::array depth_names = std::to_array<std::string_view>({"playlist", "init", "segment"});
constexpr std::array disk_names = std::to_array<std::string_view>({"keep", "empty", "old"});
constexpr std::array action_names =
    std::to_array<std::string_view>({"open", "seek", "skip", "switch", "rate", "pause", "resume", "close", "vanish",
                                     "probe", "stale_request", "replay_statement", "stray_request"});
constexpr std::array fault_names = std::to_array<std::string_view>(
    {"kill_host", "pause_host", "partition", "kill_encoder", "corrupt_segment", "corrupt_source", "stop_etcd",
     "swarm_throughput", "swarm_exodus", "stop_site", "slow_host", "restart_hosts", "stop_hosts", "start_hosts"});
constexpr std::array slow_cause_names = std::to_array<std::string_view>({"cpu", "disk", "loss"});
constexpr std::array player_names = std::to_array<std::string_view>({"playhead", "stock"});

constexpr double max_time_s = 1e6;
constexpr double max_seed = 0x1p63;
constexpr double max_throughput_ratio = 1e6;
/// A Matroska block's timestamp is at most 32.767 s after its cluster's.
constexpr double max_keyframe_interval_s = 32;

using IndexById = std::map<std::string, std::size_t>;

std::string register_id(const JsonNode& node, IndexById& indexes) {
  std::string id = node.get_string();
  if (id.empty() || !indexes.emplace(id, indexes.size()).second) {
    node.reject(fmt::format("expected a unique, non-empty id, got \"{}\"", id));
  }
  return id;
}

RenditionId read_rendition(const JsonNode& node, const FilmSpec& film) {
  const std::string_view name = rendition_names.at(node.get_choice<std::size_t>(rendition_names));
  if (name == source_rendition_name && !film.has_source_rendition) {
    node.reject(fmt::format("the film \"{}\" needs has_source_rendition", film.id));
  }
  return RenditionId(std::string(name));
}

UniformRange read_range(const JsonNode& node, double minimum, double maximum) {
  const auto bounds = node.parse_elements([&](const JsonNode& bound) { return bound.get_number(minimum, maximum); });
  if (bounds.size() != 2 || bounds[0] > bounds[1]) {
    node.reject("expected [min, max] with min <= max");
  }
  return {bounds[0], bounds[1]};
}

HostsSpec read_hosts(JsonNode& node) {
  HostsSpec hosts{.count = node.get_member("count").get_number<int>(1, 1e5)};
  node.read_optional_number("cores", hosts.cores, 1, 1024);
  node.read_optional_number("encoder_budget", hosts.encoder_budget, 1, 1024);
  if (const auto quota = node.find_member("store_quota_bytes")) {
    hosts.store_quota_bytes = quota->get_number<std::int64_t>(1, 1e18);
  }
  node.read_optional_number("site_count", hosts.site_count, 1, hosts.count);
  node.read_optional_number("site_rtt_ms", hosts.site_rtt_ms, 0, 10000);
  node.read_optional_number("link_mbit_s", hosts.link_mbit_s, 1, 1e6);
  return hosts;
}

VideoSpec read_video(JsonNode& node) {
  VideoSpec video;
  if (const auto codec = node.find_member("codec")) {
    video.codec = codec->get_choice<VideoCodec>(codec_names);
  }
  node.read_optional_number("height", video.height, 720, 2160);
  if (video.height != 720 && video.height != 1080 && video.height != 2160) {
    node.get_member("height").reject(fmt::format("expected 720, 1080 or 2160, got {}", video.height));
  }
  video.is_hdr = node.read_flag("is_hdr");
  if (video.is_hdr && video.codec != VideoCodec::hevc) {
    node.get_member("is_hdr").reject("HDR needs the codec hevc");
  }
  return video;
}

ContentSpec read_content(JsonNode& node) {
  ContentSpec content{.seed = node.get_member("seed").get_number<std::uint64_t>(0, max_seed),
                      .video = read_video(node)};
  node.read_optional_number("duration_s", content.duration_s, 1, 86400);
  node.read_optional_number("size_bytes", content.size_bytes, 1, 1e12);
  node.read_optional_number("bitrate_variation", content.bitrate_variation, 0, 3);
  if (const auto container = node.find_member("container")) {
    content.container = container->get_choice<Container>(container_names);
  }
  if (const auto interval = node.find_member("keyframe_interval_s")) {
    content.keyframe_interval_s = read_range(*interval, 0.04, max_keyframe_interval_s);
  }
  if (const auto chapters = node.find_member("chapters_s")) {
    content.chapters_s =
        chapters->parse_elements([&](const JsonNode& start) { return start.get_number(0, content.duration_s); });
    std::ranges::sort(content.chapters_s);
  }
  return content;
}

TorrentSpec read_torrent(JsonNode& node) {
  TorrentSpec torrent;
  if (const auto version = node.find_member("version")) {
    torrent.version = version->get_choice<TorrentVersion>(version_names);
  }
  node.read_optional_number("piece_bytes", torrent.piece_bytes, 1 << 14, 1 << 27);
  if (!std::has_single_bit(static_cast<std::uint64_t>(torrent.piece_bytes))) {
    node.get_member("piece_bytes").reject(fmt::format("expected a power of two, got {}", torrent.piece_bytes));
  }
  return torrent;
}

SwarmSpec read_swarm(JsonNode& node) {
  SwarmSpec swarm{.peer_count = node.get_member("peer_count").get_number<int>(1, 5000),
                  .throughput_ratio = node.get_member("throughput_ratio").get_number(0, max_throughput_ratio)};
  node.read_optional_number("upload_sigma", swarm.upload_sigma, 0, 5);
  node.read_optional_number("seeder_fraction", swarm.seeder_fraction, 0, 1);
  node.read_optional_number("mean_session_s", swarm.mean_session_s, 0.1, 1e12);
  node.read_optional_number("corrupt_fraction", swarm.corrupt_fraction, 0, 1);
  node.read_optional_number("stalling_fraction", swarm.stalling_fraction, 0, 1);
  node.read_optional_number("delayed_fraction", swarm.delayed_fraction, 0, 1);
  node.read_optional_number("bursty_fraction", swarm.bursty_fraction, 0, 1);
  node.read_optional_number("skipping_fraction", swarm.skipping_fraction, 0, 1);
  node.read_optional_number("whole_block_fraction", swarm.whole_block_fraction, 0, 1);
  node.read_optional_number("super_seeding_fraction", swarm.super_seeding_fraction, 0, 1);
  node.read_optional_number("leecher_count", swarm.leecher_count, 0, 1000);
  node.read_optional_number("tracker_min_interval_s", swarm.tracker_min_interval_s, 0, 1800);
  if (const auto slots = node.find_member("upload_slots")) {
    swarm.upload_slots = slots->get_number<int>(1, 1000);
  }
  if (const auto rtt = node.find_member("rtt_ms")) {
    swarm.rtt_ms = read_range(*rtt, 0, 60000);
  }
  return swarm;
}

/// Returns the result of `read_members`, which must look up every key that the object has.
template <typename Reader>
auto read_object(JsonNode&& node, Reader read_members) {
  auto result = read_members(node);
  node.reject_unknown_keys();
  return result;
}

template <typename Reader>
auto read_objects(const JsonNode& array, Reader read_members) {
  return array.parse_elements([&](JsonNode element) { return read_object(std::move(element), read_members); });
}

PresavedRange read_presaved_range(JsonNode& node, const FilmSpec& film) {
  const double film_duration_s = film.content.duration_s;
  const double from_s = node.get_member("from_s").get_number(0, film_duration_s);
  return {.rendition = read_rendition(node.get_member("rendition"), film),
          .from_s = from_s,
          .to_s = node.get_member("to_s").get_number(from_s, film_duration_s)};
}

Action read_action(JsonNode& node, double earliest_s, const FilmSpec& film) {
  using enum ActionType;
  Action action{.at_s = node.get_member("at_s").get_number(earliest_s, max_time_s),
                .type = node.get_member("type").get_choice<ActionType>(action_names)};
  if (action.type == open || action.type == seek || action.type == stray_request) {
    action.position_s = node.get_member("position_s").get_number(0, film.content.duration_s);
  }
  if (action.type == open || action.type == seek || action.type == skip) {
    node.read_optional_number("tolerance_s", action.tolerance_s, 0, max_time_s);
  }
  if (action.type == open || action.type == switch_rendition) {
    action.rendition = read_rendition(node.get_member("rendition"), film);
  } else if (action.type == skip) {
    action.offset_s = node.get_member("offset_s").get_number(-max_time_s, max_time_s);
  } else if (action.type == rate) {
    action.rate = node.get_member("rate").get_number(1.0 / 16, 16);
  } else if (action.type == probe) {
    action.renditions =
        node.get_member("renditions").parse_elements([&](const JsonNode& name) { return read_rendition(name, film); });
    action.depth = node.get_member("depth").get_choice<ProbeDepth>(depth_names);
  }
  return action;
}

/// Reads the parts of a workload that refer to its hosts and films.
class WorkloadReader {
 public:
  Workload read_workload(JsonNode& node) {
    Workload workload{.name = node.get_member("name").get_string(),
                      .seed = node.get_member("seed").get_number<std::uint64_t>(0, max_seed),
                      .duration_s = node.get_member("duration_s").get_number(0.001, max_time_s),
                      .has_presaved_source = node.read_flag("has_presaved_source"),
                      .hosts = read_object(node.get_member("hosts"), read_hosts)};
    hosts_ = workload.hosts;
    node.read_optional_number("warmup_s", workload.warmup_s, 0, workload.duration_s);
    if (const auto description = node.find_member("description")) {
      workload.description = description->get_string();
    }
    workload.films = read_objects(node.get_member("films"), [this](JsonNode& film) { return read_film(film); });
    workload.viewers =
        read_objects(node.get_member("viewers"), [&](JsonNode& viewer) { return read_viewer(viewer, workload.films); });
    if (const auto faults = node.find_member("faults")) {
      for (const auto& group : read_objects(*faults, [this](JsonNode& element) { return read_faults(element); })) {
        for (const Fault& fault : group) {
          workload.faults.insert(std::ranges::upper_bound(workload.faults, fault.at_s, {}, &Fault::at_s), fault);
        }
      }
    }
    return workload;
  }

 private:
  int read_host_index(const JsonNode& node) const { return node.get_number<int>(0, hosts_.count - 1); }

  std::optional<int> read_fault_host(JsonNode& fault) const {
    const JsonNode host = fault.get_member("host");
    return host.get_value() == "busiest" ? std::nullopt : std::optional(read_host_index(host));
  }

  std::size_t read_film_index(JsonNode& parent) const {
    const JsonNode film = parent.get_member("film");
    const auto found = film_indexes_.find(film.get_string());
    if (found == film_indexes_.end()) {
      film.reject(fmt::format("no film has the id \"{}\"", film.get_string()));
    }
    return found->second;
  }

  FilmSpec read_film(JsonNode& node) {
    FilmSpec film{.id = register_id(node.get_member("id"), film_indexes_),
                  .content = read_content(node),
                  .swarm = read_object(node.get_member("swarm"), read_swarm),
                  .has_source_rendition = node.read_flag("has_source_rendition"),
                  .is_kept = node.read_flag("is_kept")};
    if (auto torrent = node.find_member("torrent")) {
      film.torrent = read_object(std::move(*torrent), read_torrent);
    }
    if (const auto presaved = node.find_member("presaved")) {
      film.presaved = read_objects(*presaved, [&](JsonNode& range) { return read_presaved_range(range, film); });
    }
    return film;
  }

  ViewerSpec read_viewer(JsonNode& node, const std::vector<FilmSpec>& films) {
    ViewerSpec viewer{.id = register_id(node.get_member("id"), viewer_indexes_), .film_index = read_film_index(node)};
    node.read_optional_number("buffer_s", viewer.buffer_s, 0.001, max_time_s);
    viewer.accepts_lower_rendition = node.read_flag("accepts_lower_rendition");
    if (const auto player = node.find_member("player")) {
      viewer.is_stock = player_names.at(player->get_choice<std::size_t>(player_names)) == "stock";
    }
    if (const auto host = node.find_member("entry_host"); host && host->get_value() != "any") {
      viewer.entry_host = read_host_index(*host);
    }
    double previous_s = 0;
    viewer.actions = read_objects(node.get_member("actions"), [&](JsonNode& element) {
      Action action = read_action(element, previous_s, films[viewer.film_index]);
      previous_s = action.at_s;
      return action;
    });
    return viewer;
  }

  void read_kill_host(JsonNode& node, Fault& fault) const {
    fault.host = read_fault_host(node);
    if (const auto delay = node.find_member("restart_after_s")) {
      fault.restart_after_s = delay->get_number(0, max_time_s);
    }
    if (const auto disk = node.find_member("disk")) {
      fault.disk = disk->get_choice<DiskState>(disk_names);
    }
  }

  std::vector<int> read_host_indexes(const JsonNode& node) const {
    return node.parse_elements([this](const JsonNode& host) { return read_host_index(host); });
  }

  void read_slow_host(JsonNode& node, Fault& fault) const {
    fault.host = read_fault_host(node);
    fault.cause = node.get_member("cause").get_choice<SlowCause>(slow_cause_names);
    if (fault.cause == SlowCause::cpu) {
      node.read_optional_number("run_fraction", fault.run_fraction, 0.01, 1);
    } else if (fault.cause == SlowCause::disk) {
      node.read_optional_number("sync_delay_s", fault.sync_delay_s, 0, 3600);
    } else {
      node.read_optional_number("loss_fraction", fault.loss_fraction, 0, 0.9);
    }
  }

  std::vector<Fault> read_stop_site(JsonNode& node, Fault fault) const {
    fault.loses_power = node.read_flag("loses_power");
    std::vector<Fault> faults;
    for (int host = node.get_member("site").get_number<int>(0, hosts_.site_count - 1); host < hosts_.count;
         host += hosts_.site_count) {
      faults.emplace_back(fault).host = host;
    }
    return faults;
  }

  /// Reads `restart_hosts`, `stop_hosts` or `start_hosts`.
  std::vector<Fault> read_host_sequence(JsonNode& node, Fault fault) const {
    std::vector<int> hosts(hosts_.count);
    std::iota(hosts.begin(), hosts.end(), 0);
    if (fault.type != FaultType::restart_hosts || node.find_member("hosts")) {
      hosts = read_host_indexes(node.get_member("hosts"));
    }
    if (fault.type == FaultType::restart_hosts) {
      node.read_optional_number("restart_after_s", fault.restart_after_s.emplace(), 0, max_time_s);
    }
    fault.retires = fault.type == FaultType::stop_hosts && node.read_flag("retires");
    const double interval_s = node.get_member("interval_s").get_number(0, max_time_s);
    std::vector<Fault> faults;
    for (const int host : hosts) {
      faults.emplace_back(fault).host = host;
      fault.at_s += interval_s;
    }
    return faults;
  }

  std::vector<Fault> read_faults(JsonNode& node) const {
    using enum FaultType;
    const Fault fault = read_fault(node);
    if (fault.type == restart_hosts || fault.type == stop_hosts || fault.type == start_hosts) {
      return read_host_sequence(node, fault);
    }
    return fault.type == stop_site ? read_stop_site(node, fault) : std::vector{fault};
  }

  Fault read_fault(JsonNode& node) const {
    using enum FaultType;
    Fault fault{.at_s = node.get_member("at_s").get_number(0, max_time_s),
                .type = node.get_member("type").get_choice<FaultType>(fault_names)};
    if (fault.type == pause_host || fault.type == partition || fault.type == stop_etcd) {
      fault.for_s = node.get_member("for_s").get_number(0, max_time_s);
    } else if (fault.type == stop_site || fault.type == slow_host) {
      fault.for_s = max_time_s;
      node.read_optional_number("for_s", fault.for_s, 0, max_time_s);
    }
    if (fault.type == kill_host) {
      read_kill_host(node, fault);
    } else if (fault.type == slow_host) {
      read_slow_host(node, fault);
    } else if (fault.type == pause_host || fault.type == kill_encoder) {
      fault.host = read_fault_host(node);
    } else if (fault.type == corrupt_segment || fault.type == corrupt_source) {
      fault.host = read_fault_host(node);
      fault.count = node.get_member("count").get_number<int>(0, 1e9);
    } else if (fault.type == partition) {
      fault.hosts = read_host_indexes(node.get_member("hosts"));
    } else if (fault.type == swarm_throughput) {
      fault.film_index = read_film_index(node);
      fault.throughput_ratio = node.get_member("throughput_ratio").get_number(0, max_throughput_ratio);
    } else if (fault.type == swarm_exodus) {
      fault.film_index = read_film_index(node);
      fault.fraction = node.get_member("fraction").get_number(0, 1);
    }
    return fault;
  }

  HostsSpec hosts_;
  IndexById film_indexes_;
  IndexById viewer_indexes_;
};

}  // namespace

std::vector<int> Workload::list_deployed_hosts(double time_s) const {
  std::vector<int> all_hosts(hosts.count);
  std::iota(all_hosts.begin(), all_hosts.end(), 0);
  std::vector<int> deployed_hosts = all_hosts;
  for (const Fault& fault : faults) {
    if (fault.type == (time_s < fault.at_s ? FaultType::start_hosts : FaultType::stop_hosts)) {
      std::erase(deployed_hosts, fault.host);
    }
  }
  return deployed_hosts.empty() ? all_hosts : deployed_hosts;
}

Workload load_workload(const std::filesystem::path& path) {
  try {
    return parse_workload(Json::parse(read_file(path)));
  } catch (const Json::exception& exception) {
    throw Error(ErrorCode::bad_request, fmt::format("{} is not valid JSON: {}", path.string(), exception.what()));
  }
}

Workload parse_workload(const Json& document) {
  return read_object(JsonNode(document), [](JsonNode& node) { return WorkloadReader().read_workload(node); });
}

ContentSpec parse_content(const Json& document) { return read_object(JsonNode(document, "film"), read_content); }
TorrentSpec parse_torrent(const Json& document) { return read_object(JsonNode(document, "torrent"), read_torrent); }
SwarmSpec parse_swarm(const Json& document) { return read_object(JsonNode(document, "swarm"), read_swarm); }

std::string_view get_name(ActionType type) { return action_names.at(static_cast<std::size_t>(type)); }
std::string_view get_name(FaultType type) { return fault_names.at(static_cast<std::size_t>(type)); }
std::string_view get_name(SlowCause cause) { return slow_cause_names.at(static_cast<std::size_t>(cause)); }
std::string_view get_name(DiskState state) { return disk_names.at(static_cast<std::size_t>(state)); }

}  // namespace playhead::sim
