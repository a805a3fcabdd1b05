#include "sim/swarm/download_floor.hpp"

namespace playhead::sim {
namespace {

/// Returns when the peers that have any of `pieces` have together sent `byte_count` bytes. `peers` is sorted by
/// latency.
double compute_transfer_time_s(const SwarmState& swarm, const std::vector<PeerProfile>& peers,
                               const std::vector<std::int64_t>& pieces, std::int64_t byte_count) {
  double time_s = std::numeric_limits<double>::infinity();
  double total_rate = 0;
  double bytes_lost_to_latency = 0;
  for (const PeerProfile& peer : peers) {
    const double latency_s = to_seconds(peer.get_latency());
    if (latency_s < time_s && std::ranges::any_of(pieces, [&](std::int64_t piece) { return peer.has_piece(piece); })) {
      const double rate = peer.rate_share * swarm.bytes_per_second / (1 + swarm.competing_leecher_count);
      total_rate += rate;
      bytes_lost_to_latency += rate * latency_s;
      time_s = (static_cast<double>(byte_count) + bytes_lost_to_latency) / total_rate;
    }
  }
  return time_s;
}

}  // namespace

double compute_download_floor_s(const SwarmState& swarm, std::vector<PeerProfile> peers, ByteRange range) {
  std::erase_if(peers,
                [](const PeerProfile& peer) { return peer.is_corrupt || peer.is_stalling || peer.is_super_seeding; });
  std::ranges::sort(peers, {}, &PeerProfile::get_latency);
  const Torrent& torrent = *swarm.torrent;
  range = torrent.align_to_verification_units(range);

  double floor_s = 0;
  std::vector<std::int64_t> missing_pieces;
  std::int64_t missing_byte_count = 0;
  const std::int64_t end_piece = count_units(range.end, torrent.get_piece_size());
  for (std::int64_t piece = range.begin / torrent.get_piece_size(); piece < end_piece; ++piece) {
    const std::int64_t byte_count = swarm.count_undelivered_bytes(range.intersect(torrent.get_piece_range(piece)));
    if (byte_count > 0) {
      floor_s = std::max(floor_s, compute_transfer_time_s(swarm, peers, {piece}, byte_count));
      missing_pieces.push_back(piece);
      missing_byte_count += byte_count;
    }
  }
  return missing_pieces.empty()
             ? 0
             : std::max(floor_s, compute_transfer_time_s(swarm, peers, missing_pieces, missing_byte_count));
}

}  // namespace playhead::sim
