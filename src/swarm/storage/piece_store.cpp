#include "swarm/storage/piece_store.hpp"

#include <charconv>

#include "core/exponential_backoff.hpp"
#include "core/failure_policy.hpp"
#include "core/log.hpp"
#include "store/checksummed_file.hpp"
#include "store/file_names.hpp"

namespace playhead {
namespace fs = std::filesystem;
namespace {

constexpr std::size_t cache_size = 16 << 20;
constexpr std::int64_t backlog_size = 16 << 20;
constexpr std::int64_t maximum_unwritten_size = 64 << 20;
constexpr Duration unwritten_retention = 1min;
constexpr Duration eviction_memory = 10min;
constexpr std::ptrdiff_t removal_batch_size = 64;
constexpr std::string_view piece_extension = ".piece";

struct DirectoryListing {
  PieceSet pieces;
  std::int64_t file_size = 0;
  fs::file_time_type write_time = fs::file_time_type::min();
};

/// Also removes the temporary files that a crash left, and the empty piece files that a power loss left.
DirectoryListing list_pieces(const fs::path& directory) {
  DirectoryListing listing;
  for (const std::string& name : list_file_names(directory)) {
    unsigned index = 0;
    const bool is_piece = std::from_chars(name.data(), name.data() + name.size(), index).ptr == piece_extension;
    if (const auto file_size = is_piece ? static_cast<std::int64_t>(fs::file_size(directory / name)) : 0;
        file_size > 0) {
      listing.pieces.insert(PieceIndex(index));
      listing.file_size = std::max(listing.file_size, round_up_to_blocks(file_size));
    } else if (is_piece || name.ends_with(temporary_file_extension)) {
      fs::remove(directory / name);
    }
  }
  if (!listing.pieces.empty()) {
    listing.write_time = fs::last_write_time(directory);
  }
  return listing;
}

std::string get_piece_name(const fs::path& film_directory, PieceIndex piece) {
  return fmt::format("{}/{}{}", film_directory.filename().native(), piece, piece_extension);
}

/// A piece of a later format version counts as missing.
std::optional<ChecksummedBytes> read_piece_file(const fs::path& path, const std::string& name) {
  try {
    return read_checksummed_file(path, name);
  } catch (const UnknownVersionError&) {
    return std::nullopt;
  } catch (const std::system_error& error) {
    // A viewer may be told the message, so it must not have the path.
    throw std::system_error(error.code(), "cannot read a source piece");
  }
}

void remove_piece_files(const fs::path& film_directory, const std::vector<PieceIndex>& pieces) {
  for (const PieceIndex piece : pieces) {
    try {
      const fs::path path = film_directory.parent_path() / get_piece_name(film_directory, piece);
      require_known_version(path);
      fs::remove(path);
    } catch (const UnknownVersionError& error) {
      log_error("file_version_unknown", {{"path", error.get_path()}, {"message", error.what()}});
    } catch (const std::system_error& error) {
      report_failure("source_piece_not_removed", error, {{"film", film_directory.filename()}, {"piece", piece}});
    }
  }
}

Task<std::optional<ChecksummedBytes>> read_with_timeout(ReadRunner& reads, const fs::path& path,
                                                        const std::string& name) {
  return reads.run_read(name, [path, name](ReadRunner::Progress&) { return read_piece_file(path, name); });
}

}  // namespace

void write_piece_file(const fs::path& film_directory, PieceIndex piece, Bytes bytes) {
  // A piece that a power loss damages fails its checksum and is fetched again, so it need not delay segments' syncs.
  UnsyncedDisk disk;
  const std::string name = get_piece_name(film_directory, piece);
  write_checksummed_file(disk, film_directory.parent_path(), film_directory.parent_path() / name,
                         attach_checksum(name, std::move(bytes)));
}

FilmPieces::FilmPieces(EventLoop& loop, DiskQuota& quota, PieceCache& cache, ReadRunner& reads, WriteRunner& writes,
                       std::int64_t& total_used_bytes, fs::path directory, std::function<PieceUse()> get_use)
    : loop_(loop),
      quota_(quota),
      cache_(cache),
      reads_(reads),
      writes_(writes),
      total_used_bytes_(total_used_bytes),
      directory_(std::move(directory)),
      get_use_(std::move(get_use)) {}

Task<> FilmPieces::load() {
  if (!scan_) {
    scan_ = start_task(loop_, hold_during(scan_directory()));
  }
  co_await scan_->get();
}

Task<> FilmPieces::hold_during(Task<> task) {
  return [](Task<> work, std::shared_ptr<FilmPieces>) -> Task<> { co_await std::move(work); }(std::move(task),
                                                                                              shared_from_this());
}

Task<> FilmPieces::scan_directory() {
  try {
    const DirectoryListing listing = co_await run_blocking(loop_, [this] { return list_pieces(directory_); });
    std::tie(pieces_, file_size_, last_use_) = std::tie(listing.pieces, listing.file_size, listing.write_time);
    update_used_bytes();
  } catch (const std::exception& exception) {
    log_warning("source_scan_failed", Error::from_exception(exception).to_json());
  }
}

void FilmPieces::add_piece(PieceIndex piece, Bytes bytes) {
  limit_unwritten_size(maximum_unwritten_size);
  record_use();
  file_size_ = std::max(file_size_, round_up_to_blocks(get_file_size({bytes})));
  pieces_.insert(piece);
  unwritten_[piece] = std::move(bytes);
  if (!writer_) {
    writer_ = start_task(loop_, hold_during(write_pieces()));
  }
}

void FilmPieces::record_use() {
  last_use_ = fs::file_time_type::clock::now();
  retention_end_ = loop_.now() + unwritten_retention;
}

void FilmPieces::limit_unwritten_size(std::int64_t size) {
  while (get_unwritten_size() > size) {
    const PieceSet protected_pieces = list_protected_pieces().needed;
    const auto is_protected = [&](const auto& entry) { return protected_pieces.contains(entry.first); };
    const PieceIndex piece = std::ranges::min_element(unwritten_, {}, is_protected)->first;
    unwritten_.erase(piece);
    forget_pieces({piece});
  }
}

Task<> FilmPieces::write_pieces() {
  ExponentialBackoff backoff(250ms, 1s);
  for (bool has_failed = false; !unwritten_.empty();) {
    if (has_failed) {
      co_await backoff.wait(loop_);
      limit_unwritten_size(loop_.now() < retention_end_ ? maximum_unwritten_size : 0);
    }
    try {
      while (!unwritten_.empty()) {
        co_await write_piece(unwritten_.begin()->first, unwritten_.begin()->second);
      }
    } catch (const std::exception& exception) {
      if (!std::exchange(has_failed, true)) {
        log_warning("source_write_failed", Error::from_exception(exception).to_json());
      }
    }
  }
  writer_.reset();
}

Task<> FilmPieces::write_piece(PieceIndex piece, Bytes bytes) {
  const Subscription reservation = co_await quota_.reserve(file_size_);
  if (!unwritten_.contains(piece)) {
    co_return;
  }
  const std::string name = get_piece_name(directory_, piece);
  if (reads_.is_hung(name)) {
    // The write would read the old file's header. While the read hangs, only the cache can supply the piece.
    cache_.insert(name, bytes, bytes.size());
    co_await writes_.run_write([path = get_path(piece)] { fs::remove(path); });
  }
  co_await writes_.run_write([directory = directory_, piece, bytes] { write_piece_file(directory, piece, bytes); });
  const bool was_backlogged = is_backlogged();
  unwritten_.erase(piece);
  update_used_bytes();
  if (was_backlogged && !is_backlogged()) {
    listeners_.notify({});
  }
}

Task<std::optional<Bytes>> FilmPieces::read_piece(PieceIndex piece) {
  record_use();
  if (const auto found = unwritten_.find(piece); found != unwritten_.end()) {
    co_return found->second;
  }
  const std::string name = get_piece_name(directory_, piece);
  if (auto cached = cache_.find(name)) {
    co_return cached;
  }
  try {
    if (const auto file = co_await read_with_timeout(reads_, get_path(piece), name)) {
      cache_.insert(name, file->bytes, file->bytes.size());
      co_return file->bytes;
    }
  } catch (const std::system_error& error) {
    if (!reads_.is_hung(name) && error.code() != std::errc::permission_denied) {
      throw;
    }
    // The file may be intact, so it stays until the piece has been fetched again.
    log_warning("source_piece_lost", {{"film", directory_.filename()}, {"piece", piece}, {"message", error.what()}});
    if (pieces_.contains(piece)) {
      forget_pieces({piece});
      loop_.spawn(hold_during(recover_piece(piece)));
    }
    co_return std::nullopt;
  }
  if (pieces_.contains(piece) && !unwritten_.contains(piece)) {
    if (!removing_.contains(piece)) {
      log_warning("source_piece_lost", {{"film", directory_.filename()}, {"piece", piece}});
    }
    co_await remove_pieces(std::vector{piece});
  }
  co_return std::nullopt;
}

Task<> FilmPieces::recover_piece(PieceIndex piece) {
  ExponentialBackoff backoff(1s, 5s);
  for (co_await backoff.wait(loop_); !pieces_.contains(piece); co_await backoff.wait(loop_)) {
    try {
      if (co_await read_with_timeout(reads_, get_path(piece), get_piece_name(directory_, piece))) {
        pieces_.insert(piece);
        update_used_bytes();
        listeners_.notify({});
      }
      co_return;
    } catch (const std::system_error&) {
      continue;
    }
  }
}

bool FilmPieces::is_backlogged() const { return unwritten_.size() > 1 && get_unwritten_size() > backlog_size; }

Subscription FilmPieces::subscribe(std::function<void(const PieceSet&)> callback) {
  return listeners_.subscribe(std::move(callback));
}

Subscription FilmPieces::protect_pieces(std::function<void(ProtectedPieces&)> callback) {
  return protectors_.subscribe(std::move(callback));
}

ProtectedPieces FilmPieces::list_protected_pieces() const {
  ProtectedPieces pieces;
  protectors_.notify(pieces);
  return pieces;
}

void FilmPieces::update_used_bytes() {
  std::int64_t size = -get_unwritten_size();
  for (const PieceRange pieces : pieces_) {
    size += pieces.size() * file_size_;
  }
  total_used_bytes_ += size - std::exchange(used_bytes_, size);
}

std::vector<PieceIndex> FilmPieces::list_removable_pieces(const std::function<bool(PieceIndex)>& is_selected) const {
  std::vector<PieceIndex> selected;
  for (const PieceRange pieces : pieces_) {
    for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
      if (!unwritten_.contains(piece) && !removing_.contains(piece) && is_selected(piece)) {
        selected.push_back(piece);
      }
    }
  }
  return selected;
}

Task<std::int64_t> FilmPieces::evict(Content content, std::int64_t size) {
  if (pieces_.empty()) {
    co_return 0;
  }
  const PieceUse use = get_use_();
  const bool takes_pieces_ahead = content == Content::pieces_ahead;
  const ProtectedPieces protection = list_protected_pieces();
  std::vector<PieceIndex> victims = list_removable_pieces([&](PieceIndex piece) {
    const bool is_ahead = use.is_awaited_by_library || (use.is_watched && protection.ahead.contains(piece));
    return !protection.needed.contains(piece) && is_ahead == takes_pieces_ahead;
  });
  if (victims.empty()) {
    co_return 0;
  }
  // Films play forwards, so the lowest pieces behind a viewer, and the highest ones ahead, are needed last.
  if (takes_pieces_ahead) {
    std::ranges::reverse(victims);
  }
  victims.resize(std::min(std::ssize(victims), (size + file_size_ - 1) / file_size_));
  if (!protection.ahead.empty()) {
    eviction_end_ = loop_.now() + eviction_memory;
  }
  log_debug("source_pieces_evicted", {{"film", directory_.filename()}, {"piece_count", victims.size()}});
  co_await remove_pieces(victims);
  co_return std::ssize(victims) * file_size_;
}

void FilmPieces::discard_pieces(const PieceSet& pieces) {
  const auto discarded = list_removable_pieces([&pieces](PieceIndex piece) { return pieces.contains(piece); });
  if (!discarded.empty()) {
    loop_.spawn(hold_during(remove_pieces(discarded)));
  }
}

Task<> FilmPieces::remove_pieces(std::vector<PieceIndex> pieces) {
  std::ranges::for_each(pieces, [this](PieceIndex piece) { removing_.insert(piece); });
  const ScopeExit on_exit([&] { std::ranges::for_each(pieces, [this](PieceIndex piece) { removing_.erase(piece); }); });
  const Subscription lock = co_await removal_mutex_.acquire();
  try {
    // Each batch is short, so that only a disk that hangs exceeds the timeout.
    for (auto next = pieces.begin(); next != pieces.end();) {
      const auto first = std::exchange(next, std::ranges::next(next, removal_batch_size, pieces.end()));
      co_await writes_.run_write(std::bind_front(&remove_piece_files, directory_, std::vector(first, next)));
    }
  } catch (const std::system_error& error) {
    report_failure("source_piece_not_removed", error, {{"film", directory_.filename()}});
  }
  forget_pieces(pieces);
}

void FilmPieces::forget_pieces(const std::vector<PieceIndex>& pieces) {
  PieceSet lost_pieces;
  for (const PieceIndex piece : pieces) {
    if (pieces_.contains(piece) && !unwritten_.contains(piece)) {
      pieces_.erase(piece);
      cache_.erase(get_piece_name(directory_, piece));
      lost_pieces.insert(piece);
    }
  }
  update_used_bytes();
  listeners_.notify(lost_pieces);
}

Task<> FilmPieces::remove_all() {
  removal_callbacks_.notify();
  return hold_during(delete_files());
}

Task<> FilmPieces::delete_files() {
  co_await load();
  unwritten_.clear();
  const std::string prefix = directory_.filename().native() + "/";
  cache_.erase_if([&prefix](const std::string& name) { return name.starts_with(prefix); });
  listeners_.notify(std::exchange(pieces_, {}));
  update_used_bytes();
  if (writer_) {
    co_await writer_->get();
  }
  ExponentialBackoff backoff(1s, 1min);
  do {
    try {
      const Subscription lock = co_await removal_mutex_.acquire();
      co_await writes_.run_write([directory = directory_] { fs::remove_all(directory); });
      co_return;
    } catch (const std::system_error& error) {
      report_failure("source_piece_not_removed", error, {{"film", directory_.filename()}});
    }
    co_await backoff.wait(loop_);
    // New pieces show that the film is in use again.
  } while (pieces_.empty());
}

fs::path FilmPieces::get_path(PieceIndex piece) const {
  return directory_.parent_path() / get_piece_name(directory_, piece);
}

PieceStore::PieceStore(EventLoop& loop, DiskQuota& quota, fs::path directory)
    : loop_(loop),
      quota_(quota),
      directory_(std::move(directory)),
      cache_(cache_size),
      registration_(quota.add_consumer({Content::source_pieces, Content::pieces_ahead}, *this)) {
  loop_.spawn(load_films());
}

Task<> PieceStore::load_films() {
  for (const std::string& name : co_await run_blocking(loop_, [this] { return list_file_names(directory_); })) {
    const std::shared_ptr<FilmPieces> pieces = open_film(FilmId(name));
    co_await pieces->load();
  }
}

std::shared_ptr<FilmPieces> PieceStore::open_film(const FilmId& film) {
  if (films_.size() > purge_size_) {
    std::erase_if(
        films_, [](const auto& entry) { return entry.second.use_count() == 1 && entry.second->get_pieces().empty(); });
    purge_size_ = 2 * films_.size();
  }
  const fs::path directory = directory_ / check_file_name(film.value);
  std::shared_ptr<FilmPieces>& pieces = films_[film];
  if (!pieces) {
    pieces = std::make_shared<FilmPieces>(loop_, quota_, cache_, reads_, writes_, used_bytes_, directory,
                                          [this, film] { return query_use_ ? query_use_(film) : PieceUse(); });
  }
  return pieces;
}

Task<std::int64_t> PieceStore::evict(Content content, std::int64_t size) {
  std::vector<std::shared_ptr<FilmPieces>> candidates;
  candidates.reserve(films_.size());
  for (auto& [film, pieces] : films_) {
    candidates.push_back(pieces);
  }
  std::ranges::sort(candidates, {}, &FilmPieces::get_last_use);
  std::int64_t freed_size = 0;
  for (auto film = candidates.begin(); film != candidates.end() && freed_size < size; ++film) {
    freed_size += co_await (*film)->evict(content, size - freed_size);
  }
  co_return freed_size;
}

}  // namespace playhead
