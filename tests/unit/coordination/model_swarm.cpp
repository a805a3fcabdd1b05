#include "model_swarm.hpp"

namespace playhead {
namespace {

constexpr Duration swarm_time_step = 50ms;
/// The source of one segment.
constexpr std::int64_t piece_size = 1000;

}  // namespace

ModelSource::ModelSource(EventLoop& loop, SwarmWorld& world, FilmId film, ByteSet& verified)
    : loop_(loop), world_(world), film_(std::move(film)), verified_(verified) {
  download_pieces();
}

SwarmStatus ModelSource::get_status() const {
  return {.peer_count = world_.is_library_complete ? 0 : 1,
          .capacity_bytes_per_second = world_.swarm_throughput_ratio.value_or(0) * playback_bytes_per_second,
          .is_unavailable = world_.is_swarm_dead[film_] && !world_.is_swarm_choked,
          .verified = get_available_bytes(),
          .stored = world_.is_library_complete ? get_available_bytes() : ByteSet()};
}

Task<SourceChunk> ModelSource::read(ByteDemand demand, bool /*allow_unverified*/, std::stop_token stop) {
  const auto entry = reads_.insert(reads_.end(), demand);
  const ScopeExit on_exit([&] { reads_.erase(entry); });
  while (!get_available_bytes().contains(demand.range.begin)) {
    co_await progress_.wait(no_deadline, stop);
  }
  if (world_.read_latency > Duration()) {
    co_await loop_.sleep_for(world_.read_latency, stop);
  }
  const std::int64_t end = std::min(demand.range.end, get_available_bytes().find_first_missing(demand.range.begin));
  co_return SourceChunk{Bytes(std::string(end - demand.range.begin, '\0'))};
}

bool ModelSource::is_downloading(ByteRange range) const {
  return std::ranges::any_of(list_unmet_demands(), [&](const ByteDemand& demand) {
    return demand.urgency != Urgency::speculative && !get_available_bytes().contains(demand.range.intersect(range));
  });
}

ByteSet ModelSource::get_available_bytes() const {
  ByteSet available = verified_;
  if (world_.is_library_complete || (!world_.swarm_throughput_ratio && !world_.is_swarm_dead[film_])) {
    available.insert({0, std::numeric_limits<std::int64_t>::max()});
  }
  return available;
}

std::vector<ByteDemand> ModelSource::list_unmet_demands() const {
  std::vector<ByteDemand> unmet = demands;
  unmet.insert(unmet.end(), reads_.begin(), reads_.end());
  const ByteSet available = get_available_bytes();
  std::erase_if(unmet, [&](const ByteDemand& demand) { return available.contains(demand.range); });
  return unmet;
}

void ModelSource::download_pieces() {
  timer_ = loop_.schedule(loop_.now() + swarm_time_step, [this] { download_pieces(); });
  progress_.notify_all();
  if (!world_.swarm_throughput_ratio || world_.is_swarm_dead[film_]) {
    return;
  }
  credit_ += *world_.swarm_throughput_ratio * playback_bytes_per_second * to_seconds(swarm_time_step);
  for (; credit_ >= piece_size; credit_ -= piece_size) {
    if (const std::vector<ByteDemand> unmet = list_unmet_demands(); !unmet.empty()) {
      const ByteDemand first = std::ranges::min(
          unmet, {}, [](const ByteDemand& demand) { return std::pair(demand.urgency, demand.deadline); });
      const std::int64_t begin = verified_.find_first_missing(first.range.begin) / piece_size * piece_size;
      verified_.insert({begin, begin + piece_size});
      notify_status();
    }
  }
}

std::shared_ptr<FilmSource> ModelSwarm::open_source(const FilmId& film, const TorrentDescription& /*torrent*/) {
  if (!world_.can_open_source) {
    throw Error(ErrorCode::swarm_unavailable, "injected failure");
  }
  std::shared_ptr<ModelSource> source = sources[film].lock();
  if (!source) {
    source = std::make_shared<ModelSource>(loop_, world_, film, verified_[film]);
    sources[film] = source;
  }
  return source;
}

}  // namespace playhead
