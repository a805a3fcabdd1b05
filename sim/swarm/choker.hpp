#pragma once

#include <list>

#include "sim/swarm/uplink.hpp"

namespace playhead::sim {

/// Assigns one peer's upload slots as a seeding libtorrent 2.0 does, among its interested connections and the swarm's
/// leechers. A leecher has no socket: it is always interested, and uses its whole share of the uplink.
///
/// A free slot is given at once. Every 15 s the regular slots go to the fastest downloaders, except those that have had
/// 20 pieces and a minute. Every 30 s the optimistic slots, a fifth of all and at least one, go to those that had one
/// least recently.
class Choker {
 public:
  /// One downloader. It must be marked uninterested before it is destroyed.
  struct Candidate {
    /// Both are empty for a leecher.
    std::function<void(bool is_choked)> on_choke_changed;
    std::function<std::int64_t()> get_sent_size;

    bool is_unchoked = false;
    bool is_optimistic = false;
    TimePoint unchoke_time = TimePoint::min();
    TimePoint optimistic_time = TimePoint::min();
    std::int64_t counted_size = 0;
    double round_size = 0;
    double size_since_unchoke = 0;
  };

  /// The leechers begin in their steady state, and the rounds at a phase that `seed` determines.
  Choker(EventLoop& loop, const SwarmSpec& spec, std::int64_t piece_size, Uplink& uplink, std::uint64_t seed);
  Choker(const Choker&) = delete;
  Choker& operator=(const Choker&) = delete;

  /// Without slots, a connection is unchoked whether or not it is interested.
  bool has_slot_limit() const { return slot_count_.has_value(); }
  void set_interested(Candidate& candidate, bool is_interested);

 private:
  void set_unchoked(Candidate& candidate, bool is_unchoked);
  std::ptrdiff_t count_unchoked() const;
  int get_optimistic_slot_count() const { return std::max(1, *slot_count_ / 5); }
  void schedule_round(Duration delay);
  void measure_round();
  void assign_optimistic_slots();
  void assign_regular_slots();

  EventLoop& loop_;
  std::optional<int> slot_count_;
  std::int64_t piece_size_;
  Uplink& uplink_;
  std::minstd_rand generator_;
  std::list<Candidate> leechers_;
  std::vector<Candidate*> interested_;
  bool is_optimistic_round_ = false;
  Subscription round_timer_;
};

}  // namespace playhead::sim
