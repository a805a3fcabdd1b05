#pragma once

#include "core/future.hpp"
#include "core/hash.hpp"
#include "indexing/film_indexes.hpp"
#include "replication/segment_service.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// A source whose bytes arrive and verify when the test says so.
class FakeFilmSource final : public FilmSource {
 public:
  FakeFilmSource(EventLoop& loop, std::string content, Bytes metainfo = {})
      : content_(std::move(content)), metainfo_(std::move(metainfo)), change_(loop) {}

  ByteRange get_whole_range() const { return {0, std::ssize(content_)}; }
  void receive_range(ByteRange range) {
    received_.insert(range);
    change_.notify_all();
  }
  /// Until `range` is verified, reads return its bytes with the lowest bit inverted.
  void corrupt_range(ByteRange range) {
    for (char& byte : std::span(received_content_).subspan(range.begin, range.size())) {
      byte ^= 1;
    }
  }
  void verify_range(ByteRange range) {
    received_content_.replace(range.begin, range.size(), content_, range.begin, range.size());
    verified_.insert(range);
    receive_range(range);
  }

  Task<SourceMetadata> wait_for_metadata(std::stop_token /*stop*/) override {
    co_return SourceMetadata{std::ssize(content_), metainfo_};
  }
  void set_demands(std::vector<ByteDemand> /*demands*/, double /*playback_bytes_per_second*/) override {}
  Task<SourceChunk> read(ByteDemand demand, bool allow_unverified, std::stop_token stop) override {
    demands.push_back(demand);
    const ByteSet& available = allow_unverified ? received_ : verified_;
    while (!available.contains(demand.range.begin)) {
      co_await change_.wait(no_deadline, stop);
    }
    const ByteRange range = demand.range.intersect({0, available.find_first_missing(demand.range.begin)});
    co_return SourceChunk{Bytes(received_content_.substr(range.begin, range.size())), verified_.contains(range)};
  }
  Task<bool> verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                    std::stop_token stop) override {
    demands.push_back({{}, urgency, deadline});
    for (const auto& [range, checksum] : read_checksums) {
      while (!verified_.contains(range)) {
        co_await change_.wait(no_deadline, stop);
      }
      if (compute_checksum(content_.substr(range.begin, range.size())) != checksum) {
        co_return false;
      }
    }
    co_return true;
  }
  SwarmStatus get_status() const override {
    return {.state = download_bytes_per_second > 0 ? SwarmState::healthy : SwarmState::connecting,
            .peer_count = 1,
            .download_bytes_per_second = download_bytes_per_second,
            .verified = verified_};
  }

  double download_bytes_per_second = 0;
  /// Those of every call to read() and verify().
  std::vector<ByteDemand> demands;

 private:
  std::string content_;
  std::string received_content_ = content_;
  Bytes metainfo_;
  ByteSet received_;
  ByteSet verified_;
  Condition change_;
};

struct FakeSwarm final : FilmSourceManager {
  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& /*torrent*/) override {
    return sources.at(film);
  }
  std::shared_ptr<FilmSource> find_source(const FilmId& film) override { return sources[film]; }
  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                        int file_index) override {
    return open_source(FilmId(fmt::format("{}/{}", film, file_index)), torrent);
  }
  void set_viewer_positions(const FilmId& /*film*/, const SegmentSet& /*positions*/) override {}
  Task<Bytes> read_stored(FilmId /*film*/, ByteRange /*range*/, std::stop_token /*stop*/) override {
    co_return Bytes();
  }
  std::vector<HostId> list_holders(const FilmId& /*film*/) override { return holders; }

  std::map<FilmId, std::shared_ptr<FakeFilmSource>> sources;
  std::vector<HostId> holders;
};

struct FakeSegments final : SegmentService {
  Task<> publish(SegmentKey key, Bytes bytes) override {
    if (is_full) {
      throw Error(ErrorCode::disk_full, "the disk is full");
    }
    saved[key] = bytes;
    publication_order.push_back(key.track.rendition.value);
    co_return;
  }
  Task<std::optional<Bytes>> fetch(SegmentKey key, FetchOptions options) override {
    fetch_stops.push_back(options.stop);
    co_return saved.contains(key) && (options.is_exhaustive || !has_slow_replica) ? std::optional(saved.at(key))
                                                                                  : std::nullopt;
  }
  Task<SegmentListing> query_replicas(TrackKey track, SegmentRange range, Duration /*timeout*/) override {
    SegmentSet listed;
    for (auto entry = saved.lower_bound({track, range.begin}); entry != saved.lower_bound({track, range.end});
         ++entry) {
      listed.insert(entry->first.index);
    }
    co_return SegmentListing{listed};
  }
  Task<bool> was_evicted(SegmentKey /*key*/, HostId /*provider*/) override { co_return false; }
  Task<std::int64_t> count_segments_awaiting_copies() override { co_return 0; }
  Subscription protect_range(TrackKey /*track*/, SegmentRange /*range*/) override { return {}; }

  bool is_full = false;
  /// Only an exhaustive fetch then finds a segment.
  bool has_slow_replica = false;
  std::map<SegmentKey, Bytes> saved;
  std::vector<std::string> publication_order;
  std::vector<std::stop_token> fetch_stops;
};

struct FakeIndexes final : FilmIndexes {
  void request_profile_move(const SegmentKey& /*missing*/) override {}
  Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId /*film*/, ProfileId /*profile*/,
                                                           std::stop_token /*stop*/) override {
    co_return media;
  }
  Task<Bytes> load_init_segment(TrackKey /*track*/, std::stop_token /*stop*/) override { co_return Bytes(); }

  std::shared_ptr<const MediaIndex> media;
};

}  // namespace playhead
