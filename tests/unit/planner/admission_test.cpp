#include "planner/admission.hpp"

#include <gtest/gtest.h>

#include "planner/fair_share.hpp"

namespace playhead {
namespace {

TEST(AdmissionTest, EstablishedViewersHaveReservedCapacity) {
  const HostLoad load{
      .core_count = 4, .slot_count = 3, .committed_core_count = 3, .run_count = 3, .buffered_cpu_s = 60};
  EXPECT_FALSE(load.can_admit({.core_count = 0.55}));
  EXPECT_TRUE(load.can_admit({.core_count = 0.55, .is_established = true}));
  EXPECT_FALSE(load.can_admit({.core_count = 1, .is_established = true}));
}

TEST(AdmissionTest, LowestRenditionTakesWhatEstablishedViewersMustLeave) {
  const HostLoad load{
      .core_count = 4, .slot_count = 3, .committed_core_count = 3.6, .run_count = 4, .buffered_cpu_s = 60};
  EXPECT_FALSE(load.can_admit({.core_count = 0.35, .is_established = true}));
  EXPECT_TRUE(load.can_admit({.core_count = 0.25}));
}

TEST(AdmissionTest, CostliestOfEqualRunsIsThrottled) {
  HostLoad load{.core_count = 1.8, .slot_count = 3};
  for (const double core_count : {0.55, 1.0, 0.35}) {
    load.add_run({core_count}, false);
  }
  EXPECT_EQ(find_excess_run(load), 1);
  load.buffered_cpu_s = 10;
  EXPECT_EQ(find_excess_run(load), std::nullopt);
}

TEST(AdmissionTest, PoolAdmitsANewcomerToAFreeSlotOrAtLowLoad) {
  const auto can_admit_newcomer = [](const HostLoad& first, const HostLoad& second) {
    return can_pool_admit({{HostId("first"), first}, {HostId("second"), second}}, {.core_count = 1});
  };
  EXPECT_TRUE(can_admit_newcomer({4, 3, 3, 3}, {4, 3, 2, 2}));
  EXPECT_FALSE(can_admit_newcomer({4, 3, 3.5, 4}, {4, 3, 2, 2}));
  EXPECT_TRUE(can_admit_newcomer({4, 3, 1.8, 4}, {4, 3, 1.8, 4}));
  EXPECT_FALSE(can_admit_newcomer({4, 3, 2, 4}, {4, 3, 2, 4}));
}

TEST(AdmissionTest, PoolLimitDoesNotApplyToTheLowestRendition) {
  const std::map<HostId, HostLoad> pool{{HostId("first"), {4, 3, 2.8, 5}}, {HostId("second"), {4, 3, 2.8, 5}}};
  EXPECT_TRUE(can_pool_admit(pool, {.core_count = 0.25}));
  EXPECT_FALSE(can_pool_admit(pool, {.core_count = 0.35}));
}

TEST(AdmissionTest, FreeSlotIsPreferredOnlyWithHeadroom) {
  const HostLoad with_free_slot{.core_count = 3.5, .slot_count = 3, .committed_core_count = 2, .run_count = 2};
  const HostLoad with_cheap_runs{.core_count = 3.5, .slot_count = 3, .committed_core_count = 1.2, .run_count = 3};
  EXPECT_TRUE(with_free_slot.is_less_loaded_than(with_cheap_runs, {.core_count = 0.55}));
  EXPECT_TRUE(with_cheap_runs.is_less_loaded_than(with_free_slot, {.core_count = 1, .is_established = true}));
}

TEST(AdmissionTest, UnavailableCoresAreAdmittedToNobody) {
  const HostLoad load{.core_count = 4,
                      .slot_count = 3,
                      .committed_core_count = 2,
                      .run_count = 2,
                      .unavailable_core_count = 1,
                      .buffered_cpu_s = 60};
  EXPECT_FALSE(load.can_admit({.core_count = 0.55}));
  EXPECT_TRUE(load.can_admit({.core_count = 0.55, .is_established = true}));
  EXPECT_FALSE(load.can_admit({.core_count = 1, .is_established = true}));
}

TEST(AdmissionTest, HostAdmitsNoRunThatItWouldThrottle) {
  for (const double unavailable_core_count : {0.0, 0.3, 1.0}) {
    for (const double buffered_cpu_s : {0, 3, 100}) {
      HostLoad load{.core_count = 4,
                    .slot_count = 3,
                    .unavailable_core_count = unavailable_core_count,
                    .buffered_cpu_s = buffered_cpu_s};
      for (const RunLoad run{.core_count = 0.25, .is_established = true}; load.can_admit(run);) {
        load.add_run(run, false);
        EXPECT_EQ(find_excess_run(load), std::nullopt) << load.committed_core_count << " cores";
      }
    }
  }
}

TEST(AdmissionTest, IdleHostAdmitsARunBeyondItsCores) {
  EXPECT_TRUE((HostLoad{.core_count = 1, .slot_count = 1}.can_admit({.core_count = 2})));
}

TEST(LowestRungTest, MayUseTheReserveAlsoIfItsSourceIsCostlyToDecode) {
  HostLoad host{.core_count = 4, .slot_count = 3};
  host.add_run({3}, false);
  const auto can_admit = [&](const char* rendition, double cost) {
    const playhead::Run run{.rendition = RenditionId(rendition), .demands = {{.urgency = Urgency::waiting}}};
    return host.can_admit(estimate_run_load(run, cost, TimePoint()));
  };
  EXPECT_TRUE(can_admit("360p", 0.48));
  EXPECT_FALSE(can_admit("480p", 0.48));
  EXPECT_FALSE(can_admit("360p", 0.7));
}

}  // namespace
}  // namespace playhead
