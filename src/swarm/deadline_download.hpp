#pragma once

#include "swarm/download.hpp"

namespace playhead {

/// Leaves the requests to libtorrent's picker, steered by piece priorities and deadlines. While anyone waits, only the
/// pieces that they wait for are requested.
class DeadlineDownload final : public Download {
 public:
  DeadlineDownload(Session& session, DownloadSetup setup);

  std::shared_ptr<lt::peer_plugin> new_connection(const lt::peer_connection_handle& connection) override;
  void on_piece_pass(lt::piece_index_t index) override;

 private:
  class PayloadCounter;
  /// The most urgent demand of each piece.
  using PiecePlan = std::map<PieceIndex, std::pair<Urgency, TimePoint>>;

  void configure_torrent(lt::add_torrent_params& params) override;
  void on_demands_changed() override;
  PiecePlan plan_pieces() const;
  void restart_picker();
  void apply_plan();

  std::string save_path_;
  NetworkTimer plan_timer_;
  std::optional<PiecePlan> applied_plan_;
};

}  // namespace playhead
