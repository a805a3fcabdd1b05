#include "swarm/download.hpp"

#include <libtorrent/peer_info.hpp>
#include <libtorrent/torrent_status.hpp>
#include <libtorrent/write_resume_data.hpp>

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "swarm/libtorrent/metainfo.hpp"

namespace playhead {
namespace {

constexpr int maximum_peer_count = 500;
constexpr Duration status_interval = 500ms;
constexpr Duration unavailability_timeout = 6s;

}  // namespace

Download::Download(Session& session, DownloadSetup setup)
    : session_(session),
      setup_(std::move(setup)),
      uploader_(session, setup_.stored_pieces,
                [this](ByteRange range) { setup_.listener.post(&DownloadListener::on_upload_requested, range); }),
      status_timer_(session.get_context(), [this] { publish_status(); }) {}

void Download::start() {
  lt::add_torrent_params params = setup_.params;
  params.flags = lt::torrent_flags::apply_ip_filter | lt::torrent_flags::duplicate_is_error | lt::torrent_flags::paused;
  params.file_priorities.clear();
  params.peers.clear();
  params.max_connections = maximum_peer_count;
  params.save_path = "/";
  // libtorrent's picker would fetch the whole torrent from a web seed.
  params.url_seeds.clear();
  params.http_seeds.clear();
  lt::error_code error;
  torrent_ = session_.get_handle().add_torrent(std::move(params), error);
  if (error) {
    setup_.listener.post(&DownloadListener::on_failure,
                         Error(ErrorCode::invalid_torrent, "the torrent cannot be started: " + error.message()));
    return;
  }
  add_plugin(*this);
  add_plugin(uploader_);
  add_plugin(peer_finder_.emplace(torrent_));
  auto peers = session_.get_remembered_peers().find(torrent_.info_hashes()).value_or(Session::Endpoints());
  peers.insert(setup_.params.peers.begin(), setup_.params.peers.end());
  for (const lt::tcp::endpoint& peer : peers) {
    torrent_.connect_peer(peer, lt::peer_info::resume_data, {});
  }
  torrent_.resume();
  status_timer_.schedule(status_interval);
}

/// `plugin` is this object or a member.
void Download::add_plugin(lt::torrent_plugin& plugin) {
  torrent_.add_extension([owned_plugin = std::shared_ptr<lt::torrent_plugin>(shared_from_this(), &plugin)](
                             const lt::torrent_handle&, lt::client_data_t) { return owned_plugin; });
}

void Download::stop() {
  if (torrent_.is_valid()) {
    const Session::Endpoints& peers = peer_finder_->get_reachable_peers();
    session_.get_remembered_peers().insert(torrent_.info_hashes(), peers, peers.size() + 1);
    session_.get_handle().remove_torrent(torrent_);
  }
}

void Download::on_files_checked() {
  try {
    if (!layout_) {
      publish_metadata();
    }
    adopt_connections();
    on_demands_changed();
  } catch (const std::exception& exception) {
    setup_.listener.post(&DownloadListener::on_failure, Error::from_exception(exception));
  }
}

std::shared_ptr<lt::peer_plugin> Download::new_connection(const lt::peer_connection_handle& connection) {
  return new_connections_.emplace_back(
      std::make_shared<PluginConnection>(connection, layout_, [this] { adopt_connections(); }));
}

void Download::adopt_connections() {
  std::erase_if(connections_, [](const auto& entry) { return entry.second->is_closed(); });
  std::erase_if(new_connections_, std::mem_fn(&PeerConnection::is_closed));
  for (const auto& connection : std::vector(new_connections_)) {
    if (layout_ && connection->has_handshake()) {
      on_peer_connected(connection);
      connections_[connection->get_info().id] = connection;
      std::erase(new_connections_, connection);
    }
  }
}

void Download::publish_metadata() {
  Bytes metainfo = setup_.torrent.metainfo;
  if (metainfo.empty()) {
    setup_.params.ti = std::make_shared<lt::torrent_info>(*torrent_.torrent_file());
    const auto file = lt::write_torrent_file_buf(setup_.params, lt::write_flags::allow_missing_piece_layer);
    metainfo = Bytes({file.begin(), file.end()});
  }
  const lt::torrent_info& info = *setup_.params.ti;
  const TorrentLayout file_layout = make_layout(info, select_file(info, setup_.torrent.file_index));
  layout_ = make_torrent_layout(info);
  uploader_.set_layout(*layout_);
  assembler_.emplace(*layout_, TorrentHashes(setup_.params), static_cast<PieceAssembler::Listener&>(*this));
  setup_.listener.post(&DownloadListener::on_metadata, file_layout, metainfo);
}

void Download::set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) {
  playback_bytes_per_second_ = playback_bytes_per_second;
  demands_ = std::move(demands);
  on_demands_changed();
}

void Download::add_read(ReadId id, ByteDemand demand, bool allow_unverified) {
  reads_[id] = {demand, allow_unverified};
  complete_reads();
  on_demands_changed();
}

void Download::cancel_read(ReadId id) {
  reads_.erase(id);
  on_demands_changed();
}

void Download::forget_pieces(const PieceSet& pieces) {
  for (const PieceRange range : pieces) {
    setup_.stored_pieces.erase(range);
  }
}

bool Download::needs_bytes() const {
  return std::ranges::any_of(list_demands(), [this](const ByteDemand& demand) {
    const auto is_verified = [&](PieceRange pieces) {
      return assembler_->get_verified().contains(demand.range.intersect(layout_->get_range(pieces)));
    };
    return demand.urgency != Urgency::speculative &&
           !std::ranges::all_of(setup_.stored_pieces.find_gaps(layout_->find_pieces(demand.range)), is_verified);
  });
}

std::vector<ByteDemand> Download::list_demands() const {
  std::vector<ByteDemand> demands = demands_;
  for (const auto& [id, read] : reads_) {
    demands.push_back(read.demand);
  }
  std::ranges::sort(demands, {},
                    [](const ByteDemand& demand) { return std::tie(demand.urgency, demand.deadline, demand.range); });
  return demands;
}

void Download::add_fragment(PeerId peer, std::int64_t offset, std::string_view content) {
  unreported_size_ += std::ssize(content);
  if (const auto connection = connections_.find(peer); connection != connections_.end()) {
    uploader_.credit_peer(connection->second->get_endpoint(), std::ssize(content));
  }
  if (!setup_.stored_pieces.contains(layout_->find_piece(offset))) {
    assembler_->add_fragment(peer, offset, content, TimePoint::clock::now());
  }
}

bool Download::add_leaves(std::int64_t group_offset, std::string_view hashes) {
  return assembler_->add_leaves(group_offset, hashes, TimePoint::clock::now());
}

void Download::on_peer_banned(PeerId peer) {
  get_counter("playhead_swarm_banned_peers_total", "Peers that were proven to send corrupt bytes.").Increment();
  if (const auto connection = connections_.find(peer); connection != connections_.end()) {
    const lt::tcp::endpoint& endpoint = connection->second->get_endpoint();
    log_warning("peer_banned", {{"address", endpoint.address().to_string()}, {"port", endpoint.port()}});
    connection->second->ban();
  }
}

void Download::on_piece_assembled(PieceIndex piece, Bytes bytes) {
  setup_.stored_pieces.insert(piece);
  setup_.listener.post(&DownloadListener::on_piece_verified, piece, std::move(bytes));
  uploader_.announce_piece(piece);
  complete_reads();
}

void Download::complete_reads() {
  std::erase_if(reads_, [this](const auto& entry) {
    const auto& [demand, allow_unverified] = entry.second;
    const Bytes bytes(assembler_->read_prefix(demand.range, allow_unverified));
    const ByteRange range{demand.range.begin, demand.range.begin + std::ssize(bytes)};
    const SourceChunk chunk{bytes, assembler_->get_verified().contains(range)};
    if (chunk.bytes.empty() && !setup_.stored_pieces.contains(layout_->find_piece(demand.range.begin))) {
      return false;
    }
    setup_.listener.post(&DownloadListener::on_read_completed, entry.first, chunk);
    return true;
  });
}

void Download::publish_status() {
  const TimePoint now = TimePoint::clock::now();
  const auto received_size = static_cast<double>(std::exchange(unreported_size_, 0));
  if (received_size > 0 || (layout_ && !needs_bytes())) {
    progress_time_ = now;
  }
  get_counter("playhead_swarm_downloaded_bytes_total", "Payload received from peers.").Increment(received_size);
  status_.peer_count = torrent_.status({}).num_peers;
  status_.download_bytes_per_second =
      std::lerp(status_.download_bytes_per_second, received_size / to_seconds(status_interval), 0.3);
  status_.is_unavailable = now - progress_time_ > unavailability_timeout;
  const SwarmState starved_state = status_.peer_count == 0 ? SwarmState::no_peers : SwarmState::dead;
  status_.state = status_.is_unavailable ? starved_state : SwarmState::healthy;
  status_.capacity_bytes_per_second = estimate_capacity();
  peer_finder_->announce_if_needed(status_.is_unavailable, now);
  setup_.listener.post(&DownloadListener::on_status, status_);
  status_timer_.schedule(status_interval);
}

}  // namespace playhead
