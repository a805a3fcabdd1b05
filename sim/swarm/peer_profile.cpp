#include "sim/swarm/peer_profile.hpp"

#include <algorithm>
#include <numbers>
#include <span>

#include "core/hash.hpp"
#include "sim/film/big_endian.hpp"

namespace playhead::sim {
namespace {

constexpr double partial_piece_fraction = 0.6;
constexpr double rate_amplitude = 0.3;

/// Returns a value that is uniform in [0, 1] over keys and seeds.
double hash_to_fraction(std::string_view key, std::uint64_t seed) {
  return static_cast<double>(compute_checksum(key, seed)) * 0x1p-64;
}

/// The kinds overlap only if their fractions sum to more than 1. `generator` is a copy, so that the fractions change no
/// other draw.
void assign_protocol_variants(std::vector<PeerProfile>& profiles, const SwarmSpec& spec, std::mt19937_64 generator) {
  std::vector<std::reference_wrapper<PeerProfile>> shuffled(profiles.begin(), profiles.end());
  std::ranges::shuffle(shuffled, generator);
  std::size_t index = 0;
  for (const auto& [flag, fraction] : {std::pair(&PeerProfile::skips_requests, spec.skipping_fraction),
                                       std::pair(&PeerProfile::requires_whole_blocks, spec.whole_block_fraction),
                                       std::pair(&PeerProfile::is_super_seeding, spec.super_seeding_fraction)}) {
    for (std::size_t count = count_peers(fraction, profiles.size()); count > 0; --count) {
      shuffled[index++ % shuffled.size()].get().*flag = true;
    }
  }
}

}  // namespace

bool PeerProfile::has_piece(std::int64_t piece_index) const {
  return is_seeder || is_super_seeding ||
         hash_to_fraction(encode_big_endian<8>(piece_index), seed) < partial_piece_fraction;
}

double PeerProfile::get_rate_factor(TimePoint time) const {
  const double period_s = std::lerp(10.0, 30.0, hash_to_fraction("period", seed));
  const double cycles = to_seconds(time.time_since_epoch()) / period_s + hash_to_fraction("phase", seed);
  return 1 + rate_amplitude * std::sin(2 * std::numbers::pi * cycles);
}

std::size_t count_peers(double fraction, std::size_t peer_count) {
  return fraction > 0 ? std::max(1L, std::lround(fraction * static_cast<double>(peer_count))) : 0;
}

std::vector<PeerProfile> draw_peer_profiles(const SwarmSpec& spec, std::mt19937_64& generator) {
  std::vector<PeerProfile> profiles(spec.peer_count);
  std::normal_distribution normal;
  double total_weight = 0;
  for (PeerProfile& profile : profiles) {
    profile.rate_share = std::exp(spec.upload_sigma * normal(generator));
    total_weight += profile.rate_share;
  }
  for (const auto& [flag, fraction] : {std::pair(&PeerProfile::is_seeder, spec.seeder_fraction),
                                       std::pair(&PeerProfile::is_corrupt, spec.corrupt_fraction),
                                       std::pair(&PeerProfile::is_delayed, spec.delayed_fraction)}) {
    std::ranges::shuffle(profiles, generator);
    for (PeerProfile& profile : std::span(profiles).first(count_peers(fraction, spec.peer_count))) {
      profile.*flag = true;
    }
  }
  // The delayed peers are now first, so the two kinds overlap only if their fractions sum to more than 1.
  for (PeerProfile& profile : std::span(profiles).last(count_peers(spec.bursty_fraction, spec.peer_count))) {
    profile.is_bursty = true;
  }
  assign_protocol_variants(profiles, spec, generator);
  profiles.insert(profiles.end(), count_peers(spec.stalling_fraction, spec.peer_count),
                  {.is_seeder = true, .is_stalling = true});
  for (PeerProfile& profile : profiles) {
    profile.rate_share /= total_weight;
    draw_peer_identity(profile, spec, generator);
  }
  return profiles;
}

void draw_peer_identity(PeerProfile& profile, const SwarmSpec& spec, std::mt19937_64& generator) {
  profile.rtt = from_seconds(std::uniform_real_distribution(spec.rtt_ms.minimum, spec.rtt_ms.maximum)(generator) / 1e3);
  profile.seed = generator();
}

}  // namespace playhead::sim
