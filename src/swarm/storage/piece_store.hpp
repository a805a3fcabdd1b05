#pragma once

#include <filesystem>
#include <map>

#include "core/bytes.hpp"
#include "core/future.hpp"
#include "core/lru_cache.hpp"
#include "core/semaphore.hpp"
#include "store/disk_quota.hpp"
#include "store/read_runner.hpp"
#include "swarm/storage/write_runner.hpp"
#include "swarm/swarm.hpp"
#include "swarm/torrent_layout.hpp"

namespace playhead {

/// Pieces that were read and verified recently, by their paths.
using PieceCache = LruCache<std::string, Bytes>;

/// Writes a verified piece without fsync. `film_directory` is source/<film> in a data directory.
void write_piece_file(const std::filesystem::path& film_directory, PieceIndex piece, Bytes bytes);

struct ProtectedPieces {
  /// Those that a playhead or a read needs now. They are never evicted.
  PieceSet needed;
  /// Those that lie ahead of a viewer. They are evicted only if nothing else can be.
  PieceSet ahead;
};

/// One film's verified pieces, one checksummed file each. A piece is readable from the moment it is added: until the
/// disk has room for it, it stays in memory while the film is in use. A read never returns bytes other than those that
/// were added.
class FilmPieces : public std::enable_shared_from_this<FilmPieces> {
 public:
  /// Keeps the size of its files added to `total_used_bytes`.
  FilmPieces(EventLoop& loop, DiskQuota& quota, PieceCache& cache, ReadRunner& reads, WriteRunner& writes,
             std::int64_t& total_used_bytes, std::filesystem::path directory, std::function<PieceUse()> get_use);

  /// Lists the directory, once. get_pieces() is incomplete until then.
  Task<> load();
  const PieceSet& get_pieces() const { return pieces_; }
  void add_piece(PieceIndex piece, Bytes bytes);
  /// Returns nullopt, and reports the piece as lost, if its file is missing, damaged or unreadable, or if its read
  /// hangs.
  Task<std::optional<Bytes>> read_piece(PieceIndex piece);

  /// Returns whether so many pieces await writing that only bytes that someone waits for should be fetched.
  bool is_backlogged() const;
  /// Returns whether the quota recently took pieces of this film, so that speculation would only replace them.
  bool is_under_eviction() const { return loop_.now() < eviction_end_ && !get_use_().is_awaited_by_library; }
  /// Calls `callback` with the pieces that were evicted or found damaged, and with none when a backlog ends or a piece
  /// is readable again.
  Subscription subscribe(std::function<void(const PieceSet&)> callback);

  /// Lets `callback` add to the pieces that eviction spares.
  Subscription protect_pieces(std::function<void(ProtectedPieces&)> callback);
  std::filesystem::file_time_type get_last_use() const { return last_use_; }
  /// `content` is Content::source_pieces or Content::pieces_ahead.
  Task<std::int64_t> evict(Content content, std::int64_t size);
  /// Removes those of `pieces` that are stored, because the library has their bytes.
  void discard_pieces(const PieceSet& pieces);
  /// Tells the subscribers of subscribe_removal() at once, and returns a task that deletes the pieces.
  Task<> remove_all();
  Subscription subscribe_removal(std::function<void()> callback) {
    return removal_callbacks_.subscribe(std::move(callback));
  }

 private:
  std::filesystem::path get_path(PieceIndex piece) const;
  std::int64_t get_unwritten_size() const { return std::ssize(unwritten_) * file_size_; }
  void record_use();
  void update_used_bytes();
  ProtectedPieces list_protected_pieces() const;
  /// Drops unwritten pieces, unprotected ones first, until at most `size` bytes remain.
  void limit_unwritten_size(std::int64_t size);
  /// Returns `task`, which keeps this object alive.
  Task<> hold_during(Task<> task);
  Task<> delete_files();
  Task<> scan_directory();
  /// Lists `piece` again once its file is readable, unless it has been fetched again or the file is gone.
  Task<> recover_piece(PieceIndex piece);
  Task<> write_pieces();
  Task<> write_piece(PieceIndex piece, Bytes bytes);
  std::vector<PieceIndex> list_removable_pieces(const std::function<bool(PieceIndex)>& is_selected) const;
  Task<> remove_pieces(std::vector<PieceIndex> pieces);
  void forget_pieces(const std::vector<PieceIndex>& pieces);

  EventLoop& loop_;
  DiskQuota& quota_;
  PieceCache& cache_;
  ReadRunner& reads_;
  WriteRunner& writes_;
  std::int64_t& total_used_bytes_;
  std::int64_t used_bytes_ = 0;
  std::filesystem::path directory_;
  std::function<PieceUse()> get_use_;
  std::optional<Future<>> scan_;
  std::optional<Future<>> writer_;
  /// Includes the keys of `unwritten_`.
  PieceSet pieces_;
  std::map<PieceIndex, Bytes> unwritten_;
  /// The pieces whose files are being removed.
  PieceSet removing_;
  Semaphore removal_mutex_{loop_, 1};
  CallbackList<ProtectedPieces&> protectors_;
  /// The disk space of the largest file, which is that of every file but the last piece's.
  std::int64_t file_size_ = 0;
  std::filesystem::file_time_type last_use_ = std::filesystem::file_time_type::min();
  TimePoint eviction_end_;
  /// After this time without use, pieces that cannot be written leave memory.
  TimePoint retention_end_;
  CallbackList<const PieceSet&> listeners_;
  CallbackList<> removal_callbacks_;
};

/// The source pieces of all films. Eviction takes the least recently used film first.
class PieceStore : public QuotaConsumer {
 public:
  PieceStore(EventLoop& loop, DiskQuota& quota, std::filesystem::path directory);

  /// The store must outlive the result.
  std::shared_ptr<FilmPieces> open_film(const FilmId& film);
  Task<> remove_film(const FilmId& film) { return open_film(film)->remove_all(); }
  void set_use_query(PieceUseQuery query) { query_use_ = std::move(query); }

  std::int64_t get_used_bytes(Content content) const override {
    return content == Content::source_pieces ? used_bytes_ : 0;
  }
  Task<std::int64_t> evict(Content content, std::int64_t size) override;

 private:
  Task<> load_films();

  EventLoop& loop_;
  DiskQuota& quota_;
  std::filesystem::path directory_;
  PieceUseQuery query_use_;
  PieceCache cache_;
  ReadRunner reads_{loop_};
  WriteRunner writes_{loop_};
  std::int64_t used_bytes_ = 0;
  /// The films that have pieces or are in use, and those that were so at the last purge.
  std::map<FilmId, std::shared_ptr<FilmPieces>> films_;
  std::size_t purge_size_ = 0;
  Subscription registration_;
};

}  // namespace playhead
