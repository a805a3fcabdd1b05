#include "swarm/block_download.hpp"

#include <ranges>

#include "swarm/session.hpp"

namespace playhead {
namespace {

/// Until they are measured, the peers are assumed to share the film's bitrate, or this rate while that is unknown.
constexpr double default_swarm_rate = 500'000;
/// If more of the seeds have no slot for the host, others compete for the slots that it has too.
constexpr double contended_seed_share = 0.25;
/// The bounds of the time between planning rounds.
constexpr Duration minimum_interval = 15ms;
constexpr Duration idle_interval = 500ms;
constexpr Duration interest_interval = 100ms;
/// This long after the last viewer or wait, the peers are no longer kept ready for a seek.
constexpr Duration unwatched_delay = 15s;

}  // namespace

BlockDownload::BlockDownload(Session& session, DownloadSetup setup)
    : Download(session, std::move(setup)),
      session_(session),
      planning_timer_(get_context(), [this] { schedule_requests(); }) {}

void BlockDownload::on_peer_connected(std::shared_ptr<PeerConnection> connection) {
  remove_closed_links();
  const double assumed_rate = get_assumed_swarm_rate() / static_cast<double>(count_peers());
  auto partial_blocks = session_.get_partial_block_support(connection->get_info().id);
  links_.push_back(std::make_shared<PeerLink>(std::move(connection), std::move(partial_blocks), get_layout(),
                                              assumed_rate, static_cast<PeerLink::Listener&>(*this)));
}

double BlockDownload::get_assumed_swarm_rate() const {
  const double bitrate = get_playback_bytes_per_second();
  return bitrate > 0 ? bitrate : default_swarm_rate;
}

void BlockDownload::remove_closed_links() {
  std::erase_if(links_, [](const auto& link) {
    if (link->is_closed()) {
      link->record_close(TimePoint::clock::now());
    }
    return link->is_closed();
  });
}

void BlockDownload::on_demands_changed() {
  planning_timer_.schedule(now_ + minimum_interval - TimePoint::clock::now());
}

double BlockDownload::estimate_capacity() const {
  double rate = 0;
  for (const PeerState* state : states_) {
    rate += state->queue.is_measured() ? state->queue.get_bytes_per_second() : 0;
  }
  return rate;
}

std::function<double(ByteRange)> BlockDownload::describe_supply() const {
  using PartialPeers = std::vector<std::pair<double, std::vector<bool>>>;
  const auto peers = std::make_shared<PartialPeers>();
  const double capacity = estimate_capacity();
  for (const PeerState* state : states_) {
    if (!state->is_seed && state->queue.is_measured() && capacity > 0) {
      peers->emplace_back(state->queue.get_bytes_per_second() / capacity, state->pieces);
    }
  }
  if (peers->empty()) {
    return {};
  }
  return [peers, layout = get_layout()](ByteRange range) {
    const PieceRange pieces = layout.find_pieces(range);
    double missing_fraction = 0;
    for (const auto& [fraction, has_piece] : *peers) {
      for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
        missing_fraction += piece.value < std::ssize(has_piece) && has_piece[piece.value] ? 0 : fraction;
      }
    }
    return 1 - missing_fraction / static_cast<double>(std::max(pieces.size(), 1L));
  };
}

void BlockDownload::on_fragment(PeerLink& link, std::int64_t offset, std::string_view content) {
  add_fragment(link.get_id(), offset, content);
}

bool BlockDownload::on_hashes(const HashesMessage& message) {
  const std::optional<std::int64_t> group_offset = leaf_fetcher_.find_requested_group(message.request);
  return group_offset && add_leaves(*group_offset, message.hashes);
}

std::vector<ByteRange> BlockDownload::list_missing(ByteRange range, std::int64_t size_limit) const {
  std::vector<ByteRange> missing;
  for (const PieceRange pieces : get_stored_pieces().find_gaps(get_layout().find_pieces(range))) {
    for (PieceIndex piece = pieces.begin; piece < pieces.end && size_limit > 0; ++piece) {
      if (std::ranges::none_of(states_, [piece](const PeerState* state) { return state->has_piece(piece); }) ||
          !can_verify(piece)) {
        continue;
      }
      for (const ByteRange gap :
           get_assembler().get_received().find_gaps(range.intersect(get_layout().get_range(piece)))) {
        missing.push_back(gap);
        size_limit -= gap.size();
      }
    }
  }
  return missing;
}

bool BlockDownload::can_verify(PieceIndex piece) const {
  const TorrentHashes& hashes = get_assembler().get_hashes();
  return hashes.has_piece_hash(piece) || hashes.has_block_hash(get_layout().get_range(piece).begin) ||
         std::ranges::any_of(unchoked_links_, [&](const auto& link) { return link->serves_hashes(piece, now_); });
}

ByteRange BlockDownload::align_to_verification_units(ByteRange range) const {
  const auto find_unit = [this](std::int64_t offset) {
    const TorrentHashes& hashes = get_assembler().get_hashes();
    const PieceIndex piece = get_layout().find_piece(offset);
    const auto serves_hashes = [&](const auto& link) { return link->serves_hashes(piece, now_); };
    const bool is_block =
        hashes.has_hash_tree() &&
        (hashes.has_block_hash(offset) || (!leaf_fetcher_.is_overdue(hashes.find_leaf_group(offset).begin, now_) &&
                                           std::ranges::any_of(unchoked_links_, serves_hashes)));
    return is_block ? get_layout().find_block(offset) : get_layout().get_range(piece);
  };
  return {find_unit(range.begin).begin, find_unit(range.end - 1).end};
}

const PeerSet* BlockDownload::find_allowed_peers(std::int64_t offset) const {
  return get_assembler().find_allowed_peers(offset, now_);
}

void BlockDownload::schedule_requests() {
  now_ = TimePoint::clock::now();
  remove_closed_links();
  update_interest();
  collect_unchoked_peers();
  std::vector<ByteDemand> demands = list_demands();
  if (get_playback_bytes_per_second() > 0 || (!demands.empty() && demands.front().urgency != Urgency::speculative)) {
    watch_time_ = now_;
  }
  const std::vector<FetchRange> fetches = list_fetches(std::move(demands));
  if (fetches.empty()) {
    const Duration speculation_interval = is_downloading_ ? interest_interval : idle_interval;
    planning_timer_.schedule(needs_bytes() ? minimum_interval : speculation_interval);
  } else {
    const RequestPlan plan =
        plan_requests(states_, fetches, *this, get_layout(),
                      {get_playback_bytes_per_second(), now_ < watch_time_ + unwatched_delay}, now_);
    planning_timer_.schedule(plan.interval);
    for (const PlannedRequest& request : plan.cancels) {
      unchoked_links_[request.peer_index]->cancel_request(request.range);
    }
    for (const PlannedRequest& request : plan.requests) {
      unchoked_links_[request.peer_index]->send_request(request, now_);
    }
  }
  // Hashes are needed later than the first bytes, so they queue behind them.
  if (get_assembler().get_hashes().has_hash_tree()) {
    request_hashes(fetches);
  }
  for (const auto& link : unchoked_links_) {
    link->get_connection().flush();
  }
  // Last, so that their readers have a whole interval to state the next read.
  complete_reads();
}

void BlockDownload::update_interest() {
  const bool is_downloading = !list_demanded_pieces().empty();
  if (std::exchange(is_downloading_, is_downloading) == is_downloading && now_ < interest_time_ + interest_interval) {
    return;
  }
  interest_time_ = now_;
  PieceSet pieces = list_interesting_pieces();
  super_seeded_pieces_ = list_super_seeded_pieces();
  std::ranges::for_each(super_seeded_pieces_, [&pieces](PieceIndex piece) { pieces.insert(piece); });
  for (const auto& link : links_) {
    const auto has_any_piece = std::bind_front(&PeerConnection::has_any_piece, &link->get_connection());
    link->update_interest(std::ranges::any_of(pieces, has_any_piece), is_downloading, now_);
  }
}

bool BlockDownload::has_contended_seeds() const {
  auto seeds = links_ | std::views::filter([](const auto& link) { return link->is_seed(); });
  const auto full_count =
      std::ranges::count_if(seeds, [this](const auto& link) { return link->lacks_free_slots(now_); });
  return static_cast<double>(full_count) > contended_seed_share * static_cast<double>(std::ranges::distance(seeds));
}

void BlockDownload::collect_unchoked_peers() {
  states_.clear();
  unchoked_links_.clear();
  const bool is_contended = has_contended_seeds();
  for (const auto& link : links_) {
    link->set_contended(is_contended);
    link->set_failed_pieces(get_assembler().list_failed_pieces(link->get_id(), now_));
    if (link->handle_timeouts(now_)) {
      request_peers();
    }
    if (const PeerState* state = link->find_state(now_)) {
      states_.push_back(state);
      unchoked_links_.push_back(link);
    }
  }
}

std::vector<FetchRange> BlockDownload::list_fetches(std::vector<ByteDemand> demands) const {
  if (states_.empty()) {
    return {};
  }
  // Only whole pieces can be stored, so completing them is the first use of spare time.
  auto position =
      std::ranges::lower_bound(demands, std::pair(Urgency::speculative, TimePoint()), {},
                               [](const ByteDemand& demand) { return std::pair(demand.urgency, demand.deadline); });
  // The offers come next, since only fetching them shows whether their peers have more.
  for (const PieceIndex piece : super_seeded_pieces_ | std::views::reverse) {
    if (!was_verified(piece)) {
      position = demands.insert(position, {get_layout().get_range(piece), Urgency::speculative});
    }
  }
  for (const PieceIndex piece : get_assembler().get_partial_pieces()) {
    position = demands.insert(position, {get_layout().get_range(piece), Urgency::speculative});
  }
  const double capacity = estimate_capacity();
  return order_fetches(demands, *this, capacity > 0 ? capacity : get_assumed_swarm_rate(), now_);
}

void BlockDownload::request_hashes(std::span<const FetchRange> fetches) {
  ByteSet ranges = get_assembler().get_received();
  for (const FetchRange& fetch : fetches | std::views::filter(&FetchRange::is_urgent)) {
    ranges.insert(fetch.range);
  }
  leaf_fetcher_.request_leaves(ranges, get_assembler().get_hashes(), get_layout(), links_, now_);
}

}  // namespace playhead
