#include "swarm/peer/connection_base.hpp"

namespace playhead {
namespace {

/// BEP 6 suggests 10.
constexpr std::size_t maximum_allowed_piece_count = 100;

}  // namespace

void ConnectionBase::set_layout(const TorrentLayout& layout) {
  layout_ = layout;
  piece_count_ = layout.find_pieces(layout.file).end.value;
  pieces_.resize(std::min(std::ssize(pieces_), piece_count_));
  held_piece_count_ = std::ranges::count(pieces_, true);
  allowed_pieces_.erase(allowed_pieces_.lower_bound(PieceIndex(piece_count_)), allowed_pieces_.end());
}

bool ConnectionBase::has_any_piece(PieceRange pieces) const {
  for (std::int64_t index = pieces.begin.value; index < std::min(pieces.end.value, std::ssize(pieces_)); ++index) {
    if (pieces_[index]) {
      return true;
    }
  }
  return is_seed_ && !pieces.empty();
}

std::vector<PieceIndex> ConnectionBase::list_pieces_outside(const PieceSet& excluded, std::size_t count_limit) const {
  std::vector<PieceIndex> result;
  for (const PieceRange gap : excluded.find_gaps({PieceIndex(), PieceIndex(piece_count_)})) {
    for (PieceIndex piece = gap.begin; piece < gap.end && result.size() < count_limit; ++piece) {
      if (has_any_piece({piece, piece + 1})) {
        result.push_back(piece);
      }
    }
  }
  return result;
}

void ConnectionBase::set_observer(Observer& observer) {
  if (is_closed_) {
    return;
  }
  observer_ = &observer;
  if (is_seed_) {
    observer.on_have_all();
  }
  for (PieceIndex piece; piece.value < std::ssize(pieces_); ++piece) {
    if (pieces_[piece.value]) {
      observer.on_have(piece, true);
    }
  }
  for (const PieceIndex piece : allowed_pieces_) {
    observer.on_allowed_fast(piece);
  }
  if (!is_choking_) {
    observer.on_unchoke();
  }
}

void ConnectionBase::close() {
  observer_ = nullptr;
  if (!std::exchange(is_closed_, true)) {
    close_transport();
  }
}

void ConnectionBase::ban() {
  is_banned_ = true;
  close();
}

void ConnectionBase::set_choking(bool is_choking) {
  if (std::exchange(is_choking_, is_choking) != is_choking && observer_) {
    is_choking ? observer_->on_choke() : observer_->on_unchoke();
  }
}

void ConnectionBase::set_seed() {
  is_seed_ = true;
  if (observer_) {
    observer_->on_have_all();
  }
}

void ConnectionBase::set_piece(PieceIndex piece, bool is_held) {
  if (piece.value < piece_count_) {
    pieces_.resize(std::max(std::ssize(pieces_), piece.value + 1));
    held_piece_count_ += (is_held ? 1 : 0) - (pieces_[piece.value] ? 1 : 0);
    pieces_[piece.value] = is_held;
    if (observer_) {
      observer_->on_have(piece, is_held);
    }
  }
}

void ConnectionBase::allow_piece(PieceIndex piece) {
  if (piece.value < piece_count_ && allowed_pieces_.size() < maximum_allowed_piece_count &&
      allowed_pieces_.insert(piece).second && observer_ != nullptr) {
    observer_->on_allowed_fast(piece);
  }
}

}  // namespace playhead
