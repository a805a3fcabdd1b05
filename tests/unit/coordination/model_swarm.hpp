#pragma once

#include <map>

#include "source/film_source_manager.hpp"

namespace playhead {

/// A source that records its demands. ModelProducer needs only that it is open.
class ModelSource final : public FilmSource {
 public:
  ModelSource(const bool& is_swarm_dead, const std::optional<double>& throughput_ratio)
      : is_swarm_dead_(is_swarm_dead), throughput_ratio_(throughput_ratio) {}

  void set_demands(std::vector<ByteDemand> new_demands, double bytes_per_second) override {
    demands = std::move(new_demands);
    playback_bytes_per_second = bytes_per_second;
  }
  SwarmStatus get_status() const override {
    SwarmStatus status{.capacity_bytes_per_second = throughput_ratio_.value_or(0) * playback_bytes_per_second,
                       .is_unavailable = is_swarm_dead_};
    status.verified.insert({0, is_swarm_dead_ || throughput_ratio_ ? 0 : std::numeric_limits<std::int64_t>::max()});
    return status;
  }

  Task<SourceMetadata> wait_for_metadata(std::stop_token /*stop*/) override {
    throw std::logic_error("unexpected call");
  }
  Task<SourceChunk> read(ByteDemand /*demand*/, bool /*allow_unverified*/, std::stop_token /*stop*/) override {
    throw std::logic_error("unexpected call");
  }
  Task<bool> verify(std::vector<ReadChecksum> /*read_checksums*/, Urgency /*urgency*/, TimePoint /*deadline*/,
                    std::stop_token /*stop*/) override {
    throw std::logic_error("unexpected call");
  }

  std::vector<ByteDemand> demands;
  double playback_bytes_per_second = 0;

 private:
  const bool& is_swarm_dead_;
  const std::optional<double>& throughput_ratio_;
};

class ModelSwarm final : public FilmSourceManager {
 public:
  ModelSwarm(std::map<FilmId, bool>& is_swarm_dead, const std::optional<double>& throughput_ratio)
      : is_swarm_dead_(is_swarm_dead), throughput_ratio_(throughput_ratio) {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& /*torrent*/) override {
    std::shared_ptr<ModelSource> source = sources[film].lock();
    if (!source) {
      source = std::make_shared<ModelSource>(is_swarm_dead_[film], throughput_ratio_);
      sources[film] = source;
    }
    return source;
  }
  std::shared_ptr<FilmSource> find_source(const FilmId& film) override { return sources[film].lock(); }
  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                        int file_index) override {
    return open_source(FilmId(fmt::format("{}/{}", film, file_index)), torrent);
  }
  void set_viewer_positions(const FilmId& /*film*/, const SegmentSet& /*positions*/) override {}
  Task<Bytes> read_stored(FilmId /*film*/, ByteRange /*range*/, std::stop_token /*stop*/) override {
    co_return Bytes();
  }

  std::map<FilmId, std::weak_ptr<ModelSource>> sources;

 private:
  std::map<FilmId, bool>& is_swarm_dead_;
  const std::optional<double>& throughput_ratio_;
};

}  // namespace playhead
