#include "coordination_test.hpp"

#include "coordination/ownership.hpp"
#include "media/timeline_cutter.hpp"

namespace playhead {
namespace {

FilmInfo make_film_info(const CoordinatedFleet& fleet, const FilmId& film) {
  FilmInfo info{
      .timeline = {.frame_count = fleet.segment_count * 48},
      .renditions = {{RenditionId("1080p")}, {RenditionId("720p")}, {RenditionId("480p")}, {RenditionId("360p")}}};
  if (fleet.has_source_rendition) {
    info.renditions.push_back({source_rendition});
  }
  info.renditions.push_back({.id = RenditionId("audio-0"), .kind = RenditionKind::audio, .is_default = true});
  if (fleet.has_second_audio_track) {
    info.renditions.push_back({.id = RenditionId("audio-1"), .kind = RenditionKind::audio});
  }
  if (fleet.has_subtitle_track) {
    info.renditions.push_back({.id = RenditionId("subtitles-0"), .kind = RenditionKind::subtitles});
  }
  if (const auto cost = fleet.encoders.decoding_costs.find(film); cost != fleet.encoders.decoding_costs.end()) {
    info.source_pixel_count = std::lround(cost->second / model_decoding_cost_per_pixel);
  }
  return info;
}

class ModelIndexes final : public FilmIndexes {
 public:
  explicit ModelIndexes(CoordinatedFleet& fleet) : fleet_(fleet) {}

  void request_profile_move(const SegmentKey& /*missing*/) override {}
  Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId film, ProfileId /*profile*/,
                                                           std::stop_token /*stop*/) override {
    std::shared_ptr<MediaIndex>& index = indexes_[film];
    if (!index) {
      index =
          std::make_shared<MediaIndex>(make_film_info(fleet_, film), fleet_.segment_count * source_bytes_per_segment);
      for (std::int64_t offset = 0; offset < index->source_size; offset += source_bytes_per_segment) {
        const ByteRange range{offset, offset + source_bytes_per_segment};
        index->segments.push_back({fleet_.films_without_ranges.contains(film) ? ByteRange() : range});
      }
    }
    co_return index;
  }

  Task<std::shared_ptr<const FilmRecord>> load_timeline(std::shared_ptr<const FilmRecord> film, TimePoint /*deadline*/,
                                                        std::stop_token /*stop*/) override {
    if (fleet_.timeline_latency > Duration()) {
      co_await fleet_.get_host(0).loop.sleep_for(fleet_.timeline_latency);
    }
    if (film->info.find_rendition(source_rendition) == nullptr) {
      co_return film;
    }
    std::vector<std::int64_t> keyframes(fleet_.segment_count / 4);
    std::ranges::generate(keyframes, [frame = -192L]() mutable { return frame += 192; });
    auto complete = std::make_shared<FilmRecord>(*film);
    complete->info.timeline.set_cuts(cut_timeline(film->info.timeline, keyframes));
    co_return complete;
  }
  Task<Bytes> load_init_segment(TrackKey /*track*/, std::stop_token /*stop*/) override {
    throw std::logic_error("unexpected call");
  }

 private:
  CoordinatedFleet& fleet_;
  std::map<FilmId, std::shared_ptr<MediaIndex>> indexes_;
};

}  // namespace

CoordinatedFleet::Host::Host(CoordinatedFleet& fleet, TestFleet::Host& base)
    : loop(base.loop),
      swarm(loop, fleet),
      workers(loop, base.rpc->get_local_host(), fleet.encoders),
      launcher(loop, fleet.encoder_options_, ProfileId("profile")),
      sources(*base.rpc, swarm),
      queue({loop, sources, *fleet.indexes_, base.segments, launcher}, workers.encoder_pool, workers.remux_pool,
            get_model_cost),
      jobs(*base.rpc, base.catalogue, base.segments, swarm, *fleet.indexes_, queue, launcher.get_profile()),
      coordination(loop, base.cluster.get_film_rpc(), base.membership, base.catalogue, base.segments, swarm,
                   *fleet.indexes_, jobs, fleet.options) {}

CoordinatedFleet::CoordinatedFleet(std::uint64_t seed)
    : cluster(seed), indexes_(std::make_unique<ModelIndexes>(*this)) {}

CoordinatedFleet::~CoordinatedFleet() {
  hosts_.clear();
  EXPECT_EQ(get_defect_count(), initial_defect_count_);
  EXPECT_EQ(get_starved_wait_count(), initial_starved_wait_count_ + expected_starved_wait_count);
}

void CoordinatedFleet::start_hosts(int count, const std::vector<std::string>& films) {
  cluster.start_hosts(count);
  for (auto& [number, host] : cluster.hosts) {
    hosts_.try_emplace(number, *this, host);
  }
  for (const std::string& film : films) {
    const FilmRecord record{{FilmId(film), film, FilmState::ready, ProfileId("profile")},
                            make_film_info(*this, FilmId(film))};
    cluster.run_task(0, cluster.get_host(0).catalogue.add_film(record, make_test_torrent(film)));
  }
  advance_time(2s);
}

TestFleet::Host& CoordinatedFleet::create_host(int number) {
  TestFleet::Host& base = cluster.hosts.try_emplace(number, cluster, number, disk_, true).first->second;
  hosts_.try_emplace(number, *this, base);
  return base;
}

void CoordinatedFleet::start_host(int number) { cluster.run_task(number, create_host(number).cluster.start()); }

void CoordinatedFleet::kill_host(int number) {
  hosts_.erase(number);
  cluster.kill_host(number);
}

void CoordinatedFleet::drain_host(int number) {
  cluster.run_task(number, cluster.get_host(number).cluster.begin_drain());
  cluster.run_task(number, get_host(number).coordination.drain());
  cluster.run_task(number, cluster.get_host(number).cluster.leave());
}

int CoordinatedFleet::find_owner(const std::string& film) {
  const TestFleet::Host& host = cluster.hosts.begin()->second;
  return find_host_number(find_film_owner(host.membership, *host.catalogue.find_film(FilmId(film))));
}

int CoordinatedFleet::find_host_number(const HostId& host) const {
  int number = 0;
  while (cluster.get_host_id(number) != host) {
    ++number;
  }
  return number;
}

std::vector<int> CoordinatedFleet::list_swarm_hosts(const std::string& film) {
  std::vector<int> numbers;
  for (auto& [number, host] : hosts_) {
    if (host.swarm.find_source(FilmId(film))) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

ModelViewer& CoordinatedFleet::open_viewing(int edge, double position_s, const std::string& rendition,
                                            const std::string& film, const std::string& member) {
  return viewers.emplace_back(get_host(edge).loop, get_host(edge).coordination.get_owner_client(),
                              cluster.get_host(edge).segments, ViewerKey(fmt::format("viewer-{}", viewers.size())),
                              FilmId(film), rendition, position_s, member);
}

void CoordinatedFleet::save_segments(SegmentRange range, const std::vector<std::string>& renditions) {
  for (SegmentKey key = make_test_key(range.begin.value); key.index < range.end; ++key.index) {
    for (const std::string& rendition : renditions) {
      key.track.rendition = RenditionId(rendition);
      cluster.publish_segment(0, key);
    }
  }
  advance_time(1s);
}

}  // namespace playhead
