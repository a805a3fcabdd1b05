#include "cluster/replication/segment_messages.hpp"

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "store/segment_store.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace {

/// This many bytes take about 0.2 ms, and a change of thread costs as much.
constexpr std::size_t max_inline_checksum_size = 4 * 1024 * 1024;

void count_transfer(const SegmentKey& key, const std::string& direction, const Bytes& bytes) {
  const prometheus::Labels labels{{"direction", direction}};
  if (is_source_track(key.track)) {
    get_counter("playhead_source_chunk_transfer_bytes_total",
                "The size of the source chunks transferred between hosts.", labels)
        .Increment(static_cast<double>(bytes.size()));
    return;
  }
  get_counter("playhead_segment_transfers_total", "Segments transferred between hosts.", labels).Increment();
  get_counter("playhead_segment_transfer_bytes_total", "The size of the segments transferred between hosts.", labels)
      .Increment(static_cast<double>(bytes.size()));
}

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

SegmentReply send_segment(const SegmentKey& key, const ChecksummedBytes& segment) {
  log_debug(get_event_name(key, "sent"), describe_segment(key));
  count_transfer(key, "sent", segment.bytes);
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
  count_transfer(key, "received", segment.bytes);
  co_return segment;
}

}  // namespace playhead
