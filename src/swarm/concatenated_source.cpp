#include "swarm/concatenated_source.hpp"

#include "core/future.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

class ConcatenatedSource final : public FilmSource, public std::enable_shared_from_this<ConcatenatedSource> {
 public:
  explicit ConcatenatedSource(std::vector<std::shared_ptr<FilmSource>> sources) {
    for (std::shared_ptr<FilmSource>& source : sources) {
      Subscription subscription = source->subscribe_status([this] { notify_status(); });
      parts_.push_back({std::move(source), std::move(subscription)});
    }
  }

  ConcatenatedSource(const ConcatenatedSource&) = delete;
  ConcatenatedSource& operator=(const ConcatenatedSource&) = delete;
  ~ConcatenatedSource() override { closure_.request_stop(); }

  /// Makes demands take effect once the sizes of the parts are known. The task does not keep this source open.
  Task<> watch_metadata() {
    return [](std::weak_ptr<FilmSource> weak_self, std::shared_ptr<FilmSource> part, std::stop_token stop) -> Task<> {
      co_await part->wait_for_metadata(stop);
      if (const auto self = weak_self.lock()) {
        co_await self->wait_for_metadata(stop);
      }
    }(weak_from_this(), parts_.front().source, closure_.get_token());
  }

  Task<SourceMetadata> wait_for_metadata(std::stop_token stop) override {
    const auto self = shared_from_this();
    SourceMetadata metadata;
    std::vector<ByteRange> ranges;
    for (const Part& part : parts_) {
      const auto [size, metainfo] = co_await part.source->wait_for_metadata(stop);
      ranges.push_back({metadata.size, metadata.size + size});
      metadata = {ranges.back().end, metainfo};
    }
    if (std::exchange(ranges_, ranges).empty()) {
      forward_demands();
      forward_library_bytes();
      notify_status();
    }
    co_return metadata;
  }

  void set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) override {
    demands_ = std::move(demands);
    playback_bytes_per_second_ = playback_bytes_per_second;
    forward_demands();
  }

  Task<SourceChunk> read(ByteDemand demand, bool allow_unverified, std::stop_token stop) override {
    const auto self = shared_from_this();
    co_await wait_for_metadata(stop);
    const std::size_t index = find_part(demand.range.begin);
    demand.range = {demand.range.begin - ranges_[index].begin, demand.range.end - ranges_[index].begin};
    co_return co_await parts_[index].source->read(demand, allow_unverified, stop);
  }

  /// A reader may have joined reads from several parts into one checksum.
  Task<bool> verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                    std::stop_token stop) override {
    const auto self = shared_from_this();
    co_await wait_for_metadata(stop);
    std::vector<std::vector<ReadChecksum>> checksums_by_part(parts_.size());
    for (const auto& [range, checksum] : read_checksums) {
      if (const std::size_t index = find_part(range.begin); range.end <= ranges_[index].end) {
        checksums_by_part[index].push_back({to_part_range(range, index), checksum});
      } else if (compute_checksum(co_await read_verified({range, urgency, deadline}, stop)) != checksum) {
        co_return false;
      }
    }
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      if (!co_await parts_[index].source->verify(std::move(checksums_by_part[index]), urgency, deadline, stop)) {
        co_return false;
      }
    }
    co_return true;
  }

  void expect_library_bytes() override {
    std::ranges::for_each(parts_, &FilmSource::expect_library_bytes, &Part::source);
  }

  void set_library_bytes(const ByteSet& bytes, const std::function<Task<Bytes>(ByteRange)>& read_range) override {
    library_bytes_ = bytes;
    read_library_range_ = read_range;
    forward_library_bytes();
  }

  /// The state is the worst of any part. The units of verification are aligned as in the first.
  SwarmStatus get_status() const override {
    std::vector<SwarmStatus> statuses;
    std::ranges::transform(parts_, std::back_inserter(statuses),
                           [](const Part& part) { return part.source->get_status(); });
    const auto worst = std::ranges::max_element(statuses, {}, &SwarmStatus::state);
    SwarmStatus status = *worst;
    status.state_range = ranges_.empty() ? ByteRange() : ranges_[worst - statuses.begin()];
    status.verified = {};
    status.verified_blocks = {};
    status.unannounced = {};
    status.partial_size = 0;
    status.unit_size = ranges_.empty() ? 0 : statuses.front().unit_size;
    status.unit_offset = statuses.front().unit_offset;
    status.get_supply_fraction = {};
    for (std::size_t index = 0; index < ranges_.size(); ++index) {
      status.partial_size += statuses[index].partial_size;
      for (const auto member : {&SwarmStatus::verified, &SwarmStatus::verified_blocks, &SwarmStatus::unannounced}) {
        for (const auto [begin, end] : statuses[index].*member) {
          (status.*member).insert({ranges_[index].begin + begin, ranges_[index].begin + end});
        }
      }
    }
    return status;
  }

 private:
  struct Part {
    std::shared_ptr<FilmSource> source;
    Subscription status_subscription;
  };

  /// Returns the index of the part that holds `offset`, or of the nearest.
  std::size_t find_part(std::int64_t offset) const {
    return std::ranges::upper_bound(ranges_.begin(), ranges_.end() - 1, offset, {}, &ByteRange::end) - ranges_.begin();
  }

  ByteRange to_part_range(ByteRange range, std::size_t index) const {
    const auto [begin, end] = range.intersect(ranges_[index]);
    return {begin - ranges_[index].begin, end - ranges_[index].begin};
  }

  void forward_demands() {
    for (std::size_t index = 0; index < ranges_.size(); ++index) {
      std::vector<ByteDemand> demands;
      for (const auto& [range, urgency, deadline] : demands_) {
        if (const ByteRange part_range = to_part_range(range, index); !part_range.empty()) {
          demands.push_back({part_range, urgency, deadline});
        }
      }
      parts_[index].source->set_demands(std::move(demands), playback_bytes_per_second_);
    }
  }

  void forward_library_bytes() {
    for (std::size_t index = 0; index < ranges_.size() && read_library_range_; ++index) {
      ByteSet bytes;
      for (const ByteRange range : library_bytes_) {
        bytes.insert(to_part_range(range, index));
      }
      parts_[index].source->set_library_bytes(
          bytes, [read = read_library_range_, offset = ranges_[index].begin](ByteRange range) {
            return read({offset + range.begin, offset + range.end});
          });
    }
  }

  Task<std::string> read_verified(ByteDemand demand, std::stop_token stop) {
    std::string content;
    for (demand.range = demand.range.intersect({0, ranges_.back().end}); !demand.range.empty();) {
      const SourceChunk chunk = co_await read(demand, false, stop);
      content += chunk.bytes.view();
      demand.range.begin += std::ssize(chunk.bytes);
    }
    co_return content;
  }

  std::vector<Part> parts_;
  /// One for each part; empty until the metadata of all is known.
  std::vector<ByteRange> ranges_;
  std::vector<ByteDemand> demands_;
  double playback_bytes_per_second_ = 0;
  ByteSet library_bytes_;
  std::function<Task<Bytes>(ByteRange)> read_library_range_;
  std::stop_source closure_;
};

}  // namespace

std::shared_ptr<FilmSource> concatenate_sources(EventLoop& loop, std::vector<std::shared_ptr<FilmSource>> parts) {
  auto source = std::make_shared<ConcatenatedSource>(std::move(parts));
  // Whoever waits for the source gets any failure itself.
  start_task(loop, source->watch_metadata());
  return source;
}

}  // namespace playhead
