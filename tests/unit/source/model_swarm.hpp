#pragma once

#include <map>

#include "core/future.hpp"
#include "core/hash.hpp"
#include "swarm/swarm.hpp"

namespace playhead {

/// A torrent's files, and the peers that supply them.
struct ModelTorrent {
  /// The film's file is the first.
  std::vector<Bytes> files;
  TorrentDescription description;
  /// 0 for a dead swarm.
  std::int64_t bytes_per_second = 10'000'000;
  std::int64_t sent_bytes = 0;
  /// The time from joining the swarm to the first bytes.
  Duration unchoke_delay{};
  /// While it is set, the peers send only the bytes of the torrent's other films.
  bool is_serving_other_films = false;
  /// ModelSwarm::open_file() throws std::system_error.
  bool is_open_failing = false;
};

/// A source that receives its demands in order, at its torrent's rate, and keeps them in memory.
class ModelSwarmSource final : public FilmSource {
 public:
  static constexpr std::int64_t piece_size = 64 << 10;

  ModelSwarmSource(EventLoop& loop, ModelTorrent& torrent, int file_index)
      : loop_(loop),
        torrent_(torrent),
        content_(torrent.files.at(file_index)),
        arrived_(loop),
        unchoke_time_(loop.now() + torrent.unchoke_delay) {
    schedule_tick();
  }

  Task<SourceMetadata> wait_for_metadata(std::stop_token /*stop*/) override {
    co_return SourceMetadata{std::ssize(content_), torrent_.description.metainfo};
  }
  void set_demands(std::vector<ByteDemand> new_demands, double /*playback_bytes_per_second*/) override {
    demands = std::move(new_demands);
  }
  Task<SourceChunk> read(ByteDemand demand, bool /*allow_unverified*/, std::stop_token stop) override {
    const ScopeExit on_exit([this, entry = reads_.insert(reads_.end(), demand)] { reads_.erase(entry); });
    while (!verified_.contains(demand.range.begin)) {
      co_await arrived_.wait(no_deadline, stop);
    }
    const ByteRange range = demand.range.intersect({0, verified_.find_first_missing(demand.range.begin)});
    co_return SourceChunk{content_.slice(range.begin, range.size())};
  }
  Task<bool> verify(std::vector<ReadChecksum> /*read_checksums*/, Urgency /*urgency*/, TimePoint /*deadline*/,
                    std::stop_token stop) override {
    co_return co_await loop_.suspend([](const EventLoop::Waker&) {}, no_deadline, std::move(stop));
  }
  SwarmStatus get_status() const override {
    const bool is_alive = torrent_.bytes_per_second > 0;
    return {.state = is_alive ? SwarmState::healthy : SwarmState::no_peers,
            .peer_count = is_alive ? 1 : 0,
            .verified = verified_,
            .partial_size = credit_ % piece_size,
            .torrent_progress_time = torrent_.is_serving_other_films ? loop_.now() : TimePoint::min(),
            .unit_size = piece_size};
  }
  void set_library_bytes(const ByteSet& bytes, const std::function<Task<Bytes>(ByteRange)>& /*read_range*/) override {
    std::ranges::for_each(bytes, [this](ByteRange range) { verified_.erase(range); });
  }

  std::vector<ByteDemand> demands;

 private:
  /// A dead swarm reports rarely, which keeps months of virtual time cheap.
  void schedule_tick() {
    tick_ = loop_.schedule(loop_.now() + (torrent_.bytes_per_second > 0 ? 500ms : 20s), [this] { receive_pieces(); });
  }

  void receive_pieces() {
    schedule_tick();
    if (torrent_.is_serving_other_films) {
      return;
    }
    std::vector<ByteDemand> wanted(reads_.begin(), reads_.end());
    wanted.insert(wanted.end(), demands.begin(), demands.end());
    credit_ = std::min(credit_, piece_size) + (loop_.now() >= unchoke_time_ ? torrent_.bytes_per_second / 2 : 0);
    for (const ByteDemand& demand : wanted) {
      const std::int64_t end = std::min(demand.range.end, std::ssize(content_));
      for (std::int64_t offset = demand.range.begin / piece_size * piece_size;
           offset < end && credit_ >= piece_size && torrent_.bytes_per_second > 0; offset += piece_size) {
        if (const ByteRange piece{offset, std::min(offset + piece_size, std::ssize(content_))};
            !verified_.contains(piece)) {
          verified_.insert(piece);
          credit_ -= piece_size;
          torrent_.sent_bytes += piece.size();
        }
      }
    }
    arrived_.notify_all();
    notify_status();
  }

  EventLoop& loop_;
  ModelTorrent& torrent_;
  Bytes content_;
  ByteSet verified_;
  std::list<ByteDemand> reads_;
  std::int64_t credit_ = 0;
  Condition arrived_;
  TimePoint unchoke_time_;
  Subscription tick_;
};

class ModelSwarm final : public Swarm {
 public:
  ModelSwarm(EventLoop& loop, std::map<FilmId, ModelTorrent>& torrents) : loop_(loop), torrents_(torrents) {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override {
    return open_file(film, torrent, 0);
  }
  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& /*torrent*/, int index) override {
    if (torrents_.at(film).is_open_failing) {
      throw std::system_error(std::make_error_code(std::errc::too_many_files_open));
    }
    const auto source = std::make_shared<ModelSwarmSource>(loop_, torrents_.at(film), index);
    sources_[{film, index}] = source;
    ++join_count;
    return source;
  }
  void update_torrent(const TorrentDescription& /*torrent*/) override {}
  void set_fleet_addresses(std::vector<std::string> /*addresses*/) override {}
  void remove_film(const FilmId& /*film*/) override {}

  bool is_joined(const FilmId& film) { return !sources_[{film, 0}].expired(); }

  const std::vector<ByteDemand>& get_demands(const FilmId& film, int file_index) {
    return sources_.at({film, file_index}).lock()->demands;
  }

  std::int64_t join_count = 0;

 private:
  EventLoop& loop_;
  std::map<FilmId, ModelTorrent>& torrents_;
  std::map<std::pair<FilmId, int>, std::weak_ptr<ModelSwarmSource>> sources_;
};

}  // namespace playhead
