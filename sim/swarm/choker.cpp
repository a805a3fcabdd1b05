#include "sim/swarm/choker.hpp"

namespace playhead::sim {
namespace {

// The defaults of libtorrent 2.0.8.
constexpr Duration round_interval = 15s;
constexpr Duration min_slot_time = 1min;
constexpr std::int64_t slot_piece_count = 20;
// Measured at real seeders with four slots: payload is 94% of the limit, and a leecher's bytes per round have a
// standard deviation of 20% of its share, as has a uniform distribution of this half-width.
constexpr double payload_fraction = 0.94;
constexpr double leecher_variation = 0.35;

}  // namespace

Choker::Choker(EventLoop& loop, const SwarmSpec& spec, std::int64_t piece_size, Uplink& uplink, std::uint64_t seed)
    : loop_(loop), slot_count_(spec.upload_slots), piece_size_(piece_size), uplink_(uplink), generator_(seed) {
  if (!slot_count_) {
    uplink.set_unchoked_leecher_count(spec.leecher_count);
    return;
  }
  std::uniform_real_distribution draw_fraction(0.0, 1.0);
  for (int index = 0; index < spec.leecher_count; ++index) {
    Candidate& leecher = leechers_.emplace_back();
    set_interested(leecher, true);
    leecher.is_optimistic = index < get_optimistic_slot_count();
    leecher.optimistic_time = loop.now() - 2 * index * round_interval;
    leecher.unchoke_time = loop.now() - from_seconds(draw_fraction(generator_) * to_seconds(min_slot_time));
    leecher.size_since_unchoke = draw_fraction(generator_) * static_cast<double>(slot_piece_count * piece_size);
  }
  is_optimistic_round_ = draw_fraction(generator_) < 0.5;
  schedule_round(from_seconds(draw_fraction(generator_) * to_seconds(round_interval)));
}

void Choker::set_interested(Candidate& candidate, bool is_interested) {
  if (!is_interested) {
    std::erase(interested_, &candidate);
    set_unchoked(candidate, false);
  } else if (std::ranges::count(interested_, &candidate) == 0) {
    interested_.push_back(&candidate);
    set_unchoked(candidate, count_unchoked() < *slot_count_);
  }
}

void Choker::set_unchoked(Candidate& candidate, bool is_unchoked) {
  if (std::exchange(candidate.is_unchoked, is_unchoked) == is_unchoked) {
    return;
  }
  candidate.is_optimistic = false;
  candidate.size_since_unchoke = 0;
  if (is_unchoked) {
    candidate.unchoke_time = loop_.now();
  }
  if (candidate.on_choke_changed) {
    candidate.on_choke_changed(!is_unchoked);
  } else {
    uplink_.set_unchoked_leecher_count(static_cast<int>(std::ranges::count_if(leechers_, &Candidate::is_unchoked)));
  }
}

std::ptrdiff_t Choker::count_unchoked() const { return std::ranges::count_if(interested_, &Candidate::is_unchoked); }

void Choker::schedule_round(Duration delay) {
  round_timer_ = loop_.schedule(loop_.now() + delay, [this] {
    measure_round();
    assign_regular_slots();
    if (std::exchange(is_optimistic_round_, !is_optimistic_round_)) {
      assign_optimistic_slots();
    }
    schedule_round(round_interval);
  });
}

void Choker::measure_round() {
  double leecher_size = payload_fraction * uplink_.get_rate(loop_.now()) * to_seconds(round_interval);
  for (Candidate* candidate : interested_) {
    if (candidate->get_sent_size) {
      const std::int64_t previous_size = std::exchange(candidate->counted_size, candidate->get_sent_size());
      candidate->round_size = static_cast<double>(candidate->counted_size - previous_size);
      leecher_size -= candidate->round_size;
    }
  }
  leecher_size /= static_cast<double>(std::max(1L, std::ranges::count_if(leechers_, &Candidate::is_unchoked)));
  std::uniform_real_distribution draw_factor(1 - leecher_variation, 1 + leecher_variation);
  for (Candidate& leecher : leechers_) {
    leecher.round_size = std::max(1.0, leecher_size) * draw_factor(generator_);
  }
  for (Candidate* candidate : interested_) {
    candidate->round_size = candidate->is_unchoked ? candidate->round_size : 0;
    candidate->size_since_unchoke += candidate->round_size;
  }
}

void Choker::assign_regular_slots() {
  const auto get_rank = [&](const Candidate* candidate) {
    const bool has_used_slot = candidate->size_since_unchoke > static_cast<double>(slot_piece_count * piece_size_) &&
                               candidate->unchoke_time + min_slot_time < loop_.now();
    return std::tuple(has_used_slot, -candidate->round_size, candidate->unchoke_time);
  };
  std::vector<Candidate*> ranked = interested_;
  std::ranges::sort(ranked, {}, get_rank);
  bool has_lost_optimistic_slot = false;
  int free_slot_count = *slot_count_ - get_optimistic_slot_count();
  for (Candidate* candidate : ranked) {
    if (free_slot_count-- > 0) {
      has_lost_optimistic_slot = std::exchange(candidate->is_optimistic, false) || has_lost_optimistic_slot;
      set_unchoked(*candidate, true);
    } else if (!candidate->is_optimistic) {
      set_unchoked(*candidate, false);
    }
  }
  is_optimistic_round_ = is_optimistic_round_ || has_lost_optimistic_slot;
}

void Choker::assign_optimistic_slots() {
  std::vector<Candidate*> ranked = interested_;
  std::erase_if(ranked, [](const Candidate* candidate) { return candidate->is_unchoked && !candidate->is_optimistic; });
  std::ranges::sort(ranked, {}, &Candidate::optimistic_time);
  int free_slot_count = get_optimistic_slot_count();
  for (Candidate* candidate : ranked) {
    set_unchoked(*candidate, free_slot_count-- > 0);
    if (candidate->is_unchoked && !std::exchange(candidate->is_optimistic, true)) {
      candidate->optimistic_time = loop_.now();
    }
  }
}

}  // namespace playhead::sim
