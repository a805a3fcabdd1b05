#pragma once

#include <set>

#include "swarm/peer/peer_connection.hpp"

namespace playhead {

/// What every kind of PeerConnection does alike: it keeps the peer's state, and reports it once there is an observer.
class ConnectionBase : public PeerConnection {
 public:
  /// libtorrent's limit. Messages can arrive before the metadata tells the real count.
  static constexpr std::int64_t maximum_piece_count = 1 << 21;

  explicit ConnectionBase(PeerInfo info) : info_(std::move(info)) {}

  /// Call it before set_observer() and any request.
  void set_layout(const TorrentLayout& layout);
  bool is_choking() const { return is_choking_; }
  bool is_banned() const { return is_banned_; }
  bool is_seed() const { return is_seed_ || held_piece_count_ == piece_count_; }
  /// Returns the first `count_limit` of the peer's pieces that are not in `excluded`.
  std::vector<PieceIndex> list_pieces_outside(const PieceSet& excluded, std::size_t count_limit) const;

  const PeerInfo& get_info() const override { return info_; }
  bool is_closed() const override { return is_closed_; }
  bool has_any_piece(PieceRange pieces) const override;
  void set_observer(Observer& observer) override;
  void close() override;
  void ban() override;

 protected:
  /// Called once.
  virtual void close_transport() = 0;

  PeerInfo& get_mutable_info() { return info_; }
  const TorrentLayout& get_layout() const { return layout_; }
  /// Returns null before set_observer() and after close().
  Observer* find_observer() const { return observer_; }

  void set_choking(bool is_choking);
  void set_seed();
  /// Both ignore an index beyond the torrent.
  void set_piece(PieceIndex piece, bool is_held);
  void allow_piece(PieceIndex piece);

 private:
  PeerInfo info_;
  TorrentLayout layout_;
  std::int64_t piece_count_ = maximum_piece_count;
  Observer* observer_ = nullptr;
  bool is_choking_ = true;
  bool is_seed_ = false;
  /// By piece index; pieces past the end are missing.
  std::vector<bool> pieces_;
  std::int64_t held_piece_count_ = 0;
  std::set<PieceIndex> allowed_pieces_;
  bool is_closed_ = false;
  bool is_banned_ = false;
};

}  // namespace playhead
