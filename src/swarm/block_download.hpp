#pragma once

#include "swarm/download.hpp"
#include "swarm/leaf_fetcher.hpp"
#include "swarm/verification/piece_assembler.hpp"

namespace playhead {

/// Connects the earliest-finish scheduler and the assembler to libtorrent's connections. libtorrent finds peers, and
/// does the handshakes, encryption and metadata exchange; it never sees a piece.
class BlockDownload final : public Download, PeerLink::Listener, PieceAssembler::Listener, DownloadProgress {
 public:
  BlockDownload(Session& session, DownloadSetup setup);

  std::shared_ptr<lt::peer_plugin> new_connection(const lt::peer_connection_handle& connection) override;

 private:
  void configure_torrent(lt::add_torrent_params& params) override;
  void on_metadata(const lt::add_torrent_params& params, lt::file_index_t file) override;
  void on_demands_changed() override;
  SourceChunk read_partial_pieces(ByteRange range, bool allow_unverified) const override;
  bool has_verified_blocks(ByteRange range) const override { return assembler_->get_verified().contains(range); }
  double estimate_capacity() const override;

  double get_assumed_peer_rate() const override;
  void on_fragment(PeerLink& link, std::int64_t offset, std::string_view content) override;
  bool on_hashes(const HashesMessage& message) override;

  void on_piece_assembled(PieceIndex piece, Bytes bytes) override;
  void on_peer_banned(PeerId peer) override;

  std::vector<ByteRange> list_missing(ByteRange range, std::int64_t size_limit) const override;
  ByteRange align_to_verification_units(ByteRange range) const override;
  const PeerSet* find_allowed_peers(std::int64_t offset) const override;

  void schedule_requests();
  void collect_suppliers();
  std::vector<FetchRange> list_fetches() const;
  void request_hashes(std::span<const FetchRange> fetches);

  std::optional<PieceAssembler> assembler_;
  std::vector<std::shared_ptr<PeerLink>> links_;
  LeafFetcher leaf_fetcher_;
  NetworkTimer planning_timer_;

  // The state of the latest planning round. The vectors are parallel.
  TimePoint now_;
  std::vector<const Supplier*> suppliers_;
  std::vector<std::shared_ptr<PeerLink>> supplier_links_;
};

}  // namespace playhead
