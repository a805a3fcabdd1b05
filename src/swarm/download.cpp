#include "swarm/download.hpp"

#include <libtorrent/peer_info.hpp>
#include <libtorrent/torrent_status.hpp>
#include <libtorrent/write_resume_data.hpp>

#include "core/metrics.hpp"
#include "swarm/metainfo.hpp"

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
  configure_torrent(params);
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
    on_demands_changed();
  } catch (const std::exception& exception) {
    setup_.listener.post(&DownloadListener::on_failure, Error::from_exception(exception));
  }
}

void Download::publish_metadata() {
  Bytes metainfo = setup_.torrent.metainfo;
  if (metainfo.empty()) {
    setup_.params.ti = std::make_shared<lt::torrent_info>(*torrent_.torrent_file());
    const auto file = lt::write_torrent_file_buf(setup_.params, lt::write_flags::allow_missing_piece_layer);
    metainfo = Bytes({file.begin(), file.end()});
  }
  const lt::file_index_t file = select_file(*setup_.params.ti, setup_.torrent.file_index);
  layout_ = make_layout(*setup_.params.ti, file);
  uploader_.set_layout(*layout_);
  on_metadata(setup_.params, file);
  setup_.listener.post(&DownloadListener::on_metadata, *layout_, metainfo);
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
      return has_verified_blocks(demand.range.intersect(layout_->get_range(pieces)));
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

void Download::store_piece(PieceIndex piece, Bytes bytes) {
  setup_.stored_pieces.insert(piece);
  setup_.listener.post(&DownloadListener::on_piece_verified, piece, std::move(bytes));
  uploader_.announce_piece(piece);
  complete_reads();
}

void Download::complete_reads() {
  std::erase_if(reads_, [this](const auto& entry) {
    const auto& [demand, allow_unverified] = entry.second;
    const SourceChunk chunk = read_partial_pieces(demand.range, allow_unverified);
    if (chunk.bytes.empty() && !setup_.stored_pieces.contains(layout_->find_piece(demand.range.begin))) {
      return false;
    }
    setup_.listener.post(&DownloadListener::on_read_completed, entry.first, chunk);
    return true;
  });
}

void Download::count_received_bytes(const lt::tcp::endpoint& peer, std::int64_t size) {
  unreported_size_ += size;
  uploader_.credit_peer(peer, size);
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
  status_.capacity_bytes_per_second = estimate_capacity();
  peer_finder_->announce_if_needed(status_.is_unavailable, now);
  setup_.listener.post(&DownloadListener::on_status, status_);
  status_timer_.schedule(status_interval);
}

}  // namespace playhead
