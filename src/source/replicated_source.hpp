#pragma once

#include "cluster/segment_service.hpp"
#include "core/future.hpp"
#include "swarm/swarm.hpp"

namespace playhead {

/// A FilmSource that reads from the fleet's source chunks what this host's pieces lack, and asks its swarm only for the
/// rest. It publishes each chunk that the swarm completes.
class ReplicatedSource final : public FilmSource {
 public:
  /// Returns once a chunk may be published, or false if there is no room for one.
  using PublicationGate = std::function<Task<bool>(std::stop_token)>;

  ReplicatedSource(EventLoop& loop, SegmentService& segments, FilmId film, std::optional<int> file_index,
                   std::shared_ptr<FilmSource> swarm_source);

  /// Lists and publishes chunks until close(). Without `is_film_file`, it then still publishes what is complete,
  /// because a file beside the film is open only for a moment.
  Task<> replicate_chunks(PublicationGate gate, bool is_film_file);
  void close();

  Task<SourceMetadata> wait_for_metadata(std::stop_token stop) override {
    return swarm_source_->wait_for_metadata(std::move(stop));
  }
  void set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) override;
  Task<SourceChunk> read(ByteDemand demand, bool allow_unverified, std::stop_token stop) override;
  Task<bool> verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                    std::stop_token stop) override;
  SwarmStatus get_status() const override;

  /// Replaces the demands that exist beside those of set_demands().
  void set_background_demands(std::vector<ByteDemand> demands);
  const std::shared_ptr<FilmSource>& get_swarm_source() const { return swarm_source_; }
  const ByteSet& get_replicated() const { return replicated_; }
  bool has_waiting_viewer() const;
  /// Returns whether a live swarm owes bytes to a viewer or to indexing.
  bool needs_swarm() const;

 private:
  Task<> list_chunks();
  std::optional<SegmentIndex> find_publishable_chunk() const;
  Task<> publish_chunk(SegmentIndex chunk);
  /// Returns nothing if the fleet has lost the chunk.
  Task<Bytes> read_from_fleet(ByteRange range, std::stop_token stop);
  /// Returns nullopt if a listing has found new chunks meanwhile, so that `call` may no longer need the swarm.
  template <typename T>
  Task<std::optional<T>> wait_for_swarm(Urgency urgency, std::function<Task<T>(std::stop_token)> call,
                                        std::stop_token stop);
  /// Returns the bytes of `demand.range`, or fewer at the end of the file.
  Task<std::string> read_verified(ByteDemand demand, std::stop_token stop);
  void forward_demands();

  EventLoop& loop_;
  SegmentService& segments_;
  FilmId film_;
  std::optional<int> file_index_;
  std::shared_ptr<FilmSource> swarm_source_;
  /// Both are set with the metadata.
  TrackKey track_;
  std::int64_t size_ = 0;
  ByteSet replicated_;
  bool needs_listing_ = true;
  std::vector<ByteDemand> demands_;
  std::vector<ByteDemand> background_demands_;
  double playback_bytes_per_second_ = 0;
  std::int64_t urgent_call_count_ = 0;
  std::stop_source chunks_found_;
  std::stop_source closed_;
  Condition closing_{loop_};
  Subscription swarm_status_ = swarm_source_->subscribe_status([this] { notify_status(); });
};

}  // namespace playhead
