#include "swarm/scheduling/request_planner.hpp"

#include <map>
#include <numeric>
#include <ranges>

#include "swarm/scheduling/supply_curve.hpp"

namespace playhead {
namespace {

// journal/swarm-scheduler.md has the measurements behind these values.

constexpr double urgent_interval_s = 0.015;
constexpr double background_interval_s = 0.03;
/// What a peer has queued at a seek delays it, so a request lasts this long. Early in a long wait it lasts a fraction
/// of the time until the final phase instead, which saves headers.
constexpr double request_duration_s = 0.1;
constexpr double request_wait_fraction = 0.25;
constexpr double final_phase_s = 0.8;
constexpr double maximum_request_duration_s = 0.6;
/// Each packet costs CPU, so spare bytes use only the fastest peers that reach both this share of the swarm's rate and
/// this multiple of the playback rate. The others are free for a seek at once, so these may have longer requests.
constexpr double spare_rate_share = 0.4;
constexpr double minimum_spare_rate_ratio = 3.6;
constexpr double spare_request_duration_s = 0.25;
constexpr double minimum_request_size = 128;
/// An unmeasured peer gets this many requests of the minimum size.
constexpr std::size_t probe_count = 2;
/// Below the queue limits of common clients.
constexpr std::size_t maximum_request_count = 200;
/// A request reaches its peer this long, plus the planning interval and a multiple of the peer's jitter, before the
/// peer would be idle.
constexpr double queue_margin_s = 0.01;
constexpr double queue_jitter_factor = 1.5;
/// Urgent bytes may arrive this long after the earliest possible end of the wait.
constexpr double finish_tolerance_s = 0.02;
/// The least gain for which urgent bytes are requested again.
constexpr double duplicate_gain_s = 0.02;
/// Background bytes are requested again when their peer is this long overdue.
constexpr double background_timeout_s = 0.7;

constexpr double infinity = std::numeric_limits<double>::infinity();

struct Peer {
  std::size_t index;
  const Supplier* supplier;
  PeerForecast forecast;

  double queue_s = 0;
  double request_size = 0;

  void set_pace(double interval_s, double duration_s) {
    queue_s = interval_s + queue_margin_s + queue_jitter_factor * forecast.jitter_s;
    const double size = supplier->queue.is_measured() ? forecast.bytes_per_second * duration_s : 0;
    request_size = std::clamp<double>(size, minimum_request_size, block_size);
  }

  /// Returns the time from sending a request to its last byte, while the peer is kept busy.
  double get_response_s() const { return forecast.latency_s + queue_s + request_size / forecast.bytes_per_second; }
};

struct Arrival {
  ByteRange range;
  double time_s;
  double overdue_s;
};

struct Piece {
  /// The peers that hold the piece, each starting at its response time.
  SupplyCurve holders;
  double urgent_size = 0;
  /// The earliest time at which the holders could deliver `urgent_size`.
  double finish_s = 0;
};

/// Bytes of one block that are to be requested.
struct Span : FetchRange {
  PieceIndex piece_index;
  const Piece* piece;
  const PeerSet* allowed_peers;
};

class RequestPlanner {
 public:
  RequestPlanner(const DownloadProgress& progress, const TorrentLayout& layout, double playback_bytes_per_second)
      : progress_(progress),
        layout_(layout),
        minimum_spare_rate_(minimum_spare_rate_ratio * playback_bytes_per_second) {}

  RequestPlan plan(std::span<const Supplier* const> suppliers, std::span<const FetchRange> fetches, TimePoint now) {
    forecast_peers(suppliers, now);
    const ByteSet urgent_cover = cover_urgent_bytes(fetches);
    const bool has_idle_peers = !fetches.empty() && fetches.front().fetch_class == FetchClass::spare &&
                                drop_slow_peers(layout_.find_piece(fetches.front().range.begin));
    set_pace(has_idle_peers ? spare_request_duration_s : request_duration_s);
    const ByteSet background_cover = cover_background_bytes();
    for (const FetchRange& fetch : fetches) {
      for (const ByteRange gap : (fetch.is_urgent() ? urgent_cover : background_cover).find_gaps(fetch.range)) {
        add_spans({gap, fetch.fetch_class});
      }
    }
    forecast_pieces();
    order_padding();
    for (Peer& peer : peers_) {
      fill_queue(peer);
    }
    return {std::move(requests_), from_seconds(interval_s_)};
  }

 private:
  void forecast_peers(std::span<const Supplier* const> suppliers, TimePoint now) {
    for (std::size_t index = 0; index < suppliers.size(); ++index) {
      const std::size_t first_arrival = arrivals_.size();
      const PeerForecast forecast = suppliers[index]->queue.make_forecast(
          now, [this](ByteRange range, double time_s) { arrivals_.push_back({range, time_s}); });
      for (Arrival& arrival : std::span(arrivals_).subspan(first_arrival)) {
        arrival.overdue_s = forecast.overdue_s;
      }
      if (forecast.overdue_s <= 0) {
        peers_.push_back({index, suppliers[index], forecast});
      }
    }
    std::ranges::sort(peers_, {}, [](const Peer& peer) { return peer.forecast.free_in_s; });
  }

  /// Returns what the peers that satisfy `predicate` can deliver beyond their present requests.
  SupplyCurve compute_free_supply(const auto& predicate) const {
    SupplyCurve supply;
    for (const Peer& peer : peers_ | std::views::filter(predicate)) {
      supply.add_peer(peer.forecast.free_in_s, peer.forecast.bytes_per_second);
    }
    return supply;
  }

  /// Sets finish_s_, and returns the urgent bytes whose present requests are not worth duplicating.
  ByteSet cover_urgent_bytes(std::span<const FetchRange> fetches) {
    ByteSet cover;
    cover.insert({0, layout_.data_end});
    std::set<PieceIndex> urgent_pieces;
    double uncovered_size = 0;
    for (const FetchRange& fetch : fetches | std::views::filter(&FetchRange::is_urgent)) {
      cover.erase(fetch.range);
      uncovered_size += static_cast<double>(fetch.range.size());
      urgent_pieces.insert({layout_.find_piece(fetch.range.begin), layout_.find_piece(fetch.range.end - 1)});
    }
    if (urgent_pieces.empty()) {
      return cover;
    }
    std::ranges::sort(arrivals_, {}, &Arrival::time_s);
    std::vector<Arrival> first_copies;
    for (const Arrival& arrival : arrivals_) {
      for (const ByteRange part : cover.find_gaps(arrival.overdue_s > 0 ? ByteRange{} : arrival.range)) {
        cover.insert(part);
        uncovered_size -= static_cast<double>(part.size());
        first_copies.push_back({part, arrival.time_s});
      }
    }
    const SupplyCurve supply = compute_free_supply([&urgent_pieces](const Peer& peer) {
      return std::ranges::any_of(urgent_pieces, std::bind_front(&Supplier::has_piece, peer.supplier));
    });
    for (const Arrival& arrival : first_copies | std::views::reverse) {
      const double size_with_duplicate = uncovered_size + static_cast<double>(arrival.range.size());
      if (arrival.time_s < supply.get_time_of(size_with_duplicate) + finish_tolerance_s + duplicate_gain_s) {
        break;
      }
      cover.erase(arrival.range);
      uncovered_size = size_with_duplicate;
    }
    finish_s_ = supply.get_time_of(uncovered_size);
    return cover;
  }

  void set_pace(double minimum_duration_s) {
    interval_s_ = finish_s_ > 0 ? urgent_interval_s : background_interval_s;
    const double duration_s =
        std::clamp((finish_s_ - final_phase_s) * request_wait_fraction, minimum_duration_s, maximum_request_duration_s);
    for (Peer& peer : peers_) {
      peer.set_pace(interval_s_, duration_s);
    }
  }

  /// Drops the measured peers that spare bytes of `piece` do not need, and returns whether there were any.
  bool drop_slow_peers(PieceIndex piece) {
    std::vector<double> rates(peers_.size());
    std::ranges::transform(peers_, rates.begin(), [piece](const Peer& peer) {
      return peer.supplier->has_piece(piece) ? peer.forecast.bytes_per_second : 0;
    });
    std::ranges::sort(rates, std::greater());
    double needed_rate = std::max(minimum_spare_rate_, spare_rate_share * std::reduce(rates.begin(), rates.end()));
    const auto slowest =
        std::ranges::find_if(rates, [&needed_rate](double rate) { return (needed_rate -= rate) <= 0; });
    const auto is_slow = [slowest](const Peer& peer) {
      return peer.supplier->queue.is_measured() && peer.forecast.bytes_per_second < *slowest;
    };
    return slowest != rates.end() && std::erase_if(peers_, is_slow) > 0;
  }

  ByteSet cover_background_bytes() {
    std::ranges::sort(arrivals_, {}, [](const Arrival& arrival) { return arrival.range.begin; });
    ByteSet cover;
    for (const Arrival& arrival : arrivals_) {
      if (arrival.overdue_s < background_timeout_s) {
        cover.insert(arrival.range);
      }
    }
    return cover;
  }

  void add_spans(FetchRange fetch) {
    for (ByteRange rest = fetch.range; !rest.empty(); rest.begin = spans_.back().range.end) {
      const PieceIndex index = layout_.find_piece(rest.begin);
      const ByteRange range = rest.intersect(layout_.find_block(rest.begin));
      Piece& piece = pieces_[index];
      piece.urgent_size += fetch.is_urgent() ? static_cast<double>(range.size()) : 0;
      spans_.push_back({{range, fetch.fetch_class}, index, &piece, progress_.find_allowed_peers(range.begin)});
    }
  }

  void forecast_pieces() {
    std::vector<std::pair<double, const Peer*>> responses;
    responses.reserve(peers_.size());
    for (const Peer& peer : peers_) {
      responses.emplace_back(peer.get_response_s(), &peer);
    }
    std::ranges::sort(responses);
    for (auto& [index, piece] : pieces_) {
      double first_request_s = infinity;
      for (const auto& [response_s, peer] : responses) {
        if (const PeerForecast& forecast = peer->forecast; peer->supplier->has_piece(index)) {
          piece.holders.add_peer(response_s, forecast.bytes_per_second);
          first_request_s =
              std::min(first_request_s, forecast.free_in_s + minimum_request_size / forecast.bytes_per_second);
        }
      }
      if (piece.urgent_size > 0) {
        const auto is_holder = [index](const Peer& peer) { return peer.supplier->has_piece(index); };
        piece.finish_s = std::max(first_request_s, compute_free_supply(is_holder).get_time_of(piece.urgent_size));
      }
    }
  }

  /// Padding has no reader, so the piece that would finish last goes first, and all pieces finish together.
  void order_padding() {
    const auto is_padding = [](const Span& span) { return span.fetch_class == FetchClass::urgent_padding; };
    const auto first = std::ranges::find_if(spans_, is_padding);
    std::ranges::sort(first, std::find_if_not(first, spans_.end(), is_padding), {},
                      [](const Span& span) { return std::pair(-span.piece->finish_s, span.range); });
  }

  void fill_queue(Peer& peer) {
    const RequestQueue& queue = peer.supplier->queue;
    const std::size_t count_limit = queue.is_measured() ? maximum_request_count : probe_count;
    PeerForecast& forecast = peer.forecast;
    for (std::size_t count = queue.get_requests().size();
         count < count_limit && (!queue.is_measured() || forecast.free_in_s < forecast.latency_s + peer.queue_s);
         ++count) {
      Span* span = choose_span(peer);
      if (!span) {
        return;
      }
      const std::int64_t size = std::min(span->range.size(), static_cast<std::int64_t>(get_size_limit(peer, *span)));
      requests_.push_back({peer.index, {span->range.begin, span->range.begin + size}});
      span->range.begin += size;
      forecast.free_in_s += static_cast<double>(size) / forecast.bytes_per_second;
    }
  }

  /// Returns how much of `span` the peer may be asked for; 0 if nothing.
  double get_size_limit(const Peer& peer, const Span& span) const {
    if (span.range.empty() || !peer.supplier->has_piece(span.piece_index)) {
      return 0;
    }
    if (span.allowed_peers) {
      return span.allowed_peers->contains(peer.supplier->id) ? peer.request_size : 0;
    }
    const double due_s = span.is_urgent() ? std::max(finish_s_, span.piece->finish_s) + finish_tolerance_s : infinity;
    const double timely_size = (due_s - peer.forecast.free_in_s) * peer.forecast.bytes_per_second;
    return timely_size < minimum_request_size ? 0 : std::min(timely_size, peer.request_size);
  }

  /// Returns the first span that quicker peers would not deliver sooner, or else the last one that `peer` can supply.
  /// A peer that can shorten the wait never gets background bytes.
  Span* choose_span(const Peer& peer) {
    const double skipped_s = peer.get_response_s();
    Span* chosen = nullptr;
    double skipped_fraction = 0;
    for (Span& span : spans_) {
      if (chosen && chosen->is_urgent() != span.is_urgent()) {
        break;
      }
      if (skipped_fraction < 1) {
        skipped_fraction +=
            static_cast<double>(span.range.size()) / std::max(1.0, span.piece->holders.get_size_at(skipped_s));
      }
      if (get_size_limit(peer, span) > 0) {
        chosen = &span;
        if (skipped_fraction >= 1 || span.allowed_peers != nullptr) {
          break;
        }
      }
    }
    return chosen;
  }

  const DownloadProgress& progress_;
  const TorrentLayout& layout_;
  double minimum_spare_rate_;
  /// The peers that are not overdue, earliest free first.
  std::vector<Peer> peers_;
  std::vector<Arrival> arrivals_;
  std::map<PieceIndex, Piece> pieces_;
  std::vector<Span> spans_;
  /// The earliest time at which all urgent bytes can have arrived; 0 if there are none.
  double finish_s_ = 0;
  double interval_s_ = 0;
  std::vector<PlannedRequest> requests_;
};

}  // namespace

RequestPlan plan_requests(std::span<const Supplier* const> suppliers, std::span<const FetchRange> fetches,
                          const DownloadProgress& progress, const TorrentLayout& layout,
                          double playback_bytes_per_second, TimePoint now) {
  return RequestPlanner(progress, layout, playback_bytes_per_second).plan(suppliers, fetches, now);
}

}  // namespace playhead
