#include "swarm/deadline_download.hpp"

#include <libtorrent/peer_connection_handle.hpp>
#include <libtorrent/torrent_info.hpp>

#include "core/hash.hpp"

namespace playhead {
namespace {

/// libtorrent's time-critical picker visits every piece that has a deadline.
constexpr Duration deadline_horizon = 20s;

}  // namespace

class DeadlineDownload::PayloadCounter final : public lt::peer_plugin {
 public:
  PayloadCounter(DeadlineDownload& download, lt::tcp::endpoint peer) : download_(download), peer_(std::move(peer)) {}

  bool on_piece(const lt::peer_request& request, lt::span<const char> /*data*/) override {
    download_.count_received_bytes(peer_, request.length);
    return false;
  }

 private:
  DeadlineDownload& download_;
  lt::tcp::endpoint peer_;
};

DeadlineDownload::DeadlineDownload(Session& session, DownloadSetup setup)
    : Download(session, std::move(setup)),
      save_path_("/" + encode_hex(generate_random_bytes(8))),
      plan_timer_(session.get_context(), [this] { apply_plan(); }) {}

void DeadlineDownload::configure_torrent(lt::add_torrent_params& params) {
  params.save_path = save_path_;
  params.flags |= lt::torrent_flags::sequential_download;
}

std::shared_ptr<lt::peer_plugin> DeadlineDownload::new_connection(const lt::peer_connection_handle& connection) {
  return std::make_shared<PayloadCounter>(*this, connection.remote());
}

void DeadlineDownload::on_piece_pass(lt::piece_index_t index) {
  const PieceIndex piece(index);
  auto buffer = get_session().get_buffers()[save_path_].extract(piece);
  if (buffer && applied_plan_ && get_layout().find_pieces(get_layout().file).contains(piece)) {
    buffer.mapped().resize(get_layout().get_range(piece).size());
    store_piece(piece, Bytes(std::move(buffer.mapped())));
    applied_plan_->erase(piece);
    // The delay lets a sequential reader state its next read before other pieces fill the peers' queues.
    plan_timer_.schedule(10ms);
  }
}

void DeadlineDownload::on_demands_changed() { plan_timer_.schedule(0ms); }

DeadlineDownload::PiecePlan DeadlineDownload::plan_pieces() const {
  PiecePlan plan;
  const std::vector<ByteDemand> demands = list_demands();
  for (const ByteDemand& demand : demands) {
    if (demands.front().urgency == Urgency::waiting && demand.urgency != Urgency::waiting) {
      break;
    }
    for (const PieceRange gap : get_stored_pieces().find_gaps(get_layout().find_pieces(demand.range))) {
      for (PieceIndex piece = gap.begin; piece < gap.end; ++piece) {
        plan.try_emplace(piece, demand.urgency, demand.deadline);
      }
    }
  }
  return plan;
}

/// libtorrent cannot forget one lost piece, only all. A block in flight can then make it pause with a hash error.
void DeadlineDownload::restart_picker() {
  applied_plan_.reset();
  get_torrent().force_recheck();
  get_torrent().resume();
}

void DeadlineDownload::apply_plan() {
  plan_timer_.schedule(1s);
  const lt::torrent_handle& torrent = get_torrent();
  if (torrent.status({}).errc) {
    restart_picker();
    return;
  }
  const PiecePlan plan = plan_pieces();
  if (plan != applied_plan_) {
    std::vector priorities(torrent.torrent_file()->num_pieces(), lt::dont_download);
    for (const auto& [piece, demand] : plan) {
      if (torrent.have_piece(static_cast<int>(piece.value))) {
        restart_picker();
        return;
      }
      priorities[piece.value] = demand.first == Urgency::speculative ? lt::low_priority : lt::top_priority;
    }
    torrent.clear_piece_deadlines();
    torrent.prioritize_pieces(priorities);
    applied_plan_ = plan;
  }
  const TimePoint now = TimePoint::clock::now();
  for (const auto& [piece, demand] : plan) {
    if (const auto& [urgency, deadline] = demand;
        urgency != Urgency::speculative && deadline < now + deadline_horizon) {
      torrent.set_piece_deadline(static_cast<int>(piece.value),
                                 static_cast<int>((std::max(deadline, now) - now) / 1ms));
    }
  }
}

}  // namespace playhead
