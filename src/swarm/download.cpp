#include "swarm/download.hpp"

#include <ranges>

#include "core/metrics.hpp"
#include "swarm/libtorrent/metainfo.hpp"
#include "swarm/libtorrent/torrent_parameters.hpp"
#include "swarm/swarm_membership.hpp"

namespace playhead {
namespace {

constexpr Duration update_interval = 500ms;
/// Announces wait at most this long for a new file's library pieces, which `left` must not count.
constexpr Duration library_timeout = 4s;
/// The weight of the latest interval in the reported download rate.
constexpr double rate_smoothing = 0.3;
/// A peer that has at most this many pieces that the host lacks may be a super-seeder. libtorrent offers two at a time.
constexpr std::size_t maximum_offer_count = 32;
const std::string missing_layers_detail =
    "this v2 torrent has no piece layers, so it needs a peer that sends hashes, or its .torrent file";

/// Returns the bytes of `range` that are no padding.
std::int64_t count_content_bytes(const TorrentLayout& layout, ByteRange range) {
  std::int64_t size = 0;
  for (const ByteRange content : layout.padding->find_gaps(range)) {
    size += content.size();
  }
  return size;
}

std::int64_t count_received_bytes(const PieceAssembler& assembler, ByteRange range) {
  std::int64_t size = 0;
  for (const ByteRange received : assembler.get_received()) {
    size += received.intersect(range).size();
  }
  return size;
}

/// Returns the first `limit` of `pieces` that no peer has.
std::vector<PieceIndex> list_unannounced_pieces(const std::vector<PieceRange>& pieces, const auto& connections,
                                                std::size_t limit = std::numeric_limits<std::size_t>::max()) {
  std::vector<PieceIndex> unannounced;
  for (const PieceRange range : pieces) {
    for (PieceIndex piece = range.begin; piece < range.end && unannounced.size() < limit; ++piece) {
      const auto has_piece = [piece](const auto& connection) { return connection->has_any_piece({piece, piece + 1}); };
      if (std::ranges::none_of(connections, has_piece)) {
        unannounced.push_back(piece);
      }
    }
  }
  return unannounced;
}

}  // namespace

Download::Download(Session& session, DownloadSetup setup) : session_(session), hashes_(std::move(setup.hashes)) {}

Download::~Download() = default;

void Download::start() {
  self_ = shared_from_this();
  membership_ = std::make_unique<SwarmMembership>(
      session_, hashes_, stored_pieces_,
      SwarmMembership::Callbacks{.on_info_section = std::bind_front(&Download::receive_info_section, this),
                                 .on_connection = std::bind_front(&Download::on_peer_connected, this),
                                 .read_block = std::bind_front(&Download::read_block_for_upload, this)});
  progress_count_ = membership_->get_progress_count();
  tasks_ = std::make_unique<TaskGroup>(session_.get_loop());
  tasks_->run_periodically("swarm.update_torrent", update_interval, [this] { run_periodic_update(); });
}

void Download::stop() {
  tasks_.reset();
  membership_.reset();
  self_.reset();
}

void Download::add_peer_sources(const TorrentParameters& params) {
  if (params.ti && !torrent_) {
    set_metadata(params);
  } else if (params.ti && assembler_->get_hashes().lacks_piece_layers()) {
    assembler_->add_piece_layers(TorrentHashes(params), TimePoint::clock::now());
  }
  membership_->add_peer_sources(params);
}

void Download::add_file(OpenFileId file, FileSetup setup) {
  const TorrentParameters params = setup.params;
  File& added =
      files_.emplace(file, File{OpenFile(std::move(setup)), SwarmHealth(session_.get_loop().now())}).first->second;
  if (torrent_) {
    added.set_metadata(torrent_);
    update_stored_pieces();
  }
  // Without metadata the library's pieces cannot be identified.
  if (params.ti && added.is_library_pending()) {
    membership_->defer_announces(session_.get_loop().now() + library_timeout);
  }
  add_peer_sources(params);
}

void Download::remove_file(OpenFileId file) {
  upload_block(file, {});
  std::ranges::for_each(stored_pieces_,
                        [this](PieceRange pieces) { session_.get_closed_file_pieces(hashes_).insert(pieces); });
  files_.erase(file);
  // The last file leaves the counters as they are, for the trackers.
  if (torrent_ && !files_.empty()) {
    update_stored_pieces();
    on_demands_changed();
  }
}

void Download::receive_info_section(const std::string& info_section) {
  lt::add_torrent_params params;
  try {
    params.ti = parse_info_section(info_section);
  } catch (const Error& error) {
    for (const File& file : files_ | std::views::values) {
      file.get_listener().post(&DownloadListener::on_failure, error);
    }
    return;
  }
  set_metadata(params);
}

void Download::set_metadata(const lt::add_torrent_params& params) {
  torrent_ = params.ti;
  layout_ = make_torrent_layout(*torrent_);
  assembler_.emplace(layout_, TorrentHashes(params), static_cast<PieceAssembler::Listener&>(*this));
  for (File& file : files_ | std::views::values) {
    file.set_metadata(torrent_);
  }
  update_stored_pieces();
  membership_->set_metadata(torrent_, layout_);
  on_demands_changed();
}

void Download::change_file(OpenFileId file, const std::function<void(OpenFile&)>& change) {
  if (const auto found = files_.find(file); found != files_.end()) {
    change(found->second);
    if (torrent_) {
      on_demands_changed();
    }
  }
}

void Download::forget_pieces(OpenFileId file, const PieceSet& pieces) {
  change_file(file, [&](OpenFile& open_file) {
    open_file.forget_pieces(pieces);
    if (torrent_) {
      update_stored_pieces();
    }
  });
}

void Download::set_library_pieces(OpenFileId file, PieceSet pieces) {
  change_file(file, [&](OpenFile& open_file) {
    open_file.set_library_pieces(std::move(pieces));
    if (torrent_) {
      update_stored_pieces();
    }
    if (std::ranges::none_of(files_ | std::views::values, &File::is_library_pending)) {
      membership_->resume_announces();
    }
  });
}

void Download::set_demands(OpenFileId file, std::vector<ByteDemand> demands, double playback_bytes_per_second) {
  change_file(file, [&](OpenFile& open_file) { open_file.set_demands(std::move(demands), playback_bytes_per_second); });
}

void Download::add_read(OpenFileId file, ReadId id, OpenFile::Read read) {
  change_file(file, [&](OpenFile& open_file) {
    open_file.add_read(id, read);
    open_file.complete_reads(*assembler_);
  });
}

void Download::cancel_read(OpenFileId file, ReadId id) {
  change_file(file, [id](OpenFile& open_file) { open_file.cancel_read(id); });
}

void Download::update_stored_pieces() {
  stored_pieces_ = {};
  for (const File& file : files_ | std::views::values) {
    stored_pieces_.insert(file.get_pieces());
  }
  // Two films can have one file, and each needs its own copy of a piece.
  for (const File& file : files_ | std::views::values) {
    for (const PieceRange missing : file.list_missing_pieces()) {
      stored_pieces_.erase(missing);
      session_.get_closed_file_pieces(hashes_).erase(missing);
    }
  }
  update_missing_size();
}

void Download::update_missing_size() {
  std::int64_t missing_size = 0;
  for (const PieceRange gap : stored_pieces_.find_gaps(layout_.find_pieces(layout_.file))) {
    for (const PieceRange missing : session_.get_closed_file_pieces(hashes_).find_gaps(gap)) {
      missing_size += count_content_bytes(layout_, layout_.get_range(missing));
    }
  }
  membership_->get_counters().left = missing_size;
}

void Download::update_progress_time() {
  std::int64_t size = count_received_bytes(*assembler_, layout_.file);
  std::ranges::for_each(verified_pieces_, [&](PieceRange pieces) { size += layout_.get_range(pieces).size(); });
  if (size > std::exchange(gained_size_, size)) {
    progress_time_ = session_.get_loop().now();
  }
}

void Download::read_block_for_upload(ByteRange range) {
  for (const auto& [id, file] : files_) {
    const PieceIndex piece = layout_.find_piece(range.begin);
    if (file.get_library_pieces().contains(piece) ||
        (file.get_pieces().contains(piece) && file.get_stored_pieces().contains(piece))) {
      uploading_file_ = id;
      file.get_listener().post(&DownloadListener::on_upload_requested, range);
      return;
    }
  }
  membership_->upload_block({});
}

void Download::upload_block(OpenFileId file, const Bytes& bytes) {
  if (uploading_file_ == file) {
    uploading_file_.reset();
    membership_->upload_block(bytes);
  }
}

boost::asio::io_context& Download::get_context() { return session_.get_loop().get_io_context(); }

void Download::request_peers() { membership_->request_peers(); }

std::int64_t Download::count_peers() const { return membership_->count_connections(); }

double Download::get_playback_bytes_per_second() const {
  double rate = 0;
  for (const File& file : files_ | std::views::values) {
    rate += file.get_playback_bytes_per_second();
  }
  return rate;
}

bool Download::needs_bytes() const {
  return std::ranges::any_of(files_ | std::views::values,
                             [this](const File& file) { return !file.list_needed_pieces(*assembler_).empty(); });
}

PieceSet Download::list_demanded_pieces() const {
  PieceSet pieces;
  for (const File& file : files_ | std::views::values) {
    for (const ByteDemand& demand : file.list_demands()) {
      pieces.insert(layout_.find_pieces(demand.range));
    }
  }
  std::ranges::for_each(stored_pieces_, [&pieces](PieceRange stored) { pieces.erase(stored); });
  return pieces;
}

PieceSet Download::list_interesting_pieces() const {
  PieceSet pieces = list_demanded_pieces();
  for (const File& file : files_ | std::views::values) {
    std::ranges::for_each(stored_pieces_.find_gaps(file.get_pieces()), [&](PieceRange gap) { pieces.insert(gap); });
  }
  return pieces;
}

std::vector<PieceIndex> Download::list_super_seeded_pieces(bool includes_choking_peers) const {
  const auto& connections = membership_->get_connections();
  auto open_connections = connections | std::views::filter(std::not_fn(&PeerConnection::is_closed));
  auto unchoked = open_connections | std::views::filter(std::not_fn(&ConnectionBase::is_choking));
  const auto is_available = [&unchoked](PieceRange pieces) {
    for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
      if (std::ranges::none_of(unchoked,
                               [piece](const auto& peer) { return peer->has_any_piece({piece, piece + 1}); })) {
        return false;
      }
    }
    return true;
  };
  if (std::ranges::any_of(unchoked, &ConnectionBase::is_seed) ||
      std::ranges::all_of(list_demanded_pieces(), is_available)) {
    return {};
  }
  PieceSet known_pieces = verified_pieces_;
  std::ranges::for_each(stored_pieces_, [&](PieceRange pieces) { known_pieces.insert(pieces); });
  std::vector<PieceIndex> result;
  for (const auto& connection : open_connections) {
    const std::vector<PieceIndex> offers = connection->list_pieces_outside(known_pieces, maximum_offer_count + 1);
    if (offers.size() <= maximum_offer_count && (includes_choking_peers || !connection->is_choking())) {
      result.insert(result.end(), offers.begin(), offers.end());
    }
  }
  return result;
}

std::vector<ByteDemand> Download::list_demands() const {
  std::vector<ByteDemand> demands;
  for (const File& file : files_ | std::views::values) {
    std::ranges::copy(file.list_demands(), std::back_inserter(demands));
  }
  std::ranges::sort(demands, {},
                    [](const ByteDemand& demand) { return std::tie(demand.urgency, demand.deadline, demand.range); });
  return demands;
}

void Download::add_fragment(PeerId peer, std::int64_t offset, std::string_view content) {
  unreported_size_ += std::ssize(content);
  membership_->record_download(peer, std::ssize(content));
  if (!stored_pieces_.contains(layout_.find_piece(offset))) {
    assembler_->add_fragment(peer, offset, content, TimePoint::clock::now());
  }
}

bool Download::add_leaves(std::int64_t group_offset, std::string_view hashes) {
  return assembler_->add_leaves(group_offset, hashes, TimePoint::clock::now());
}

void Download::complete_reads() {
  for (File& file : files_ | std::views::values) {
    file.complete_reads(*assembler_);
  }
}

void Download::on_piece_assembled(PieceIndex piece, Bytes bytes) {
  bool is_stored = false;
  for (File& file : files_ | std::views::values) {
    is_stored |= file.store_piece(piece, bytes);
  }
  if (std::ranges::count(list_super_seeded_pieces(), piece) > 0) {
    membership_->acknowledge_piece(piece);
  }
  verified_pieces_.insert(piece);
  if (is_stored) {
    stored_pieces_.insert(piece);
    update_missing_size();
    membership_->announce_pieces();
  }
  complete_reads();
}

void Download::on_peer_banned(PeerId peer) { membership_->ban_peer(peer); }

bool Download::has_other_seed(PeerId peer, const PeerSet& candidates) const {
  return std::ranges::any_of(membership_->get_connections(), [&](const auto& connection) {
    const PeerId other = connection->get_info().id;
    return connection->is_seed() && !connection->is_closed() && other != peer && candidates.contains(other);
  });
}

SwarmHealth::Observation Download::observe_swarm(const OpenFile& file) const {
  const std::vector<PieceRange> needed = torrent_ ? file.list_needed_pieces(*assembler_) : std::vector<PieceRange>();
  SwarmHealth::Observation observation{.needs_bytes = !torrent_ || !needed.empty(),
                                       .has_received = membership_->get_progress_count() != progress_count_};
  const bool is_super_seeded = torrent_ && !list_super_seeded_pieces(false).empty();
  for (const auto& connection : membership_->get_connections()) {
    const bool is_holder = !torrent_ || (is_super_seeded && !connection->is_choking()) ||
                           std::ranges::any_of(needed, std::bind_front(&ConnectionBase::has_any_piece, connection));
    ++observation.peer_count;
    observation.holder_count += is_holder ? 1 : 0;
    observation.choking_holder_count += torrent_ && is_holder && connection->is_choking() ? 1 : 0;
  }
  return observation;
}

ByteSet Download::update_unannounced_pieces(File& file, bool is_incomplete) const {
  const auto previous_times = std::exchange(file.unannounced_times, {});
  const auto& connections = membership_->get_connections();
  ByteSet bytes;
  // A super-seed hides its pieces, and offers the rarest. A peer that has just begun to download has those of others.
  const auto has_single_holder = [&connections](PieceIndex piece) {
    return std::ranges::count_if(connections,
                                 [piece](const auto& peer) { return peer->has_any_piece({piece, piece + 1}); }) == 1;
  };
  if (!torrent_ || connections.empty() || std::ranges::any_of(list_super_seeded_pieces(false), has_single_holder)) {
    return bytes;
  }
  const TimePoint now = session_.get_loop().now();
  for (const PieceIndex piece : list_unannounced_pieces(file.list_needed_pieces(*assembler_), connections)) {
    const TimePoint since = file.unannounced_times[piece] =
        previous_times.contains(piece) ? previous_times.at(piece) : now;
    if (now - since > SwarmHealth::progress_timeout) {
      bytes.insert(file.get_file_range({piece, piece + 1}));
    }
  }
  if (is_incomplete) {
    for (const PieceIndex piece : list_unannounced_pieces(file.list_missing_pieces(), connections)) {
      bytes.insert(file.get_file_range({piece, piece + 1}));
    }
  }
  return bytes;
}

void Download::run_periodic_update() {
  if (torrent_ && !files_.empty()) {
    update_missing_size();
    update_progress_time();
  }
  membership_->update(
      !torrent_ || needs_bytes(), std::ranges::any_of(files_ | std::views::values, [](const File& file) {
        return file.health.get_state() != SwarmState::connecting && file.health.get_state() != SwarmState::healthy;
      }));
  const auto received_size = static_cast<double>(std::exchange(unreported_size_, 0));
  get_counter("playhead_swarm_downloaded_bytes_total", "Payload received from peers.").Increment(received_size);
  download_bytes_per_second_ =
      std::lerp(download_bytes_per_second_, received_size / to_seconds(update_interval), rate_smoothing);
  const auto& connections = membership_->get_connections();
  SwarmStatus status{.peer_count = std::ssize(connections),
                     .unchoked_peer_count = std::ranges::count(connections, false, &ConnectionBase::is_choking),
                     .download_bytes_per_second = download_bytes_per_second_,
                     .capacity_bytes_per_second = torrent_ ? estimate_capacity() : 0,
                     .torrent_progress_time = progress_time_,
                     .get_supply_fraction = torrent_ ? describe_supply() : nullptr};
  for (File& file : files_ | std::views::values) {
    file.health.record_observation(observe_swarm(file), session_.get_loop().now());
    status.state = file.health.get_state();
    status.is_unavailable = status.state == SwarmState::no_peers || status.state == SwarmState::dead;
    status.is_incomplete = file.health.is_incomplete();
    status.unannounced = update_unannounced_pieces(file, status.is_incomplete);
    status.partial_size = torrent_ ? count_received_bytes(*assembler_, layout_.get_range(file.get_pieces())) : 0;
    status.verified_blocks = torrent_ ? file.list_verified_blocks(*assembler_) : ByteSet();
    status.is_fully_available = torrent_ && list_unannounced_pieces(file.list_missing_pieces(), connections, 1).empty();
    status.detail = status.state == SwarmState::healthy ? "" : membership_->describe_problems();
    if (status.state == SwarmState::dead && torrent_ && assembler_->get_hashes().lacks_piece_layers()) {
      status.detail += (status.detail.empty() ? "" : "; ") + missing_layers_detail;
    }
    file.get_listener().post(&DownloadListener::on_status, status);
  }
  progress_count_ = membership_->get_progress_count();
  if (torrent_) {
    // Restarts the subclass's planning if a round has thrown.
    on_demands_changed();
  }
}

}  // namespace playhead
