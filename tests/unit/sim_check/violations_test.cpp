#include "history_fixture.hpp"

namespace playhead::sim {
namespace {

using testing::IsEmpty;
using ViolationsTest = HistoryFixture;

TEST_F(ViolationsTest, ReportsEachAnswerThatDiffersFromTheReference) {
  const ReferenceFilm reference(film.content, {});
  const auto checksum = compute_checksum(reference.make_segment(RenditionId("360p"), SegmentIndex(0)).view());
  presave_segments(2);
  add_request(1, 2, {{"checksum", checksum}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_request(3, 4, {{"checksum", checksum + 1}});
  add_request(3, 4, {{"checksum", checksum}, {"index", 1}});
  add_request(3, 4, {{"checksum", checksum}, {"index", -1}, {"kind", "init"}});
  EXPECT_EQ(count_violations(), (Violations{{"wrong_bytes", 3}}));
}

TEST_F(ViolationsTest, ReportsAnAbortedResponseWithWrongOrStaleBytes) {
  const Bytes segment = ReferenceFilm(film.content, {}).make_segment(RenditionId("360p"), SegmentIndex(0));
  const auto add_aborted_request = [&](std::size_t size, double last_chunk_time) {
    add_request(1, 9,
                {{"status", 0},
                 {"generation", 1},
                 {"prefix_size", size},
                 {"last_chunk_time", last_chunk_time},
                 {"prefix_checksum", compute_checksum(segment.view().substr(0, 100))}});
  };
  add_request(2, 3, {{"kind", "statement"}, {"generation", 2}});
  add_aborted_request(100, 2);
  EXPECT_THAT(count_violations(), IsEmpty());

  add_aborted_request(101, 2);
  add_aborted_request(100, 5);
  EXPECT_EQ(count_violations(), (Violations{{"wrong_bytes", 1}, {"stale_served", 1}}));
}

TEST_F(ViolationsTest, ReportsAStartOutsideItsToleranceAndAPlaylistWithAnotherTimeline) {
  add_event(1, "start_chosen", {{"target_s", 100}, {"tolerance_s", 15}, {"position_s", 85}});
  add_request(1, 2, {{"kind", "playlist"}, {"matches_timeline", true}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(3, "start_chosen", {{"target_s", 100}, {"tolerance_s", 15}, {"position_s", 115.01}});
  add_request(3, 4, {{"kind", "playlist"}, {"matches_timeline", false}});
  EXPECT_EQ(count_violations(), (Violations{{"wrong_bytes", 2}}));
}

TEST_F(ViolationsTest, ReportsASavedSegmentThatIsMissingFromItsHost) {
  save_segment(1, 0);
  add_segments(end_time, "store_contents", 1);
  EXPECT_THAT(count_violations(), IsEmpty());

  save_segment(2, 1);
  add_segments(end_time, "store_contents", 2, 1);
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));
}

TEST_F(ViolationsTest, ReportsAServedSegmentThatNoHostHas) {
  add_request(1, 2);
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));
}

TEST_F(ViolationsTest, AllowsUnsavedSourceOnlyOfAKeptFilm) {
  add_event(1.5, "segment_remuxed", {{"rendition", "source"}, {"index", 0}});
  add_request(1, 2, {{"rendition", "source"}});
  add_event(0, "source_at_risk", {{"state", "fetching"}});
  add_event(0, "source_replicated", {{"film", "other"}});
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));

  film.is_kept = true;
  EXPECT_THAT(count_violations(), IsEmpty());

  film.is_kept = false;
  add_event(1, "source_replicated");
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(1.5, "segment_remuxed", {{"index", 0}});
  add_request(1, 2);
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));
}

TEST_F(ViolationsTest, AllowsEvictionOnlyUnderAQuota) {
  save_segment(1, 0);
  add_event(2, "segment_removed", {{"index", 0}, {"reason", "evicted"}});
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));

  run.has_store_quota = true;
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(ViolationsTest, AllowsAFailedChecksumOnlyAfterInjectedCorruption) {
  save_segment(1, 0);
  add_event(3, "segment_removed", {{"index", 0}, {"reason", "checksum"}});
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));

  add_event(2, "segment_corrupted", {{"index", 0}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(ViolationsTest, RequiresAMovedSegmentOnAnotherHost) {
  save_segment(1, 0);
  add_event(2, "segment_removed", {{"index", 0}, {"reason", "moved"}});
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 1}}));

  add_segments(end_time, "store_contents", 1, 1);
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(ViolationsTest, RequiresOnlyThePresavedSegmentsOnAnOldDisk) {
  add_segments(-1, "presaved", 2);
  save_segment(1, 5);
  add_event(2, "disk_replaced", {{"disk", "old"}});
  EXPECT_EQ(count_violations(), (Violations{{"lost_segment", 2}}));
}

TEST_F(ViolationsTest, ReportsBytesForARequestSentOrHeldAfterALaterGeneration) {
  presave_segments(1);
  add_request(9.9, 10, {{"kind", "statement"}, {"generation", 2}, {"host_index", 1}});
  add_request(9.95, 10.05);
  add_request(10.1, 10.2, {{"status", 503}});
  add_request(10.1, 10.2, {{"viewer", "other"}});
  add_request(10.1, 10.2, {{"generation", 2}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_request(10.001, 10.002);
  add_request(9, 12);
  EXPECT_EQ(count_violations(), (Violations{{"stale_served", 2}}));
}

TEST_F(ViolationsTest, ReportsMoreWorkersThanTheBudget) {
  add_event(1, "worker_count", {{"count", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(2, "worker_count", {{"count", 2}});
  EXPECT_EQ(count_violations(), (Violations{{"over_budget", 1}}));
}

TEST_F(ViolationsTest, ReportsAWorkerThatEncodesTwoSegmentsAtOnce) {
  add_statement(0);
  add_placement(0.1);
  encode_segment(1, 0);
  encode_segment(1.1, 1);
  EXPECT_EQ(count_violations(), (Violations{{"over_budget", 1}}));
}

TEST_F(ViolationsTest, ReportsAHoldOfOver15SecondsUnlessTheHostWasStopped) {
  add_request(1, 15.9, {{"status", 503}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_request(1, 16.1, {{"status", 0}});
  EXPECT_EQ(count_violations(), (Violations{{"hold_exceeded", 1}}));

  add_fault(2, 10, "pause_host");
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(ViolationsTest, ReportsARefusalThatIsNotRetryable) {
  add_request(1, 2, {{"purpose", "play"}, {"status", 500}});
  EXPECT_EQ(count_violations(), (Violations{{"hold_exceeded", 1}}));
}

}  // namespace
}  // namespace playhead::sim
