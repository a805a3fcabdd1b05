#pragma once

#include <list>

#include "cli/roles/coordination.hpp"
#include "coordination/wait_reports.hpp"
#include "core/failure_policy.hpp"
#include "model_swarm.hpp"
#include "model_viewer.hpp"
#include "model_workers.hpp"
#include "support/error_matchers.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {

/// The real planner, job, coordination and cluster code of several hosts in virtual time, with modelled workers, swarms
/// and viewers. Films last two hours and have four video renditions and one audio rendition.
class CoordinatedFleet : public SwarmWorld {
  UnsyncedDisk disk_;

 public:
  struct Host {
    Host(CoordinatedFleet& fleet, TestFleet::Host& base);
    ~Host() { loop.shut_down(); }

    EventLoop& loop;
    ModelSwarm swarm;
    ModelWorkers workers;
    WorkerLauncher launcher;
    SourceService sources;
    SegmentJobQueue queue;
    JobService jobs;
    Coordination coordination;
  };

  explicit CoordinatedFleet(std::uint64_t seed = 1);
  /// Fails the test if a host has found an invariant violated, or an unexpected wait starved.
  ~CoordinatedFleet();

  /// Also adds `films` to the catalogue.
  void start_hosts(int count, const std::vector<std::string>& films = {"film"});
  /// Constructs a host whose Cluster has yet to be started.
  TestFleet::Host& create_host(int number);
  void start_host(int number);
  void kill_host(int number);
  void drain_host(int number);
  Host& get_host(int number) { return hosts_.at(number); }
  /// Returns the film's owner in the view of the first running host.
  int find_owner(const std::string& film = "film");
  int find_host_number(const HostId& host) const;
  /// Returns the hosts that are in the film's swarm.
  std::vector<int> list_swarm_hosts(const std::string& film = "film");

  ModelViewer& open_viewing(int edge, double position_s, const std::string& rendition = "720p",
                            const std::string& film = "film", const std::string& member = "club");
  void save_segments(SegmentRange range, const std::vector<std::string>& renditions = {"720p", "audio-0"});
  void advance_time(Duration duration) { cluster.time.advance(duration); }

  TestFleet cluster;
  EncoderWorld encoders;
  CoordinationOptions options;
  /// For the films that are added afterwards. Every fourth of their segments is a seek point.
  bool has_source_rendition = false;
  std::int64_t segment_count = 3600;
  bool has_second_audio_track = false;
  bool has_subtitle_track = false;
  /// The media indexes of these films have no source ranges, as for MPEG-TS.
  std::set<FilmId> films_without_ranges;
  /// How long a host takes to load a film's timeline.
  Duration timeline_latency{};
  std::list<ModelViewer> viewers;
  double expected_starved_wait_count = 0;

 private:
  std::int64_t initial_defect_count_ = get_defect_count();
  double initial_starved_wait_count_ = get_starved_wait_count();
  EncoderOptions encoder_options_{.cores = 4};
  std::unique_ptr<FilmIndexes> indexes_;
  std::map<int, Host> hosts_;
};

/// PLAYHEAD_SEED_COUNT widens the search of a seeded test.
inline int get_seed_count(int default_count) {
  const char* count = std::getenv("PLAYHEAD_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return count != nullptr ? std::stoi(count) : default_count;
}

class CoordinationTest : public testing::Test, public CoordinatedFleet {};

MATCHER(is_playing_without_stalls, "") {
  *result_listener << arg.get_key().value << " has " << arg.stall_count << " stalls";
  return arg.is_playing() && arg.stall_count == 0;
}

MATCHER_P(has_error_code, code, "") { return arg.get_code() == code; }

}  // namespace playhead
