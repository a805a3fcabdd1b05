#include "edge/links/link_policy.hpp"

#include <list>
#include <random>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "media/ladder.hpp"

namespace playhead {
namespace {

using enum LinkDecision::Action;
using enum PlaybackState;

constexpr Duration tick = 10ms;

/// Segments of 2 s, and a keyframe every 10 s.
FilmInfo make_film_info() {
  FilmInfo info{{.frame_count = 1000 * 48}, build_video_ladder(1920, 1080)};
  TimelineCuts cuts;
  for (std::int64_t index = 0; index < 1000; ++index) {
    cuts.first_frames.push_back(48 * index);
    if (index % 5 == 0) {
      cuts.seek_points.emplace_back(index);
    }
  }
  info.timeline.set_cuts(std::move(cuts));
  info.renditions.push_back({.id = source_rendition, .bits_per_second = 8'000'000});
  info.renditions.push_back({.id = RenditionId("audio-0"), .kind = RenditionKind::audio});
  return info;
}

/// A policy in virtual time, with one encoder that follows its statements 40 s ahead at three times real time.
class LinkPolicyTest : public testing::Test {
 protected:
  struct Request {
    LinkPolicy::Ticket ticket;
    RenditionId rendition;
    SegmentIndex index;
    TimePoint received_at;
    LinkDecision::Action action = wait;
    bool has_ended = false;
    Duration delay{};
  };

  Request& begin_request(const std::string& rendition, int index, bool is_preview = false) {
    const RenditionId id(rendition);
    LinkRequest request = describe_link_request(info, id, SegmentIndex(index), is_saved(id, SegmentIndex(index)));
    request.is_preview = is_preview;
    Request& begun = requests_.emplace_back(policy.begin_request(request, now), id, SegmentIndex(index), now);
    update_request(begun);
    return begun;
  }

  void end_request(Request& request) {
    policy.end_request(request.ticket, now);
    request.has_ended = true;
  }

  void advance_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      now += tick;
      if (now >= policy.find_idle_time().value_or(TimePoint::max())) {
        record_statement(policy.advance_idle_playhead(now));
      }
      run_encoder();
      std::ranges::for_each(requests_, [this](Request& request) { update_request(request); });
    }
  }

  Request& fetch_segment(const std::string& rendition, int index) {
    Request& request = begin_request(rendition, index);
    while (!request.has_ended && now < request.received_at + 15s) {
      advance_time(tick);
    }
    EXPECT_TRUE(request.has_ended && request.action == serve) << rendition << " " << index;
    return request;
  }

  /// Continues playback with a buffer of `buffer_s`, and adds up the player's real stalls.
  void play_segment(const std::string& rendition, double buffer_s = 30, Duration transfer_time = 100ms) {
    if (playback_start) {
      advance_time(*playback_start + from_seconds(2 * next_index - buffer_s) - now);
    }
    fetch_segment(rendition, next_index);
    advance_time(transfer_time);
    const TimePoint start = now - 2s * next_index++;
    stalled_s += std::max(to_seconds(start - playback_start.value_or(start)), 0.0);
    playback_start = std::max(start, playback_start.value_or(start));
  }

  void play_segments(const std::string& rendition, int count, double buffer_s = 30, Duration transfer_time = 100ms) {
    for (int number = 0; number < count; ++number) {
      play_segment(rendition, buffer_s, transfer_time);
    }
  }

  /// A kept film's `source` needs no encoder.
  void save_source() {
    for (SegmentIndex index(0); index < info.timeline.get_end(); ++index) {
      saved.emplace(source_rendition, index);
    }
  }

  /// The last of `started_renditions` is the encoder's.
  std::vector<std::string> started_renditions;
  std::optional<Statement> statement;
  std::set<std::pair<RenditionId, SegmentIndex>> saved;
  FilmInfo info = make_film_info();
  LinkPolicy policy{RenditionId("720p"), true};
  TimePoint now{1h};
  int next_index = 0;
  std::optional<TimePoint> playback_start;
  double stalled_s = 0;

 private:
  bool is_saved(const RenditionId& rendition, SegmentIndex index) const { return saved.contains({rendition, index}); }

  void update_request(Request& request) {
    if (!request.has_ended && request.action == wait) {
      const LinkDecision decision = policy.decide_request(request.ticket, now);
      request.action = decision.action;
      request.delay = now - request.received_at;
      if (decision.statement) {
        record_statement(*decision.statement);
      }
    }
    if (!request.has_ended &&
        (request.action == refuse || (request.action == serve && is_saved(request.rendition, request.index)))) {
      end_request(request);
    }
  }

  void record_statement(const Statement& next) {
    if (!statement || statement->rendition != next.rendition) {
      started_renditions.push_back(next.rendition.value);
      encoded_time_ = -500ms;
    }
    statement = next;
    stated_at_ = now;
  }

  void run_encoder() {
    if (!statement) {
      return;
    }
    const double position_s = statement->get_position_after(now - stated_at_);
    SegmentIndex index = info.timeline.find_decoding_start(
        statement->rendition, info.timeline.find_segment(std::max(position_s, statement->needed_from_s.value_or(0))));
    while (is_saved(statement->rendition, index)) {
      ++index;
    }
    encoded_time_ += info.timeline.get_segment_start_s(index) <= position_s + 40 ? tick : Duration();
    if (encoded_time_ >= 670ms) {
      saved.insert({{statement->rendition, index}, {RenditionId("audio-0"), index}});
      encoded_time_ = {};
    }
  }

  std::list<Request> requests_;
  TimePoint stated_at_;
  Duration encoded_time_{};
};

using testing::ElementsAre;

TEST_F(LinkPolicyTest, FirstVideoRequestChoosesTheRenditionEvenIfAudioPrecedesIt) {
  const Request& audio = begin_request("audio-0", 0);
  advance_time(100ms);
  EXPECT_EQ(fetch_segment("360p", 0).delay, Duration());
  advance_time(tick);
  EXPECT_TRUE(audio.has_ended);
  EXPECT_THAT(started_renditions, ElementsAre("360p"));
}

TEST_F(LinkPolicyTest, AudioAloneIsMadeWithTheDefaultRendition) {
  fetch_segment("audio-0", 50);
  EXPECT_THAT(started_renditions, ElementsAre("720p"));
}

TEST_F(LinkPolicyTest, SwitchBeginsAtTheEndOfTheBufferWithoutAStall) {
  play_segments("1080p", 40);
  play_segment("480p");
  EXPECT_EQ(statement->state, playing);
  EXPECT_EQ(statement->needed_from_s, 80);
  play_segments("480p", 30);
  EXPECT_FALSE(saved.contains({RenditionId("480p"), SegmentIndex(39)}));
  EXPECT_THAT(started_renditions, ElementsAre("1080p", "480p"));
  EXPECT_EQ(stalled_s, 0);
}

TEST_F(LinkPolicyTest, AbandonedTransferIsReplacedAtOnce) {
  play_segments("1080p", 40);
  fetch_segment("1080p", 40);
  advance_time(1s);
  EXPECT_LE(fetch_segment("360p", 40).delay, 250ms);
}

TEST_F(LinkPolicyTest, SwitchThatJustFollowsThePlayersOwnRequestKeepsThePosition) {
  play_segments("720p", 40);
  fetch_segment("720p", 40);
  advance_time(40ms);
  EXPECT_LE(fetch_segment("360p", 40).delay, 4500ms);
  EXPECT_EQ(statement->needed_from_s, 80);
}

TEST_F(LinkPolicyTest, HopWaitsUnderTwoSeconds) {
  play_segments("720p", 40);
  play_segments("360p", 1);
  std::erase_if(saved, [](const auto& segment) { return segment.first.value == "720p"; });
  EXPECT_THAT(fetch_segment("720p", 41).delay, testing::AllOf(testing::Gt(1s), testing::Le(1500ms)));
}

TEST_F(LinkPolicyTest, AbandonedIntervalOfSourceIsReplacedAtOnce) {
  for (int index = 0; index < 20; ++index) {
    fetch_segment("source", index);
  }
  advance_time(1s);
  EXPECT_LE(fetch_segment("360p", 15).delay, 250ms);
  EXPECT_EQ(statement->needed_from_s, 30);
}

TEST_F(LinkPolicyTest, SwitchToSourceInsideAnIntervalKeepsThePosition) {
  play_segments("720p", 43);
  const double position_s = policy.get_position_s(now);
  EXPECT_LE(fetch_segment("source", 40).delay, 250ms);
  EXPECT_GE(statement->position_s, position_s);
}

TEST_F(LinkPolicyTest, SwitchWithAShortBufferOrAtASeekIsNotDelayed) {
  fetch_segment("360p", 0);
  EXPECT_EQ(fetch_segment("1080p", 0).delay, Duration());
  play_segments("1080p", 40);
  EXPECT_EQ(fetch_segment("480p", 500).delay, Duration());
  EXPECT_EQ(statement->position_s, 1000);
}

TEST_F(LinkPolicyTest, ProbeOfReceivedFilmTimeIsRefusedAndStartsNoEncoder) {
  play_segments("720p", 40);
  for (const int offset : {-14, -5, -1}) {
    const Request& probe = begin_request("1080p", next_index + offset);
    play_segments("720p", 3);
    EXPECT_EQ(probe.action, refuse) << offset;
  }
  const Request& preview = begin_request("360p", 700, true);
  play_segments("720p", 3);
  EXPECT_EQ(preview.action, refuse);
  EXPECT_THAT(started_renditions, ElementsAre("720p"));
}

TEST_F(LinkPolicyTest, RepeatedProbesOfTheLatestOrNextEntryStopMovingTheEncoder) {
  constexpr double buffer_s = 10;
  const std::array renditions{"480p", "720p", "1080p"};
  play_segments("360p", 20, buffer_s);
  const auto play_with_probes = [&](int count) {
    for (int number = 0; number < count; ++number) {
      advance_time(300ms + number % 4 * 400ms);
      begin_request(renditions.at(number % 3), next_index - number % 2);
      play_segment("360p", buffer_s);
    }
  };
  play_with_probes(15);
  const std::size_t start_count = started_renditions.size();
  play_with_probes(60);

  EXPECT_EQ(started_renditions.size(), start_count);
  EXPECT_EQ(started_renditions.back(), "360p");
  play_segments("720p", 20, buffer_s);
  EXPECT_EQ(started_renditions.back(), "720p");
  EXPECT_EQ(stalled_s, 0);
}

TEST_F(LinkPolicyTest, ProbeBetweenTwoBurstsOfRequestsIsRefused) {
  play_segments("720p", 40);
  advance_time(2s);
  const Request& probe = begin_request("1080p", 30);
  advance_time(2s);
  play_segments("720p", 2);
  EXPECT_EQ(probe.action, refuse);
  EXPECT_THAT(started_renditions, ElementsAre("720p"));
}

TEST_F(LinkPolicyTest, ProbeThatJustPrecedesThePlayersOwnRequestIsRefused) {
  play_segments("720p", 40);
  const Request& probe = begin_request("1080p", 40);
  advance_time(100ms);
  fetch_segment("720p", 40);
  advance_time(tick);
  EXPECT_EQ(probe.action, refuse);
  EXPECT_THAT(started_renditions, ElementsAre("720p"));
}

TEST_F(LinkPolicyTest, RepeatedStrayRequestsStopMovingThePlayheadAndALaterSeekIsServedAtOnce) {
  for (int index = 0; index < 15; ++index) {
    fetch_segment("720p", index);
  }
  for (int round = 0; round < 10; ++round) {
    const Request& stray = begin_request("720p", 500 + 10 * round);
    advance_time(2s);
    fetch_segment("720p", 15 + round);
    advance_time(tick);
    EXPECT_EQ(stray.action, round < 2 ? serve : refuse) << round;
  }
  for (int index = 25; index < 31; ++index) {
    advance_time(2s);
    fetch_segment("720p", index);
  }
  EXPECT_EQ(begin_request("720p", 900).action, serve);
}

TEST_F(LinkPolicyTest, ProbesBetweenSavedStrayRequestsStartNoEncoder) {
  play_segments("720p", 20);
  for (int round = 0; round < 20; ++round) {
    saved.emplace(RenditionId("720p"), SegmentIndex(500 + round));
    begin_request("720p", 500 + round);
    if (round % 6 == 1) {
      begin_request("1080p", next_index - 10);
    }
    play_segment("720p");
  }
  EXPECT_THAT(started_renditions, testing::Each("720p"));
}

TEST_F(LinkPolicyTest, ProbesBetweenStrayRequestsInSourceStartNoEncoder) {
  save_source();
  play_segments("source", 20);
  for (int round = 0; round < 40; ++round) {
    begin_request("source", 500 + round);
    if (round % 6 == 1) {
      begin_request("1080p", next_index - 14);
    }
    play_segment("source");
  }
  EXPECT_THAT(started_renditions, testing::Each("source"));
}

TEST_F(LinkPolicyTest, SwitchIsServedWhileAnIntervalOfSourceIsStillBeingSent) {
  save_source();
  play_segments("source", 21);
  const Request& request = begin_request("360p", 25);
  fetch_segment("source", 21);
  advance_time(2s);
  EXPECT_EQ(request.action, serve);
}

TEST_F(LinkPolicyTest, SavedProbeAnywhereMovesNothing) {
  play_segments("720p", 40);
  for (const int index : {0, 35, 42, 900}) {
    saved.insert({RenditionId("1080p"), SegmentIndex(index)});
    EXPECT_EQ(fetch_segment("1080p", index).delay, Duration());
    play_segment("720p");
    EXPECT_NEAR(policy.get_position_s(now), 2 * next_index - 22, 1) << index;
  }
  EXPECT_THAT(started_renditions, ElementsAre("720p"));
}

TEST_F(LinkPolicyTest, PlayerThatReplacesItsBufferIsDelayedOnce) {
  play_segments("360p", 40);
  EXPECT_LE(fetch_segment("1080p", 28).delay, 4500ms);
  EXPECT_EQ(fetch_segment("1080p", 29).delay, Duration());
}

TEST_F(LinkPolicyTest, PlayheadFollowsSavedSegmentsOfAnotherRendition) {
  play_segments("720p", 40);
  for (int index = 40; index < 50; ++index) {
    saved.insert({RenditionId("1080p"), SegmentIndex(index)});
  }
  play_segments("1080p", 9);
  EXPECT_TRUE(saved.contains({RenditionId("1080p"), SegmentIndex(50)}));
}

TEST_F(LinkPolicyTest, PlayheadThatHasYetToFollowSavedSegmentsDoesNotMove) {
  save_source();
  play_segments("source", 23);
  play_segments("360p", 2);
  const Statement before = *statement;
  for (int index = 25; index < 45; ++index) {
    fetch_segment("source", index);
  }
  EXPECT_EQ(Json(*statement), Json(before));
}

TEST_F(LinkPolicyTest, PlayheadFollowsAPlayerThatPausesAfterSavedSegmentsOfAnotherRendition) {
  save_source();
  play_segments("source", 23);
  play_segments("360p", 2);
  play_segments("source", 2);
  advance_time(12s);
  EXPECT_EQ(statement->rendition, source_rendition);
  advance_time(30s);
  EXPECT_EQ(statement->state, paused);
  EXPECT_THAT(started_renditions, ElementsAre("source", "360p", "source"));
}

TEST_F(LinkPolicyTest, ReturnToSourceAfterARefusalReleasesTheEncoderAtOnce) {
  save_source();
  play_segments("source", 20);
  Request& refused = begin_request("360p", 20);
  advance_time(300ms);
  ASSERT_EQ(statement->rendition.value, "360p");
  end_request(refused);
  fetch_segment("source", 20);
  EXPECT_EQ(statement->rendition, source_rendition);
}

TEST_F(LinkPolicyTest, EncoderContinuesWhileThePlayerAbandonsItsRequestsForALowerSource) {
  std::ranges::find(info.renditions, source_rendition, &Rendition::id)->bits_per_second = 500'000;
  save_source();
  play_segments("source", 20);
  for (int index = 20; index < 23; ++index) {
    Request& abandoned = begin_request("1080p", index);
    advance_time(300ms);
    end_request(abandoned);
    fetch_segment("source", index);
  }
  EXPECT_THAT(started_renditions, ElementsAre("source", "1080p"));
}

TEST_F(LinkPolicyTest, SwitchAfterAStallThatLookedLikeAPauseIsNotDelayed) {
  play_segments("720p", 40);
  for (int stall = 0; stall < 3; ++stall) {
    advance_time(45s);
    play_segment("720p");
    EXPECT_EQ(fetch_segment("360p", next_index - 1).delay, Duration()) << stall;
    play_segments("720p", 20);
  }
  EXPECT_GT(stalled_s, 30);
}

TEST_F(LinkPolicyTest, ProbeAfterAPauseIsRefused) {
  play_segments("720p", 40);
  advance_time(60s);
  *playback_start += 60s;
  play_segments("720p", 3);
  const Request& probe = begin_request("1080p", next_index - 14);
  play_segments("720p", 3);
  EXPECT_EQ(probe.action, refuse);
  EXPECT_THAT(started_renditions, ElementsAre("720p"));
}

TEST_F(LinkPolicyTest, SwitchWaitsForAHeldRequestAndKeepsTheOrderOfItsOwn) {
  play_segments("1080p", 5);
  Request& held = begin_request("1080p", 5);
  const Request& first = begin_request("360p", 5);
  const Request& second = begin_request("360p", 6);
  advance_time(300ms);
  EXPECT_EQ(statement->rendition.value, "1080p");
  end_request(held);
  advance_time(3s);
  EXPECT_TRUE(first.has_ended && second.has_ended && first.action == serve && second.action == serve);
  EXPECT_THAT(started_renditions, ElementsAre("1080p", "360p"));
}

// An expected failure; see the README's known issues.
TEST_F(LinkPolicyTest, AbandonedSwitchToAHigherRenditionWithAShortBufferCausesNoStall) {
  play_segment("720p");
  Request& abandoned = begin_request("1080p", next_index);
  advance_time(1s);
  ASSERT_FALSE(abandoned.has_ended);
  end_request(abandoned);
  play_segments("720p", 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stalled_s, 0), "stalled_s");
}

class HoppingTest : public LinkPolicyTest, public testing::WithParamInterface<std::tuple<int, double>> {};

TEST_P(HoppingTest, EncoderChangesAtMostEveryTenSecondsOnAverage) {
  const auto [segments_per_hop, buffer_s] = GetParam();
  play_segments("720p", 30, buffer_s);
  for (int number = 0; number < 300; ++number) {
    play_segment(number / segments_per_hop % 2 == 0 ? "480p" : "720p", buffer_s);
  }
  RecordProperty("start_count", static_cast<int>(started_renditions.size()));
  EXPECT_LE(started_renditions.size(), 62);
  EXPECT_EQ(stalled_s, 0);
}

INSTANTIATE_TEST_SUITE_P(Players, HoppingTest, testing::Combine(testing::Values(1, 2, 3), testing::Values(10.0, 30.0)));

TEST_F(LinkPolicyTest, RandomRequestsAreAllAnswered) {
  std::mt19937 random(7);
  const std::vector<std::string> renditions{"360p", "720p", "1080p", "audio-0"};
  std::vector<const Request*> begun;
  for (int index = 100; begun.size() < 300; advance_time(tick * (random() % 400))) {
    index = random() % 10 == 0 ? 100 + static_cast<int>(random() % 600) : index + static_cast<int>(random() % 5) - 2;
    begun.push_back(&begin_request(renditions[random() % renditions.size()], index));
  }
  advance_time(20s);
  for (const Request* request : begun) {
    EXPECT_TRUE(request->has_ended) << request->ticket;
    EXPECT_LT(request->delay, 7s) << request->ticket;
  }
}

TEST_F(LinkPolicyTest, StallsOfASlowConnectionAreReported) {
  play_segments("1080p", 30, 10);
  play_segments("1080p", 30, 10, 4s);
  play_segments("1080p", 5, 10);
  const PlaybackReport report = policy.take_report();
  EXPECT_GT(stalled_s, 45);
  EXPECT_NEAR(report.stalled_s, stalled_s, 1);
  EXPECT_NEAR(report.played_s, 120, 10);
}

TEST_F(LinkPolicyTest, PausesAndSeeksAreNoStalls) {
  for (const Duration pause : {5s, 45s, 600s, 20s}) {
    play_segments("720p", 30, 12);
    advance_time(pause);
    *playback_start += pause;
  }
  fetch_segment("720p", 800);
  fetch_segment("720p", 801);
  EXPECT_EQ(policy.take_report().stall_count, 0);
}

}  // namespace
}  // namespace playhead
