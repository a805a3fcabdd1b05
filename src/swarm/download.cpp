#include "swarm/download.hpp"

#include <libtorrent/torrent_status.hpp>
#include <libtorrent/write_resume_data.hpp>

#include "core/metrics.hpp"
#include "swarm/metainfo.hpp"

namespace playhead {
namespace {

constexpr Duration status_interval = 500ms;
constexpr Duration unavailability_timeout = 6s;

}  // namespace

Download::Download(Session& session, DownloadSetup setup)
    : session_(session), setup_(std::move(setup)), status_timer_(session.get_context(), [this] { publish_status(); }) {}

void Download::start() {
  lt::add_torrent_params params = setup_.params;
  params.flags = lt::torrent_flags::apply_ip_filter | lt::torrent_flags::duplicate_is_error | lt::torrent_flags::paused;
  params.file_priorities.clear();
  configure_torrent(params);
  lt::error_code error;
  torrent_ = session_.get_handle().add_torrent(std::move(params), error);
  if (error) {
    setup_.listener.post(&DownloadListener::on_failure,
                         Error(ErrorCode::invalid_torrent, "the torrent cannot be started: " + error.message()));
    return;
  }
  torrent_.add_extension([this](const lt::torrent_handle&, lt::client_data_t) { return shared_from_this(); });
  torrent_.resume();
  status_timer_.schedule(status_interval);
}

void Download::stop() {
  if (torrent_.is_valid()) {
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
  layout_ = make_layout(*setup_.params.ti, select_file(*setup_.params.ti, setup_.torrent.file_index));
  setup_.listener.post(&DownloadListener::on_metadata, *layout_, metainfo);
}

void Download::set_demands(std::vector<ByteDemand> demands) {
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

std::vector<ByteDemand> Download::list_demands() const {
  std::vector<ByteDemand> demands = demands_;
  for (const auto& [id, read] : reads_) {
    demands.push_back(read.demand);
  }
  std::erase_if(demands, [this](const ByteDemand& demand) {
    return setup_.stored_pieces.contains(layout_->find_pieces(demand.range));
  });
  std::ranges::stable_sort(demands, {},
                           [](const ByteDemand& demand) { return std::pair(demand.urgency, demand.deadline); });
  return demands;
}

void Download::store_piece(PieceIndex piece, Bytes bytes) {
  setup_.stored_pieces.insert(piece);
  setup_.listener.post(&DownloadListener::on_piece_verified, piece, std::move(bytes));
}

void Download::complete_reads() {
  std::erase_if(reads_, [this](const auto& entry) {
    const bool is_stored = setup_.stored_pieces.contains(layout_->find_piece(entry.second.demand.range.begin));
    if (is_stored) {
      setup_.listener.post(&DownloadListener::on_read_completed, entry.first, SourceChunk{});
    }
    return is_stored;
  });
}

void Download::count_received_bytes(std::int64_t size) { unreported_size_ += size; }

void Download::publish_status() {
  const TimePoint now = TimePoint::clock::now();
  const std::vector<ByteDemand> demands = list_demands();
  const bool needs_bytes = !layout_ || (!demands.empty() && demands.front().urgency != Urgency::speculative);
  const auto received_size = static_cast<double>(std::exchange(unreported_size_, 0));
  if (received_size > 0 || !needs_bytes) {
    progress_time_ = now;
  }
  get_counter("playhead_swarm_downloaded_bytes_total", "Payload received from peers.").Increment(received_size);
  status_.peer_count = torrent_.status({}).num_peers;
  status_.download_bytes_per_second =
      std::lerp(status_.download_bytes_per_second, received_size / to_seconds(status_interval), 0.3);
  status_.is_unavailable = now - progress_time_ > unavailability_timeout;
  setup_.listener.post(&DownloadListener::on_status, status_);
  status_timer_.schedule(status_interval);
}

}  // namespace playhead
