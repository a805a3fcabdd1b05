#include "swarm/discovery/tracker_list.hpp"

#include <gmock/gmock.h>

#include "support/error_matchers.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// A tracker's URL is its name. Every tracker works unless it is in `failing_trackers`.
class TrackerListTest : public testing::Test, TrackerList::Listener {
 protected:
  ~TrackerListTest() override { loop.shut_down(); }

  /// Without `tiers`, it passes the previous ones, as the next membership of the same torrent does.
  void join(const std::vector<std::vector<std::string>>& tiers = {}) {
    tiers_ = tiers.empty() ? tiers_ : tiers;
    trackers.add_tiers(tiers_);
    trackers.join(*this);
  }

  /// Returns the announces of the next `duration`, as "name:event".
  std::vector<std::string> advance(Duration duration) {
    for (const TimePoint end = time.now() + duration; time.now() < end; time.advance(500ms)) {
      trackers.update();
    }
    return std::exchange(announces_, {});
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  TrackerList trackers{loop, "hash", std::bind_front(&TrackerListTest::announce, this)};
  AnnounceReply reply{.interval = 30min, .minimum_interval = 15min};
  std::set<std::string> failing_trackers;
  std::set<std::string> silent_trackers;
  /// They refuse with a `min interval` of 90 minutes.
  std::set<std::string> refusing_trackers;
  TransferCounters reported_counters;
  int change_count = 0;
  int peer_list_count = 0;
  std::string failure_message;

 private:
  Task<AnnounceReply> announce(AnnounceRequest request, std::stop_token stop) {
    const std::array events{"", "completed", "started", "stopped"};
    announces_.push_back(request.url + ":" + events.at(static_cast<std::size_t>(request.event)));
    reported_counters = request.counters;
    co_await loop.sleep_for(silent_trackers.contains(request.url) ? 30s : 100ms, std::move(stop));
    if (failing_trackers.contains(request.url) || silent_trackers.contains(request.url)) {
      throw Error(ErrorCode::timeout, "no reply");
    }
    const AnnounceReply refusal{.failure_reason = "unknown passkey", .minimum_interval = 90min};
    co_return refusing_trackers.contains(request.url) ? refusal : reply;
  }

  void on_tracker_peers(const std::vector<Endpoint>& /*peers*/) override { ++peer_list_count; }
  void on_tracker_change() override { ++change_count; }
  void on_tracker_failure(const Error& error) override { failure_message = error.what(); }

  std::vector<std::string> announces_;
  std::vector<std::vector<std::string>> tiers_;
};

TEST_F(TrackerListTest, AnnouncesAtTheIntervalAndNeverWithinTheMinimumInterval) {
  join({{"a"}});
  EXPECT_THAT(advance(30min), ElementsAre("a:started"));
  EXPECT_THAT(advance(2s), ElementsAre("a:"));

  trackers.set_starved(true);
  trackers.request_peers();

  EXPECT_THAT(advance(15min - 3s), IsEmpty());
  EXPECT_THAT(advance(3s), ElementsAre("a:"));
}

TEST_F(TrackerListTest, AFailureReasonIsReportedWithoutThePasskeysThatItRepeats) {
  reply.failure_reason =
      "passkey ABCDEFGHIJ (abcdefg...) in /announce?key=k%3Asecret9 of hunter2 is now 0123456789abcdef0123";
  join({{"http://ada:hunter2@tracker.example/abcdefghij/announce?passkey=secret9"}});
  advance(1s);
  EXPECT_EQ(failure_message,
            "tracker tracker.example: passkey [redacted] ([redacted]...) in /announce?key=[redacted] of [redacted] is "
            "now [redacted]");
}

TEST_F(TrackerListTest, APrivateTorrentPassesSilentTrackersQuicklyAndStaysWithTheOneThatReplies) {
  silent_trackers = {"a", "b", "c"};
  trackers.set_private();
  join({{"a"}, {"b"}, {"c"}, {"d"}, {"e"}});

  EXPECT_THAT(advance(4s), ElementsAre("a:started", "b:started", "c:started", "d:started"));
  EXPECT_THAT(advance(31min), ElementsAre("d:"));
  EXPECT_EQ(change_count, 0);
}

TEST_F(TrackerListTest, ReplacesItsAnnounceAtOnceAfterARestart) {
  join({{"a"}});
  advance(1s);

  trackers.restart();

  EXPECT_THAT(advance(10min), ElementsAre("a:stopped", "a:started"));
}

TEST_F(TrackerListTest, BacksOffToAMinuteWhileStarvedWithoutAMinimumInterval) {
  reply.minimum_interval.reset();
  trackers.set_starved(true);
  join({{"a"}});

  EXPECT_EQ(advance(6s).size(), 2);
  advance(2min);
  EXPECT_THAT(advance(10min).size(), testing::AllOf(testing::Ge(10), testing::Le(20)));
}

TEST_F(TrackerListTest, ATrackerThatTheNextMembershipLacksGetsOnlyStopped) {
  join({{"old"}, {"same"}});
  advance(3s);
  trackers.leave(1min);

  join({{"new"}, {"same"}});

  EXPECT_THAT(advance(3s), UnorderedElementsAre("new:started", "old:stopped"));
  EXPECT_THAT(advance(31min), UnorderedElementsAre("new:", "same:"));
}

TEST_F(TrackerListTest, JoiningAgainSoonCostsNoAnnounce) {
  join({{"a"}});
  advance(3s);

  trackers.leave(1min);
  EXPECT_THAT(advance(10s), IsEmpty());
  join({{"a"}});
  EXPECT_THAT(advance(2min), IsEmpty());

  trackers.leave(1min);
  EXPECT_FALSE(trackers.is_finished());
  EXPECT_THAT(advance(62s), ElementsAre("a:stopped"));
  EXPECT_TRUE(trackers.is_finished());
}

TEST_F(TrackerListTest, CountsFromTheStartedEventAndReportsCompletionOnce) {
  trackers.get_counters() = {.uploaded = 1, .downloaded = 2, .left = 100};
  join({{"a"}});
  advance(1s);
  EXPECT_EQ(reported_counters, TransferCounters(0, 0, 100));

  trackers.get_counters() = {.uploaded = 31, .downloaded = 102, .left = 0};

  EXPECT_THAT(advance(61min), ElementsAre("a:completed", "a:"));
  EXPECT_EQ(reported_counters, TransferCounters(30, 100, 0));
}

TEST_F(TrackerListTest, APublicTorrentUsesOneTrackerOfEachTierUntilItStarves) {
  failing_trackers = {"b1", "b2"};
  join({{"a1", "a2"}, {"b1", "b2", "b3"}});

  const std::vector<std::string> first_announces = advance(5s);
  const bool is_a1_first = std::ranges::count(first_announces, "a1:started") > 0;
  EXPECT_THAT(advance(31min), UnorderedElementsAre(is_a1_first ? "a1:" : "a2:", "b3:"));

  trackers.set_starved(true);
  EXPECT_THAT(advance(1s), UnorderedElementsAre(is_a1_first ? "a2:started" : "a1:started", "b1:started", "b2:started"));
}

TEST_F(TrackerListTest, APrivateTorrentChangesItsTrackerOnlyAfterAFailure) {
  trackers.set_private();
  trackers.set_starved(true);
  join({{"a"}, {"b"}, {"c"}});
  EXPECT_THAT(advance(16min), ElementsAre("a:started", "a:"));
  EXPECT_EQ(change_count, 0);

  failing_trackers = {"a"};
  EXPECT_THAT(advance(15min), ElementsAre("a:", "b:started", "a:stopped"));
  EXPECT_EQ(change_count, 1);

  failing_trackers = {};
  EXPECT_THAT(advance(15min), ElementsAre("b:"));
}

TEST_F(TrackerListTest, APrivateTorrentWithoutAnyPeerTriesEachTrackerWithinItsMinimumInterval) {
  trackers.set_private();
  trackers.set_starved(true);
  trackers.set_peerless(true);
  join({{"a"}, {"b"}});
  EXPECT_THAT(advance(12s), ElementsAre("a:started", "b:started", "a:stopped"));
  EXPECT_THAT(advance(14min), IsEmpty());
  EXPECT_THAT(advance(50s), ElementsAre("a:started", "b:stopped"));

  trackers.set_peerless(false);
  EXPECT_THAT(advance(16min), ElementsAre("a:"));
}

TEST_F(TrackerListTest, APrivateTorrentStaysWithATrackerThatHasSuppliedAPeer) {
  trackers.set_private();
  reply.peers = {Endpoint()};
  join({{"a"}, {"b"}});
  advance(5s);
  trackers.set_starved(true);
  trackers.set_peerless(true);
  EXPECT_THAT(advance(16min), ElementsAre("a:"));
}

TEST_F(TrackerListTest, APrivateTorrentKeepsItsPeersAndMinimumIntervalBesideEmptyAndFailingTrackers) {
  trackers.set_private();
  trackers.set_starved(true);
  trackers.set_peerless(true);
  reply.peers = {Endpoint()};
  join({{"a"}, {"b"}});
  advance(1s);
  reply = {.interval = 1min};
  EXPECT_THAT(advance(11s), testing::Contains("b:started"));
  failing_trackers = {"b"};
  EXPECT_THAT(advance(14min), testing::Not(testing::Contains("a:started")));
  EXPECT_THAT(advance(2min), testing::Contains("a:started"));
  EXPECT_EQ(change_count, 0);
}

TEST_F(TrackerListTest, APrivateTorrentResumesTheRotationAfterTwoRepliesWithoutAConnection) {
  trackers.set_private();
  reply.peers = {Endpoint()};
  join({{"a"}, {"b"}});
  advance(5s);
  trackers.set_starved(true);
  trackers.set_peerless(true);
  EXPECT_THAT(advance(31min), ElementsAre("a:", "a:", "b:started", "a:stopped"));
}

TEST_F(TrackerListTest, ARemovedPrivateTrackerDoesNotHideThePeersOfATrackerThatFailedOnce) {
  trackers.set_private();
  join({{"old"}});
  advance(3s);
  trackers.leave(1min);
  silent_trackers = {"old"};
  failing_trackers = {"new"};
  join({{"new"}});
  EXPECT_THAT(advance(1s), ElementsAre("new:started", "old:stopped"));

  failing_trackers = {};
  peer_list_count = 0;

  EXPECT_THAT(advance(20s), ElementsAre("new:started"));
  EXPECT_EQ(peer_list_count, 1);
}

TEST_F(TrackerListTest, BacksOffWhileEveryTrackerFails) {
  failing_trackers = {"a", "b"};
  join({{"a", "b"}});

  EXPECT_EQ(advance(4s).size(), 2);
  EXPECT_LE(advance(1h).size(), 2 * 12);
}

TEST_F(TrackerListTest, ARefusalWithAMinimumIntervalDoesNotBlockATrackerThatRecovers) {
  refusing_trackers = {"a"};
  failing_trackers = {"b"};
  trackers.set_private();
  join({{"a"}, {"b"}});
  EXPECT_THAT(advance(2s), ElementsAre("a:started", "b:started"));

  failing_trackers = {};

  EXPECT_THAT(advance(20s), ElementsAre("b:started"));
  EXPECT_THAT(advance(100min), ElementsAre("b:", "b:", "b:"));
}

TEST_F(TrackerListTest, ALongBackoffDoesNotBlockATrackerThatRecovers) {
  failing_trackers = {"a", "b"};
  trackers.set_private();
  join({{"a"}});
  advance(3h);
  while (advance(1s).empty()) {
  }
  trackers.add_tiers({{"b"}});
  EXPECT_THAT(advance(2s), ElementsAre("b:started"));

  failing_trackers = {"a"};

  EXPECT_THAT(advance(20s), ElementsAre("b:started"));
}

TEST(ParseHttpAnnounceReply, ReadsEveryFormOfThePeerList) {
  const auto list_peers = [](const std::string& body) {
    std::vector<std::string> peers;
    std::ranges::transform(parse_http_announce_reply(body).peers, std::back_inserter(peers), format_endpoint);
    return peers;
  };

  EXPECT_THAT(list_peers("d5:peers8:ABCD\x01\x02xx6:peers618:" + std::string(15, 0) + "\x01\x01\x03" + "e"),
              ElementsAre("65.66.67.68:258", "[::1]:259"));
  EXPECT_THAT(list_peers("d5:peersld2:ip7:1.2.3.44:porti5eed2:ip4:name4:porti6eei7eee"), ElementsAre("1.2.3.4:5"));
  EXPECT_THAT([] { parse_http_announce_reply("<html>"); }, throws_error(ErrorCode::protocol_mismatch));
}

}  // namespace
}  // namespace playhead
