#pragma once

#include <map>

#include "core/error.hpp"
#include "swarm/libtorrent/torrent_parameters.hpp"
#include "swarm/swarm.hpp"
#include "swarm/thread_bound.hpp"
#include "swarm/verification/piece_assembler.hpp"

namespace playhead {

using OpenFileId = StrongInteger<struct OpenFileIdTag>;
using ReadId = StrongInteger<struct ReadIdTag>;

/// Receives what a Download has for one file, on the host's loop.
class DownloadListener {
 public:
  virtual ~DownloadListener() = default;

  virtual void on_metadata(TorrentLayout layout, Bytes metainfo) = 0;
  virtual void on_failure(const Error& error) = 0;
  virtual void on_piece_verified(PieceIndex piece, Bytes bytes) = 0;
  /// `chunk` is empty if the read starts in a piece that the listener has.
  virtual void on_read_completed(ReadId id, SourceChunk chunk) = 0;
  virtual void on_status(SwarmStatus status) = 0;
  /// Asks for stored bytes of one piece, to be passed to Download::upload_block().
  virtual void on_upload_requested(ByteRange range) = 0;
};

struct FileSetup {
  TorrentDescription torrent;
  TorrentParameters params;
  PieceSet stored_pieces;
  ThreadBound<DownloadListener> listener;
  /// Whether `listener` is about to call Download::set_library_pieces().
  bool is_library_pending = false;
};

/// What a Download knows of one file that is being read: its demands, its pending reads and the pieces that its
/// listener has. Offsets are those of the torrent.
class OpenFile {
 public:
  struct Read {
    ByteDemand demand;
    bool allow_unverified = false;
  };

  explicit OpenFile(FileSetup setup);

  /// Chooses the file, and tells the listener its layout or why there is none.
  void set_metadata(const std::shared_ptr<lt::torrent_info>& torrent);
  const ThreadBound<DownloadListener>& get_listener() const { return setup_.listener; }
  /// Empty before the metadata.
  PieceRange get_pieces() const { return layout_.find_pieces(layout_.file); }
  ByteRange get_file_range(PieceRange pieces) const { return layout_.to_file_range(layout_.get_range(pieces)); }
  /// May include pieces of other files.
  const PieceSet& get_stored_pieces() const { return setup_.stored_pieces; }
  const PieceSet& get_library_pieces() const { return library_pieces_; }
  bool is_library_pending() const { return setup_.is_library_pending; }
  /// Returns the pieces of the file that its listener has neither stored nor in the library.
  std::vector<PieceRange> list_missing_pieces() const;
  double get_playback_bytes_per_second() const { return playback_bytes_per_second_; }

  void set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second);
  void add_read(ReadId id, Read read) { reads_[id] = read; }
  void cancel_read(ReadId id) { reads_.erase(id); }
  void forget_pieces(const PieceSet& pieces);
  void set_library_pieces(PieceSet pieces);

  /// Returns the demands and those of the reads.
  std::vector<ByteDemand> list_demands() const;
  /// Returns the pieces in which a demand other than speculation lacks verified bytes.
  std::vector<PieceRange> list_needed_pieces(const PieceAssembler& assembler) const;
  /// Returns SwarmStatus::verified_blocks, in offsets of the file.
  ByteSet list_verified_blocks(const PieceAssembler& assembler) const;
  /// Returns false if the file has the piece or does not overlap it.
  bool store_piece(PieceIndex piece, const Bytes& bytes);
  /// Completes the reads whose first byte has arrived.
  void complete_reads(const PieceAssembler& assembler);

 private:
  FileSetup setup_;
  TorrentLayout layout_;
  PieceSet library_pieces_;
  std::vector<ByteDemand> demands_;
  double playback_bytes_per_second_ = 0;
  std::map<ReadId, Read> reads_;
};

}  // namespace playhead
