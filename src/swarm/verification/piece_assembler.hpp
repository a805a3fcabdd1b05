#pragma once

#include <list>

#include "core/bytes.hpp"
#include "swarm/verification/corruption_search.hpp"
#include "swarm/verification/torrent_hashes.hpp"

namespace playhead {

/// Joins fragments of any size into pieces, in bounded memory. It verifies each block whose hash is known and otherwise
/// each piece, and reports bytes as verified only after they have passed a hash of the torrent.
class PieceAssembler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    /// The assembler keeps nothing of the piece.
    virtual void on_piece_assembled(PieceIndex piece, Bytes bytes) = 0;
    /// The assembler has discarded the peer's unverified bytes, and accepts no more.
    virtual void on_peer_banned(PeerId peer) = 0;
    /// Returns whether one of `candidates` besides `peer` is a connected seed.
    virtual bool has_other_seed(PeerId peer, const PeerSet& candidates) const = 0;
  };

  PieceAssembler(TorrentLayout layout, TorrentHashes hashes, Listener& listener);

  /// `content` must lie within one block. Parts that are already there are ignored.
  void add_fragment(PeerId peer, std::int64_t offset, std::string_view content, TimePoint now);
  /// See TorrentHashes::add_leaves().
  bool add_leaves(std::int64_t group_offset, std::string_view hashes, TimePoint now);
  /// See TorrentHashes::add_piece_layers(). It verifies the pieces that have waited for them.
  void add_piece_layers(const TorrentHashes& hashes, TimePoint now);

  const TorrentHashes& get_hashes() const { return hashes_; }
  const ByteSet& get_received() const { return received_; }
  const ByteSet& get_verified() const { return verified_; }
  /// Returns the incomplete pieces, the one that grew last at the end.
  const std::vector<PieceIndex>& get_partial_pieces() const { return partial_pieces_; }
  bool is_banned(PeerId peer) const { return banned_peers_.contains(peer); }
  /// Returns the pieces for which `peer` is not to be asked at `now`, because its bytes of them have failed their hash.
  PieceSet list_failed_pieces(PeerId peer, TimePoint now) const;
  /// See CorruptionSearch::find_allowed_peers().
  const PeerSet* find_allowed_peers(std::int64_t offset, TimePoint now) const;
  /// Returns the longest available prefix of `range`. Units that have failed their hash are available only verified.
  std::string read_prefix(ByteRange range, bool allow_unverified) const;

 private:
  struct Fragment : Contribution {
    std::string content;
  };

  /// The failures of one piece's units that one peer has sent alone, while no other seed could replace that peer.
  struct DeferredBan {
    ByteSet units;
    int failure_count = 0;
    TimePoint retry_time;
  };

  auto find_fragments(ByteRange range) const;
  std::string join_fragments(ByteRange range) const;
  void erase_fragments(ByteRange range);
  void erase_piece(PieceIndex piece);
  void verify_block(ByteRange block, TimePoint now);
  void verify_piece(PieceIndex piece, TimePoint now);
  void accept_unit(ByteRange unit, std::string_view content);
  void reject_unit(ByteRange unit, std::string_view content, TimePoint now);
  /// Records that `peer` alone has sent the failed `unit`. Returns false if it must be banned at once.
  bool defer_ban(PeerId peer, ByteRange unit, TimePoint now);
  void resolve_deferred_bans(ByteRange verified_unit);
  void ban_replaceable_peers();
  void ban_peer(PeerId peer);

  TorrentLayout layout_;
  TorrentHashes hashes_;
  Listener& listener_;
  /// By the end of their ranges, which are disjoint.
  std::map<std::int64_t, Fragment> fragments_;
  std::int64_t buffered_size_ = 0;
  ByteSet received_;
  ByteSet verified_;
  std::vector<PieceIndex> partial_pieces_;
  std::list<CorruptionSearch> searches_;
  /// The contributors to units that passed.
  PeerSet trusted_peers_;
  PeerSet banned_peers_;
  /// The peers that corrected their own wrong bytes while no other seed worked.
  PeerSet corrected_peers_;
  std::map<PeerId, std::map<PieceIndex, DeferredBan>> deferred_bans_;
};

}  // namespace playhead
