#include "swarm/verification/piece_assembler.hpp"

#include <ranges>

#include "core/metrics.hpp"

namespace playhead {
namespace {

/// Beyond both limits, the piece that has not grown for the longest time is dropped.
constexpr std::int64_t maximum_buffered_size = 32 << 20;
constexpr std::int64_t maximum_buffered_piece_count = 8;
/// The delay before a peer is asked again for a piece that it has sent wrongly. It doubles with each failure.
constexpr Duration initial_retry_delay = 1s;
constexpr int maximum_retry_doubling_count = 6;
/// Even the only seed is banned at this many failures, unless some of its bytes have passed.
constexpr int untrusted_failure_limit = 3;

}  // namespace

PieceAssembler::PieceAssembler(TorrentLayout layout, TorrentHashes hashes, Listener& listener)
    : layout_(std::move(layout)), hashes_(std::move(hashes)), listener_(listener) {}

/// Returns the fragments that overlap `range`.
auto PieceAssembler::find_fragments(ByteRange range) const {
  return std::ranges::subrange(fragments_.upper_bound(range.begin), fragments_.end()) | std::views::values |
         std::views::take_while([range](const Fragment& fragment) { return fragment.range.begin < range.end; });
}

void PieceAssembler::add_fragment(PeerId peer, std::int64_t offset, std::string_view content, TimePoint now) {
  const PeerSet* allowed_peers = find_allowed_peers(offset, now);
  if (is_banned(peer) || (allowed_peers && !allowed_peers->contains(peer))) {
    return;
  }
  for (const ByteRange gap : received_.find_gaps({offset, offset + std::ssize(content)})) {
    fragments_[gap.end] = {{gap, peer}, std::string(content.substr(gap.begin - offset, gap.size()))};
    received_.insert(gap);
    buffered_size_ += gap.size();
  }
  for (CorruptionSearch& search : searches_) {
    if (search.get_unit().contains(offset)) {
      search.record_progress(now);
    }
  }
  const PieceIndex piece = layout_.find_piece(offset);
  std::erase(partial_pieces_, piece);
  partial_pieces_.push_back(piece);
  verify_block(layout_.find_block(offset), now);
  verify_piece(piece, now);
  while (buffered_size_ > std::max(maximum_buffered_size, maximum_buffered_piece_count * layout_.piece_size)) {
    erase_piece(partial_pieces_.front());
  }
}

bool PieceAssembler::add_leaves(std::int64_t group_offset, std::string_view hashes, TimePoint now) {
  if (!hashes_.add_leaves(group_offset, hashes)) {
    return false;
  }
  const ByteRange range = hashes_.find_leaf_group(group_offset);
  for (std::int64_t offset = range.begin; offset < range.end; offset += block_size) {
    verify_block(layout_.find_block(offset), now);
  }
  const PieceRange pieces = layout_.find_pieces(range);
  for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
    verify_piece(piece, now);
  }
  return true;
}

void PieceAssembler::add_piece_layers(const TorrentHashes& hashes, TimePoint now) {
  if (hashes_.add_piece_layers(hashes)) {
    for (const PieceIndex piece : std::vector(partial_pieces_)) {
      verify_piece(piece, now);
    }
  }
}

const PeerSet* PieceAssembler::find_allowed_peers(std::int64_t offset, TimePoint now) const {
  const auto search = std::ranges::find_if(searches_, [&](const CorruptionSearch& candidate) {
    return candidate.get_unit().contains(offset) && candidate.find_allowed_peers(now);
  });
  return search == searches_.end() ? nullptr : search->find_allowed_peers(now);
}

PieceSet PieceAssembler::list_failed_pieces(PeerId peer, TimePoint now) const {
  PieceSet pieces;
  if (const auto bans = deferred_bans_.find(peer); bans != deferred_bans_.end()) {
    for (const auto& [piece, ban] : bans->second) {
      if (now < ban.retry_time) {
        pieces.insert(piece);
      }
    }
  }
  return pieces;
}

std::string PieceAssembler::read_prefix(ByteRange range, bool allow_unverified) const {
  const std::int64_t verified_end = verified_.find_first_missing(range.begin);
  std::int64_t end = allow_unverified ? received_.find_first_missing(range.begin) : verified_end;
  for (const CorruptionSearch& search : searches_) {
    if (search.get_unit().end > verified_end) {
      end = std::clamp(search.get_unit().begin, verified_end, end);
    }
  }
  return join_fragments({range.begin, std::min(range.end, end)});
}

std::string PieceAssembler::join_fragments(ByteRange range) const {
  std::string content;
  content.reserve(range.size());
  for (const Fragment& fragment : find_fragments(range)) {
    const ByteRange part = fragment.range.intersect(range);
    content.append(fragment.content, part.begin - fragment.range.begin, part.size());
  }
  return content;
}

/// `range` must not split a fragment.
void PieceAssembler::erase_fragments(ByteRange range) {
  for (const Fragment& fragment : find_fragments(range)) {
    buffered_size_ -= fragment.range.size();
  }
  fragments_.erase(fragments_.upper_bound(range.begin), fragments_.upper_bound(range.end));
  received_.erase(range);
  verified_.erase(range);
}

void PieceAssembler::erase_piece(PieceIndex piece) {
  const ByteRange range = layout_.get_range(piece);
  erase_fragments(range);
  hashes_.forget_leaves(range);
  std::erase(partial_pieces_, piece);
  std::erase_if(searches_, [range](const CorruptionSearch& search) { return range.contains(search.get_unit().begin); });
}

void PieceAssembler::verify_block(ByteRange block, TimePoint now) {
  if (!hashes_.has_block_hash(block.begin) || !received_.contains(block) || verified_.contains(block)) {
    return;
  }
  if (const std::string content = join_fragments(block); hashes_.check_block(block.begin, content)) {
    accept_unit(block, content);
  } else {
    reject_unit(block, content, now);
  }
}

void PieceAssembler::verify_piece(PieceIndex piece, TimePoint now) {
  const ByteRange range = layout_.get_range(piece);
  if (!received_.contains(range) || !(verified_.contains(range) || hashes_.has_piece_hash(piece))) {
    return;
  }
  if (std::string content = join_fragments(range); verified_.contains(range) || hashes_.check_piece(piece, content)) {
    accept_unit(range, content);
    erase_piece(piece);
    listener_.on_piece_assembled(piece, Bytes(std::move(content)));
  } else {
    reject_unit(range, content, now);
  }
}

void PieceAssembler::accept_unit(ByteRange unit, std::string_view content) {
  verified_.insert(unit);
  for (const Fragment& fragment : find_fragments(unit)) {
    trusted_peers_.insert(fragment.peer);
  }
  PeerSet corrupt_peers;
  std::erase_if(searches_, [&](const CorruptionSearch& search) {
    const ByteRange searched = search.get_unit();
    const bool is_resolved = searched.intersect(unit) == searched;
    if (is_resolved) {
      corrupt_peers.merge(search.find_corrupt_peers(content.substr(searched.begin - unit.begin)));
    }
    return is_resolved;
  });
  std::ranges::for_each(corrupt_peers, std::bind_front(&PieceAssembler::ban_peer, this));
  resolve_deferred_bans(unit);
  ban_replaceable_peers();
}

void PieceAssembler::ban_replaceable_peers() {
  for (const PeerId peer : PeerSet(corrected_peers_)) {
    PeerSet replacements = trusted_peers_;
    std::erase_if(replacements, [this](PeerId other) { return is_banned(other); });
    if (listener_.has_other_seed(peer, replacements)) {
      corrected_peers_.erase(peer);
      ban_peer(peer);
    }
  }
}

/// A peer is banned once others have supplied the bytes that it sent wrongly. One that corrects them itself joins
/// `corrected_peers_`.
void PieceAssembler::resolve_deferred_bans(ByteRange verified_unit) {
  const PieceIndex piece = layout_.find_piece(verified_unit.begin);
  for (auto& [peer, bans] : deferred_bans_) {
    const auto ban = bans.find(piece);
    if (ban == bans.end()) {
      continue;
    }
    const ByteSet failed_units = ban->second.units;
    ban->second.units.erase(verified_unit);
    if (ban->second.units != failed_units) {
      if (std::ranges::count(find_fragments(verified_unit), peer, &Fragment::peer) == 0) {
        ban_peer(peer);
      } else {
        corrected_peers_.insert(peer);
      }
    }
    if (ban->second.units.empty()) {
      bans.erase(ban);
    }
  }
}

bool PieceAssembler::defer_ban(PeerId peer, ByteRange unit, TimePoint now) {
  if (listener_.has_other_seed(peer, trusted_peers_)) {
    return false;
  }
  DeferredBan& ban = deferred_bans_[peer][layout_.find_piece(unit.begin)];
  ban.units.insert(unit);
  if (now >= ban.retry_time) {
    ban.retry_time = now + initial_retry_delay * (1 << std::min(ban.failure_count++, maximum_retry_doubling_count));
  }
  int failure_count = 0;
  for (const DeferredBan& other : std::views::values(deferred_bans_[peer])) {
    failure_count += other.failure_count;
  }
  return trusted_peers_.contains(peer) || failure_count < untrusted_failure_limit;
}

void PieceAssembler::reject_unit(ByteRange unit, std::string_view content, TimePoint now) {
  get_counter("playhead_swarm_hash_failures_total", "Pieces and blocks that failed their hash.").Increment();
  std::vector<Contribution> contributions;
  std::ranges::copy_if(find_fragments(unit), std::back_inserter(contributions),
                       [this](const Fragment& fragment) { return !verified_.contains(fragment.range); });
  const PeerId first_peer = contributions.front().peer;
  if (std::ranges::count(contributions, first_peer, &Contribution::peer) == std::ssize(contributions)) {
    for (const Contribution& rejected : contributions) {
      erase_fragments(rejected.range);
    }
    if (!defer_ban(first_peer, unit, now)) {
      ban_peer(first_peer);
    }
    return;
  }
  const auto found = std::ranges::find(searches_, unit, &CorruptionSearch::get_unit);
  CorruptionSearch& search = found == searches_.end() ? searches_.emplace_back(unit) : *found;
  for (const Contribution& rejected : search.record_failure(contributions, content, trusted_peers_, now)) {
    erase_fragments(rejected.range);
  }
}

void PieceAssembler::ban_peer(PeerId peer) {
  if (!banned_peers_.insert(peer).second) {
    return;
  }
  for (auto next = fragments_.begin(); next != fragments_.end();) {
    if (const Fragment& fragment = (next++)->second; fragment.peer == peer && !verified_.contains(fragment.range)) {
      erase_fragments(fragment.range);
    }
  }
  listener_.on_peer_banned(peer);
}

}  // namespace playhead
