#include "planner/remux_scheduler.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const TimePoint scheduling_time(100s);
const Priority waiting{Urgency::waiting, scheduling_time};
const Priority run_ahead{Urgency::playback, scheduling_time + 30s};

SegmentKey make_key(std::int64_t index, const std::string& film = "film") {
  return {{FilmId(film), ProfileId("profile"), source_rendition}, SegmentIndex(index)};
}

std::vector<RemuxAssignment> assign(const std::vector<RemuxWork>& queued, const std::vector<RemuxSlotSnapshot>& slots) {
  return assign_remux_slots(queued, slots, false, scheduling_time);
}

TEST(RemuxSchedulerTest, WaitingViewerPrecedesAnyNumberOfSpeculativeJobs) {
  std::vector<RemuxWork> queued(1024, {make_key(1), {Urgency::speculative, scheduling_time - 1h}});
  queued.push_back({make_key(9), waiting});
  EXPECT_THAT(assign(queued, {{.job = waiting}, {}}), ElementsAre(RemuxAssignment{1024, 1}));
}

TEST(RemuxSchedulerTest, RunAheadLeavesHalfOfTheSlotsToUrgentJobs) {
  const std::vector<RemuxSlotSnapshot> slots{{.job = run_ahead}, {.job = run_ahead}, {}, {}};
  EXPECT_THAT(assign({{make_key(1), run_ahead}}, slots), IsEmpty());
  EXPECT_THAT(assign({{make_key(1), {Urgency::playback, scheduling_time + 1s}}}, slots),
              ElementsAre(RemuxAssignment{0, 2}));
}

TEST(RemuxSchedulerTest, RunAheadLeavesTheCoresToAnAwaitedEncoder) {
  const std::vector<RemuxWork> queued{{make_key(1), run_ahead}, {make_key(9), waiting}};
  EXPECT_THAT(assign_remux_slots(queued, std::vector<RemuxSlotSnapshot>(4), true, scheduling_time),
              ElementsAre(RemuxAssignment{1, 0}));
}

TEST(RemuxSchedulerTest, BlockedJobIsPreemptedOnlyByOneThatHasItsSourceAndNoFreeSlot) {
  const RemuxSlotSnapshot blocked{.job = waiting, .is_preemptible = true};
  EXPECT_THAT(assign({{make_key(1), run_ahead}}, {blocked, blocked}), ElementsAre(RemuxAssignment{0, 0}));
  EXPECT_THAT(assign({{make_key(1), run_ahead}}, {blocked, {}}), ElementsAre(RemuxAssignment{0, 1}));
  EXPECT_THAT(assign({{make_key(1), waiting, false}}, {blocked, blocked}), IsEmpty());
  EXPECT_THAT(assign({{make_key(1), waiting, false}}, {blocked, {}}), ElementsAre(RemuxAssignment{0, 1}));
}

TEST(RemuxSchedulerTest, JobPrefersTheSlotOfItsPredecessorAndThenOneWithItsFilm) {
  const std::vector<RemuxSlotSnapshot> slots{{make_key(4, "other")}, {make_key(90)}, {make_key(4)}};
  EXPECT_THAT(assign({{make_key(5), waiting}, {make_key(6), waiting}}, slots),
              ElementsAre(RemuxAssignment{0, 2}, RemuxAssignment{1, 1}));
}

TEST(RemuxSchedulerTest, UnsavedSegmentWaitsForItsSlotOnlyUntilTheAffinityTimeout) {
  const std::vector<RemuxSlotSnapshot> slots{{make_key(90), waiting}, {}};
  const auto make_work = [](Priority priority) {
    return RemuxWork{.key = make_key(5), .priority = priority, .slot = 0};
  };
  EXPECT_THAT(assign({make_work({Urgency::playback, scheduling_time})}, slots), IsEmpty());
  EXPECT_THAT(assign({make_work({Urgency::playback, scheduling_time - remux_affinity_timeout})}, slots),
              ElementsAre(RemuxAssignment{0, 1}));
  EXPECT_THAT(assign({make_work(waiting)}, slots), ElementsAre(RemuxAssignment{0, 1}));
}

TEST(RemuxSchedulerTest, OwnerKeepsUrgentSegmentsUntilItsPoolIsTheBottleneck) {
  EXPECT_TRUE(should_remux_at_replica({true, true, 0}, run_ahead, scheduling_time));
  EXPECT_FALSE(should_remux_at_replica({true, false, 1}, run_ahead, scheduling_time));
  EXPECT_FALSE(should_remux_at_replica({true, true, 1}, waiting, scheduling_time));
  EXPECT_TRUE(should_remux_at_replica({true, false, 2}, waiting, scheduling_time));
  EXPECT_FALSE(should_remux_at_replica({false, false, 9}, waiting, scheduling_time));
}

}  // namespace
}  // namespace playhead
