#include "swarm/lingering_swarm.hpp"

#include <list>
#include <map>

namespace playhead {
namespace {

/// Each source holds up to a few hundred connections.
constexpr std::size_t maximum_lingering_count = 4;
constexpr std::int64_t film_start_size = 32 << 20;
constexpr double typical_bytes_per_second = 500'000;
constexpr Duration demand_update_interval = 1s;

class LingeringSwarm final : public Swarm {
 public:
  LingeringSwarm(EventLoop& loop, std::unique_ptr<Swarm> swarm, Duration linger_time,
                 std::function<std::int64_t()> get_fetch_limit_bytes)
      : loop_(loop),
        swarm_(std::move(swarm)),
        linger_time_(linger_time),
        get_fetch_limit_bytes_(std::move(get_fetch_limit_bytes)) {}

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override {
    std::shared_ptr<FilmSource> source = swarm_->open_source(film, torrent);
    if (auto handle = find_source(film); handle == source) {
      return handle;
    }
    stop_lingering(film);
    std::erase_if(handles_, [](const auto& entry) { return entry.second.expired(); });
    FilmSource* pointer = source.get();
    std::shared_ptr<FilmSource> handle(pointer, [this, film, source = std::move(source)](FilmSource*) mutable {
      start_lingering(film, std::move(source));
    });
    handles_[film] = handle;
    return handle;
  }

  std::shared_ptr<FilmSource> find_source(const FilmId& film) override {
    const auto found = handles_.find(film);
    return found == handles_.end() ? nullptr : found->second.lock();
  }

  void remove_film(const FilmId& film) override {
    handles_.erase(film);
    swarm_->remove_film(film);
    stop_lingering(film);
  }

  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                        int file_index) override {
    return swarm_->open_file(film, torrent, file_index);
  }
  void update_torrent(const FilmId& film, const TorrentDescription& torrent) override {
    swarm_->update_torrent(film, torrent);
  }
  void set_fleet_addresses(std::vector<std::string> addresses) override {
    swarm_->set_fleet_addresses(std::move(addresses));
  }

 private:
  struct LingeringSource {
    FilmId film;
    std::shared_ptr<FilmSource> source;
    Subscription expiry;
    Subscription demand_update;
  };

  void start_lingering(const FilmId& film, std::shared_ptr<FilmSource> source) {
    const bool is_removed = swarm_->find_source(film) != source;
    if (linger_time_ <= 0s || is_removed || source->get_status().verified.empty()) {
      return;
    }
    if (lingering_.size() >= maximum_lingering_count) {
      lingering_.pop_front();
    }
    lingering_.push_back({film,
                          std::move(source),
                          loop_.schedule(loop_.now() + linger_time_, [this, film] { stop_lingering(film); }),
                          {}});
    update_demands(lingering_.back());
  }

  /// The demand itself is within the limit, because a fast swarm could exceed the limit between two updates.
  void update_demands(LingeringSource& entry) {
    const std::int64_t size =
        std::min(film_start_size, get_fetch_limit_bytes_() / std::int64_t{maximum_lingering_count});
    std::vector<ByteDemand> demands;
    if (size > 0) {
      demands.push_back({{0, size}, Urgency::speculative});
    }
    entry.source->set_demands(std::move(demands), typical_bytes_per_second);
    entry.demand_update =
        loop_.schedule(loop_.now() + demand_update_interval, [this, &entry] { update_demands(entry); });
  }

  void stop_lingering(const FilmId& film) {
    lingering_.remove_if([&film](const LingeringSource& entry) { return entry.film == film; });
  }

  EventLoop& loop_;
  std::unique_ptr<Swarm> swarm_;
  Duration linger_time_;
  std::function<std::int64_t()> get_fetch_limit_bytes_;
  /// The references that callers hold. Dropping the last one of a film starts its lingering.
  std::map<FilmId, std::weak_ptr<FilmSource>> handles_;
  /// Oldest first.
  std::list<LingeringSource> lingering_;
};

}  // namespace

std::unique_ptr<Swarm> make_lingering_swarm(EventLoop& loop, std::unique_ptr<Swarm> swarm, Duration linger_time,
                                            std::function<std::int64_t()> get_fetch_limit_bytes) {
  return std::make_unique<LingeringSwarm>(loop, std::move(swarm), linger_time, std::move(get_fetch_limit_bytes));
}

}  // namespace playhead
