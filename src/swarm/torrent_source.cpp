#include "swarm/torrent_source.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// A read of stored pieces ends at the first piece boundary after this many bytes.
constexpr std::int64_t maximum_read_size = 4 << 20;

void add_to_gauges(const SwarmStatus& status, double factor) {
  get_gauge("playhead_swarm_unavailable_films", "Films whose swarm supplies none of the demanded bytes.")
      .Increment(status.is_unavailable ? factor : 0);
  get_gauge("playhead_swarm_choked_films", "Films whose peers have the demanded bytes but give no upload slot.")
      .Increment(status.state == SwarmState::choked ? factor : 0);
}

/// Returns the event that is logged when the swarm gets `status`.
std::string_view get_log_event(const SwarmStatus& status) {
  if (status.state == SwarmState::choked) {
    return "swarm_choked";
  }
  return status.is_unavailable ? "swarm_unavailable" : "swarm_recovered";
}

void log_state_change(const FilmId& film, const SwarmStatus& previous, const SwarmStatus& status) {
  if (const std::string_view event = get_log_event(status); event != get_log_event(previous)) {
    const auto log = status.is_unavailable ? &log_warning : &log_info;
    log(event, {{"film", film}, {"state", status.state}, {"peer_count", status.peer_count}, {"detail", status.detail}});
  }
}

}  // namespace

TorrentSource::TorrentSource(EventLoop& loop, FilmId film, bool is_film_file, std::shared_ptr<FilmPieces> pieces)
    : loop_(loop),
      film_(std::move(film)),
      is_film_file_(is_film_file),
      pieces_(std::move(pieces)),
      metadata_(loop),
      removal_subscription_(pieces_->subscribe_removal(
          [this] { on_failure(Error(ErrorCode::not_found, fmt::format("film {} was removed", film_))); })) {}

TorrentSource::~TorrentSource() { add_to_gauges(status_, is_film_file_ ? -1 : 0); }

void TorrentSource::attach_download(ThreadBound<Download> download, OpenFileId file, Subscription membership) {
  file_ = file;
  download_ = std::move(download);
  membership_ = std::move(membership);
  store_subscription_ = pieces_->subscribe([this](const PieceSet& lost_pieces) {
    download_->post(&Download::forget_pieces, file_, lost_pieces);
    for (const PendingRead& read : std::views::values(reads_)) {
      if (pieces_->get_pieces().contains(layout_->find_piece(read.range.begin))) {
        // After an empty chunk, read() continues from the store.
        read.result.set_value();
      }
    }
    forward_demands();
    notify_status();
  });
}

Task<SourceMetadata> TorrentSource::wait_for_metadata(std::stop_token stop) {
  return metadata_.get(no_deadline, std::move(stop));
}

void TorrentSource::set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) {
  playback_bytes_per_second_ = playback_bytes_per_second;
  demand_sets_.front() = std::move(demands);
  auto viewer_demands = std::views::filter(
      demand_sets_.front(), [](const ByteDemand& demand) { return demand.urgency != Urgency::speculative; });
  if (!viewer_demands.empty()) {
    viewer_offset_ = std::ranges::min(viewer_demands, {}, &ByteDemand::range).range.begin;
  }
  forward_demands();
}

std::vector<ByteDemand> TorrentSource::list_demands(Urgency lowest_urgency) const {
  std::vector<ByteDemand> result;
  for (const std::vector<ByteDemand>& demands : demand_sets_) {
    for (const auto& [range, urgency, deadline] : demands) {
      if (urgency <= lowest_urgency) {
        result.push_back({layout_->to_torrent_range(range), urgency, deadline});
      }
    }
  }
  return result;
}

void TorrentSource::add_protected_pieces(ProtectedPieces& protection) const {
  protection.ahead.insert(layout_->find_pieces(layout_->to_torrent_range({viewer_offset_, layout_->file.size()})));
  PieceSet& pieces = protection.needed;
  for (const ByteDemand& demand : list_demands(Urgency::playback)) {
    pieces.insert(layout_->find_pieces(demand.range));
  }
  for (const auto& [id, read] : reads_) {
    pieces.insert(layout_->find_pieces(read.range));
  }
  for (const PieceSet& interval_reads : recent_reads_) {
    std::ranges::for_each(interval_reads, [&pieces](PieceRange range) { pieces.insert(range); });
  }
}

void TorrentSource::set_library_bytes(const ByteSet& bytes, const std::function<Task<Bytes>(ByteRange)>& read_range) {
  library_bytes_ = bytes;
  read_library_range_ = read_range;
  update_library_pieces();
}

void TorrentSource::update_library_pieces() {
  if (!layout_ || failure_ || !library_bytes_) {
    return;
  }
  PieceSet pieces;
  for (const ByteRange file_range : *library_bytes_) {
    const ByteRange range = layout_->to_torrent_range(file_range);
    const PieceRange overlapping = layout_->find_pieces(range);
    if (!overlapping.empty()) {
      pieces.insert({overlapping.begin + (layout_->get_range(overlapping.begin).begin < range.begin ? 1 : 0),
                     overlapping.end - (layout_->get_range(overlapping.end - 1).end > range.end ? 1 : 0)});
    }
  }
  if (std::exchange(library_pieces_, pieces) != pieces || is_library_pending_) {
    is_library_pending_ = false;
    download_->post(&Download::set_library_pieces, file_, pieces);
    pieces_->discard_pieces(pieces);
  }
}

void TorrentSource::forward_demands() {
  if (layout_ && !failure_) {
    const Urgency lowest_urgency = pieces_->is_under_eviction() ? Urgency::playback : Urgency::speculative;
    download_->post(&Download::set_demands, file_,
                    list_demands(pieces_->is_backlogged() ? Urgency::waiting : lowest_urgency),
                    playback_bytes_per_second_);
  }
}

Task<SourceChunk> TorrentSource::read(ByteDemand demand, bool allow_unverified, std::stop_token stop) {
  const auto self = shared_from_this();
  co_await wait_for_metadata(stop);
  if (demand.range.begin < 0) {
    throw Error(ErrorCode::bad_request, fmt::format("the source offset {} is negative", demand.range.begin));
  }
  demand.range = layout_->to_torrent_range(demand.range);
  recent_reads_.front().insert(layout_->find_pieces(demand.range));
  SourceChunk chunk;
  while (chunk.bytes.empty() && !demand.range.empty()) {
    if (failure_) {
      throw Error(*failure_);
    }
    if (pieces_->get_pieces().contains(layout_->find_piece(demand.range.begin))) {
      chunk = co_await read_from_store(demand.range);
    } else {
      chunk = co_await read_from_download(demand, allow_unverified, stop);
    }
  }
  co_return chunk;
}

Task<SourceChunk> TorrentSource::read_from_store(ByteRange range) {
  std::string content;
  const PieceRange pieces = layout_->find_pieces(range.intersect({range.begin, range.begin + maximum_read_size}));
  for (PieceIndex piece = pieces.begin; piece < pieces.end && pieces_->get_pieces().contains(piece); ++piece) {
    const std::optional<Bytes> bytes = co_await pieces_->read_piece(piece);
    if (!bytes) {
      break;
    }
    const ByteRange piece_range = layout_->get_range(piece);
    const ByteRange part = range.intersect(piece_range);
    const Bytes slice = bytes->slice(part.begin - piece_range.begin, part.size());
    if (pieces.size() == 1) {
      co_return SourceChunk{slice};
    }
    content += slice.view();
  }
  co_return SourceChunk{Bytes(std::move(content))};
}

Task<SourceChunk> TorrentSource::read_from_library(ByteRange range) {
  std::string content;
  for (ByteRange rest = layout_->to_file_range(range); !rest.empty();) {
    const Bytes bytes = co_await read_library_range_(rest);
    if (bytes.empty()) {
      co_return SourceChunk();
    }
    content += bytes.view();
    rest.begin += std::ssize(bytes);
  }
  co_return SourceChunk{Bytes(std::move(content))};
}

Task<SourceChunk> TorrentSource::read_from_download(ByteDemand demand, bool allow_unverified, std::stop_token stop) {
  const ReadId id = ++last_read_id_;
  const Future<SourceChunk> result(loop_);
  reads_.emplace(id, PendingRead{demand.range, result});
  const ScopeExit on_exit([this, id] {
    if (reads_.erase(id) > 0) {
      download_->post(&Download::cancel_read, file_, id);
    }
  });
  download_->post(&Download::add_read, file_, id, OpenFile::Read{demand, allow_unverified});
  co_return co_await result.get(no_deadline, std::move(stop));
}

Task<bool> TorrentSource::verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                                 std::stop_token stop) {
  const auto self = shared_from_this();
  ByteSet ranges;
  for (const ReadChecksum& read : read_checksums) {
    ranges.insert(read.range);
  }
  const auto demands = demand_sets_.emplace(demand_sets_.end());
  for (const ByteRange range : ranges) {
    demands->push_back({range, urgency, deadline});
  }
  forward_demands();
  const ScopeExit on_exit([this, demands] {
    demand_sets_.erase(demands);
    forward_demands();
  });

  for (const ByteRange range : ranges) {
    std::string content;
    while (std::ssize(content) < range.size()) {
      const ByteDemand remainder{{range.begin + std::ssize(content), range.end}, urgency, deadline};
      const SourceChunk chunk = co_await read(remainder, false, stop);
      if (chunk.bytes.empty()) {
        co_return false;
      }
      content += chunk.bytes.view();
    }
    for (const auto& [part, checksum] : read_checksums) {
      if (range.contains(part.begin) &&
          compute_checksum(std::string_view(content).substr(part.begin - range.begin, part.size())) != checksum) {
        co_return false;
      }
    }
  }
  co_return true;
}

SwarmStatus TorrentSource::get_status() const {
  SwarmStatus status = status_;
  if (layout_) {
    status.unit_size = layout_->has_hash_trees ? block_size : layout_->piece_size;
    if (status.get_supply_fraction) {
      status.get_supply_fraction = [get_fraction = status.get_supply_fraction, layout = *layout_](ByteRange range) {
        return get_fraction(layout.to_torrent_range(range));
      };
    }
    status.unit_offset = layout_->file.begin % status.unit_size;
    for (const PieceRange pieces : pieces_->get_pieces()) {
      status.verified.insert(layout_->to_file_range(layout_->get_range(pieces)));
    }
  }
  return status;
}

void TorrentSource::on_metadata(TorrentLayout layout, Bytes metainfo) {
  layout_ = layout;
  protection_ = pieces_->protect_pieces(std::bind_front(&TorrentSource::add_protected_pieces, this));
  update_library_pieces();
  metadata_.set_value({layout.file.size(), std::move(metainfo)});
  forward_demands();
  notify_status();
}

void TorrentSource::on_failure(const Error& error) {
  failure_ = error;
  membership_ = {};
  protection_ = {};
  metadata_.set_error(error);
  for (const auto& [id, read] : reads_) {
    read.result.set_error(error);
  }
}

void TorrentSource::on_piece_verified(PieceIndex piece, Bytes bytes) {
  // Another file of the film may have added a piece that both overlap.
  if (!failure_ && !pieces_->get_pieces().contains(piece)) {
    pieces_->add_piece(piece, std::move(bytes));
  }
  if (pieces_->is_backlogged()) {
    forward_demands();
  }
  notify_status();
}

void TorrentSource::on_read_completed(ReadId id, SourceChunk chunk) {
  if (const auto read = reads_.extract(id)) {
    read.mapped().result.set_value(std::move(chunk));
  }
}

void TorrentSource::on_status(SwarmStatus status) {
  if (is_film_file_) {
    log_state_change(film_, status_, status);
    add_to_gauges(status_, -1);
    add_to_gauges(status, 1);
  }
  status_ = std::move(status);
  recent_reads_.back() = std::exchange(recent_reads_.front(), {});
  notify_status();
}

void TorrentSource::on_upload_requested(ByteRange range) { loop_.spawn(upload_block(shared_from_this(), range)); }

Task<> TorrentSource::upload_block(std::shared_ptr<TorrentSource> self, ByteRange range) {
  SourceChunk chunk;
  // The uploader waits for a reply, also if the read throws.
  const ScopeExit reply([&] { self->download_->post(&Download::upload_block, self->file_, chunk.bytes); });
  const bool is_in_library = self->library_pieces_.contains(self->layout_->find_piece(range.begin));
  chunk = co_await (is_in_library ? self->read_from_library(range) : self->read_from_store(range));
}

}  // namespace playhead
