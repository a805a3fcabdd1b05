#include "planner/fair_share.hpp"

#include <ranges>

namespace playhead {
namespace {

/// Absorbs rounding errors, so that equal shares compare as equal.
constexpr double share_tolerance = 1e-6;

void add_share(const RunLoad& run, double sign, MemberShares& shares) {
  if (run.member != AccountId()) {
    shares[run.member].core_count += sign * run.core_count;
    shares[run.member].stream_count += sign * std::max(run.rate, 1.0) * run.share;
  }
}

/// Returns the cores of `member`, or 0 if it has at most one stream.
double get_yieldable_core_count(const MemberShares& shares, const AccountId& member) {
  const auto share = shares.find(member);
  return share != shares.end() && share->second.stream_count > 1 + share_tolerance ? share->second.core_count : 0;
}

/// Returns the run that yields first among those that are `is_eligible`.
std::optional<std::size_t> find_first_to_yield(std::span<const RunLoad> runs, const MemberShares& shares,
                                               const std::function<bool(const RunLoad&)>& is_eligible) {
  std::optional<std::tuple<double, double, double, std::size_t>> first;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (const RunLoad& run = runs[index]; run.core_count > 0 && is_eligible(run)) {
      first = std::max(first, {{get_yieldable_core_count(shares, run.member), run.rate, run.core_count, index}});
    }
  }
  return first ? std::optional(std::get<3>(*first)) : std::nullopt;
}

}  // namespace

void add_member_shares(const HostLoad& host, MemberShares& shares) {
  for (const RunLoad& run : host.runs) {
    add_share(run, 1, shares);
  }
}

std::optional<std::vector<std::size_t>> select_yielding_runs(HostLoad host, MemberShares shares,
                                                             const RunLoad& claimant) {
  add_member_shares(host, shares);
  const double claimed_core_count = shares[claimant.member].core_count + claimant.core_count;
  const auto yields_to_claimant = [&](const RunLoad& run) {
    if (run.member == claimant.member) {
      return run.member != AccountId() && run.rate > std::max(claimant.rate, 1.0) &&
             run.core_count > claimant.core_count;
    }
    return get_yieldable_core_count(shares, run.member) > claimed_core_count + share_tolerance;
  };
  std::vector<std::size_t> yielding;
  do {
    const std::optional<std::size_t> index = find_first_to_yield(host.runs, shares, yields_to_claimant);
    if (!index) {
      return std::nullopt;
    }
    if (host.can_admit(claimant)) {
      break;
    }
    RunLoad& run = host.runs[yielding.emplace_back(*index)];
    add_share(run, -1, shares);
    host.committed_core_count -= std::exchange(run.core_count, 0);
    --host.run_count;
  } while (!host.can_admit(claimant));
  return yielding;
}

std::optional<std::size_t> find_excess_run(const HostLoad& host) {
  if (host.committed_core_count <= host.get_sustainable_core_count() ||
      std::ranges::count_if(host.runs, [](const RunLoad& run) { return run.core_count > 0; }) <= 1) {
    return std::nullopt;
  }
  MemberShares shares;
  add_member_shares(host, shares);
  return find_first_to_yield(host.runs, shares, [](const RunLoad&) { return true; });
}

bool is_demand_throttled(const SegmentDemand& demand, const RunLoad& throttled) {
  return demand.rate >= throttled.rate && (throttled.member == AccountId() || demand.member == throttled.member);
}

}  // namespace playhead
