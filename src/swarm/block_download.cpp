#include "swarm/block_download.hpp"

#include <ranges>

#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// Until they are measured, the peers are assumed to share this rate, which is about that of a film.
constexpr double assumed_swarm_rate = 500'000;
/// A peer whose next packet is this long overdue is disconnected.
constexpr double silence_timeout_s = 30;
/// The bounds of the time between planning rounds.
constexpr Duration minimum_interval = 15ms;
constexpr Duration idle_interval = 500ms;

}  // namespace

BlockDownload::BlockDownload(Session& session, DownloadSetup setup)
    : Download(session, std::move(setup)), planning_timer_(session.get_context(), [this] { schedule_requests(); }) {}

std::shared_ptr<lt::peer_plugin> BlockDownload::new_connection(const lt::peer_connection_handle& connection) {
  std::erase_if(links_, std::mem_fn(&PeerLink::is_closed));
  return links_.emplace_back(std::make_shared<PeerLink>(connection, static_cast<PeerLink::Listener&>(*this)));
}

void BlockDownload::configure_torrent(lt::add_torrent_params& params) {
  params.save_path = "/";
  // libtorrent's picker would fetch the whole torrent from a web seed.
  params.url_seeds.clear();
  params.http_seeds.clear();
}

void BlockDownload::on_metadata(const lt::add_torrent_params& params, lt::file_index_t file) {
  assembler_.emplace(get_layout(), TorrentHashes(params, file, get_layout()),
                     static_cast<PieceAssembler::Listener&>(*this));
}

void BlockDownload::on_demands_changed() {
  planning_timer_.schedule(now_ + minimum_interval - TimePoint::clock::now());
}

SourceChunk BlockDownload::read_partial_pieces(ByteRange range, bool allow_unverified) const {
  const Bytes bytes(assembler_->read_prefix(range, allow_unverified));
  return {bytes, assembler_->get_verified().contains({range.begin, range.begin + std::ssize(bytes)})};
}

double BlockDownload::estimate_capacity() const {
  double rate = 0;
  for (const Supplier* supplier : suppliers_) {
    rate += supplier->queue.is_measured() ? supplier->queue.get_bytes_per_second() : 0;
  }
  return rate;
}

double BlockDownload::get_assumed_peer_rate() const { return assumed_swarm_rate / static_cast<double>(links_.size()); }

void BlockDownload::on_fragment(PeerLink& link, std::int64_t offset, std::string_view content) {
  count_received_bytes(link.get_endpoint(), std::ssize(content));
  if (!get_stored_pieces().contains(get_layout().find_piece(offset))) {
    assembler_->add_fragment(link.get_id(), offset, content, TimePoint::clock::now());
  }
}

bool BlockDownload::on_hashes(const HashesMessage& message) {
  return leaf_fetcher_.is_requested(message.request) &&
         assembler_->add_leaves(message.request, message.hashes, TimePoint::clock::now());
}

void BlockDownload::on_piece_assembled(PieceIndex piece, Bytes bytes) { store_piece(piece, std::move(bytes)); }

void BlockDownload::on_peer_banned(PeerId peer) {
  get_counter("playhead_swarm_banned_peers_total", "Peers that were proven to send corrupt bytes.").Increment();
  if (const auto link = std::ranges::find(links_, peer, &PeerLink::get_id); link != links_.end()) {
    const lt::tcp::endpoint& endpoint = (*link)->get_endpoint();
    log_warning("peer_banned", {{"address", endpoint.address().to_string()}, {"port", endpoint.port()}});
  }
}

std::vector<ByteRange> BlockDownload::list_missing(ByteRange range, std::int64_t size_limit) const {
  std::vector<ByteRange> missing;
  for (const PieceRange pieces : get_stored_pieces().find_gaps(get_layout().find_pieces(range))) {
    for (PieceIndex piece = pieces.begin; piece < pieces.end && size_limit > 0; ++piece) {
      if (std::ranges::none_of(suppliers_, [piece](const Supplier* supplier) { return supplier->has_piece(piece); })) {
        continue;
      }
      for (const ByteRange gap : assembler_->get_received().find_gaps(range.intersect(get_layout().get_range(piece)))) {
        missing.push_back(gap);
        size_limit -= gap.size();
      }
    }
  }
  return missing;
}

ByteRange BlockDownload::align_to_verification_units(ByteRange range) const {
  const auto find_unit = [this](std::int64_t offset) {
    const TorrentHashes& hashes = assembler_->get_hashes();
    const PieceIndex piece = get_layout().find_piece(offset);
    const auto serves_hashes = [&](const auto& link) { return link->serves_hashes(piece, now_); };
    const bool is_block = hashes.has_hash_tree() &&
                          (hashes.has_block_hash(offset) || std::ranges::any_of(supplier_links_, serves_hashes));
    return is_block ? get_layout().find_block(offset) : get_layout().get_range(piece);
  };
  return {find_unit(range.begin).begin, find_unit(range.end - 1).end};
}

const PeerSet* BlockDownload::find_allowed_peers(std::int64_t offset) const {
  return assembler_->find_allowed_peers(offset, now_);
}

void BlockDownload::schedule_requests() {
  now_ = TimePoint::clock::now();
  collect_suppliers();
  const std::vector<FetchRange> fetches = list_fetches();
  if (fetches.empty()) {
    planning_timer_.schedule(needs_bytes() ? minimum_interval : idle_interval);
  } else {
    const RequestPlan plan =
        plan_requests(suppliers_, fetches, *this, get_layout(), get_playback_bytes_per_second(), now_);
    planning_timer_.schedule(plan.interval);
    for (const auto& [index, range] : plan.requests) {
      supplier_links_[index]->request_range(range, get_layout(), now_);
    }
  }
  // Hashes are needed later than the first bytes, so they queue behind them.
  if (assembler_->get_hashes().has_hash_tree()) {
    request_hashes(fetches);
  }
  std::ranges::for_each(supplier_links_, &PeerLink::flush);
  // Last, so that their readers have a whole interval to state the next read.
  complete_reads();
}

void BlockDownload::collect_suppliers() {
  suppliers_.clear();
  supplier_links_.clear();
  for (const auto& link : links_) {
    const Supplier* supplier = link->find_supplier(now_);
    if (!supplier) {
      continue;
    }
    if (assembler_->is_banned(supplier->id)) {
      link->ban();
    } else if (supplier->queue.make_forecast(now_).overdue_s > silence_timeout_s) {
      link->close(lt::errors::timed_out_inactivity);
    } else {
      suppliers_.push_back(supplier);
      supplier_links_.push_back(link);
    }
  }
}

std::vector<FetchRange> BlockDownload::list_fetches() const {
  if (suppliers_.empty()) {
    return {};
  }
  std::vector<ByteDemand> demands = list_demands();
  // Only whole pieces can be stored, so completing them is the first use of spare time.
  auto position = std::ranges::find(demands, Urgency::speculative, &ByteDemand::urgency);
  for (const PieceIndex piece : assembler_->get_partial_pieces()) {
    position = demands.insert(position, {get_layout().get_range(piece), Urgency::speculative});
  }
  const double capacity = estimate_capacity();
  return order_fetches(demands, *this, capacity > 0 ? capacity : assumed_swarm_rate, now_);
}

void BlockDownload::request_hashes(std::span<const FetchRange> fetches) {
  ByteSet ranges = assembler_->get_received();
  for (const FetchRange& fetch : fetches | std::views::filter(&FetchRange::is_urgent)) {
    ranges.insert(fetch.range);
  }
  leaf_fetcher_.request_leaves(ranges, assembler_->get_hashes(), get_layout(), supplier_links_, now_);
}

}  // namespace playhead
