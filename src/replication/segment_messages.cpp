#include "replication/segment_messages.hpp"

#include "core/future.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace {

/// This many bytes take about 0.2 ms, and a change of thread costs as much.
constexpr std::size_t max_inline_checksum_size = 4 * 1024 * 1024;

std::string get_event_name(const SegmentKey& key, std::string_view action) {
  return fmt::format("{}_{}", is_source_track(key.track) ? "source_chunk" : "segment", action);
}

/// Looks its counters up once, not for each transfer.
class TransferCounters {
 public:
  explicit TransferCounters(const std::string& direction) : labels_{{"direction", direction}} {}

  void count_transfer(const SegmentKey& key, const Bytes& bytes) {
    const bool is_chunk = is_source_track(key.track);
    segment_count_.Increment(is_chunk ? 0 : 1);
    (is_chunk ? chunk_bytes_ : segment_bytes_).Increment(static_cast<double>(bytes.size()));
  }

 private:
  prometheus::Labels labels_;
  prometheus::Counter& chunk_bytes_ = get_counter("playhead_source_chunk_transfer_bytes_total",
                                                  "The size of the source chunks transferred between hosts.", labels_);
  prometheus::Counter& segment_count_ =
      get_counter("playhead_segment_transfers_total", "Segments transferred between hosts.", labels_);
  prometheus::Counter& segment_bytes_ = get_counter("playhead_segment_transfer_bytes_total",
                                                    "The size of the segments transferred between hosts.", labels_);
};

}  // namespace

std::vector<SegmentKey> ShardSegments::list_keys() const {
  std::vector<SegmentKey> keys;
  for (const SegmentRange& range : segments) {
    for (SegmentIndex index = range.begin; index < range.end; ++index) {
      keys.emplace_back(track, index);
    }
  }
  return keys;
}

SegmentReply send_segment(const SegmentKey& key, const ChecksummedBytes& segment, const HostId& recipient) {
  log_debug(get_event_name(key, "sent"), describe_segment(key, {{"recipient", recipient}}));
  static TransferCounters counters("sent");
  counters.count_transfer(key, segment.bytes);
  return {{.checksum = segment.checksum}, segment.bytes};
}

Task<OptionalSegment> receive_segment(EventLoop& loop, SegmentKey key, SegmentReply reply) {
  if (!reply.body.checksum) {
    co_return std::nullopt;
  }
  const auto compute = [&] { return attach_checksum(key, reply.payload); };
  const ChecksummedBytes segment =
      reply.payload.size() <= max_inline_checksum_size ? compute() : co_await run_blocking(loop, compute);
  if (segment.checksum != reply.body.checksum) {
    log_warning(get_event_name(key, "transfer_damaged"), describe_segment(key));
    co_return std::nullopt;
  }
  static TransferCounters counters("received");
  counters.count_transfer(key, segment.bytes);
  co_return segment;
}

}  // namespace playhead
