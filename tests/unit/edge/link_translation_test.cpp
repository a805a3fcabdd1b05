#include "edge/links/link_translation.hpp"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "core/byte_order.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "media/mp4_fragment.hpp"

namespace playhead {
namespace {

const RenditionId low("360p");
const RenditionId high("1080p");
const RenditionId audio("audio-0");

/// The film has 1 frame per second.
FilmInfo make_film(std::int64_t frame_count, TimelineCuts cuts) {
  FilmInfo info{.timeline = {.frame_rate_numerator = 1, .frame_count = frame_count},
                .renditions = {{.id = high, .codecs = "avc1.640028"},
                               {.id = low, .codecs = "avc1.64001e"},
                               {.id = source_rendition, .codecs = "hvc1.1.6.L120"},
                               {.id = audio, .kind = RenditionKind::audio, .codecs = "mp4a.40.2"}}};
  info.timeline.set_cuts(std::move(cuts));
  return info;
}

struct LinkTranslationTest : testing::Test {
  std::string translate_name(const RenditionId& rendition, const std::string& name) const {
    const std::string path =
        translate_segment_path(previous, current.timeline, rendition, rendition, name, options).value_or("none");
    return path.substr(path.find('/') + 1);
  }

  TranslationOptions options;
  FilmInfo previous = make_film(10, {{0, 2, 4, 6, 8}, {SegmentIndex(0), SegmentIndex(2), SegmentIndex(4)}});
  FilmInfo current = make_film(14, {{0, 3, 5, 8, 10, 12}, {SegmentIndex(0), SegmentIndex(3)}});
};

TEST_F(LinkTranslationTest, EntryBeginsAtTheDecodingStartOfItsFilmTime) {
  EXPECT_EQ(translate_name(low, "1.m4s"), "span-0-0.m4s");
  EXPECT_EQ(translate_name(audio, "3.m4s"), "span-2-2.m4s");
  EXPECT_EQ(translate_name(source_rendition, "interval-1.m4s"), "span-0-2.m4s");
  EXPECT_EQ(translate_name(source_rendition, "keyframe-4.m4s"), "keyframe-3.m4s");
  EXPECT_THROW(translate_name(low, "5.m4s"), Error);
}

TEST_F(LinkTranslationTest, ConsecutiveEntriesHaveEachSegmentOnce) {
  const auto translate_entries = [&](const RenditionId& rendition, const std::string& prefix, int count) {
    std::vector<std::string> names;
    names.reserve(count);
    for (int index = 0; index < count; ++index) {
      names.push_back(translate_name(rendition, fmt::format("{}{}.m4s", prefix, index)));
    }
    return fmt::to_string(fmt::join(names, " "));
  };
  EXPECT_EQ(translate_entries(low, "", 5), "none span-0-0.m4s span-1-1.m4s span-2-2.m4s span-3-5.m4s");
  EXPECT_EQ(translate_entries(source_rendition, "interval-", 3), "none span-0-2.m4s span-3-5.m4s");
}

TEST_F(LinkTranslationTest, PlayerThatSurvivesNoEmptyEntryGetsASegmentTwice) {
  options.repeats_segments = true;
  EXPECT_EQ(translate_name(low, "0.m4s"), "span-0-0.m4s");
  EXPECT_EQ(translate_name(low, "1.m4s"), "span-0-0.m4s");
}

TEST_F(LinkTranslationTest, SubtitleEntryCoversItsFilmTime) {
  const RenditionId subtitles("subtitles-0");
  previous.renditions.push_back({.id = subtitles, .kind = RenditionKind::subtitles});
  EXPECT_EQ(translate_name(subtitles, "1.vtt"), "span-0-1.vtt");
}

TEST_F(LinkTranslationTest, LastEntryReachesTheEndOfALongerFilm) {
  EXPECT_EQ(translate_name(low, "4.m4s"), "span-3-5.m4s");
}

TEST_F(LinkTranslationTest, OnlyTheLastEntryBeyondAShorterFilmHasItsLastSegment) {
  std::swap(previous, current);
  EXPECT_EQ(translate_name(low, "4.m4s"), "none");
  EXPECT_EQ(translate_name(low, "5.m4s"), "span-4-4.m4s");
}

TEST_F(LinkTranslationTest, NameStaysUnlessTheCutsOrTheParameterSetsDiffer) {
  current = previous;
  EXPECT_EQ(translate_name(source_rendition, "interval-1.m4s"), "interval-1.m4s");
  options.needs_parameter_sets = true;
  EXPECT_EQ(translate_name(low, "1.m4s"), "span-1-1.m4s");
}

TEST_F(LinkTranslationTest, OnlyARenditionOfTheSameCodecReplacesALostOne) {
  current.renditions = {current.renditions[1]};
  EXPECT_EQ(translate_rendition(previous, current, high), low);
  EXPECT_EQ(translate_rendition(previous, current, source_rendition), std::nullopt);
  EXPECT_EQ(translate_rendition(previous, current, audio), std::nullopt);
}

TEST_F(LinkTranslationTest, OnlyDolbyAudioContinuesWithOtherChannels) {
  current.renditions.back().channel_count = 6;
  EXPECT_EQ(translate_rendition(previous, current, audio), std::nullopt);
  previous.renditions.back().codecs = current.renditions.back().codecs = "ac-3";
  EXPECT_EQ(translate_rendition(previous, current, audio), audio);
}

TEST_F(LinkTranslationTest, VideoContinuesAtAnotherFrameRateInThePlayersTimescale) {
  current.timeline.frame_rate_numerator = 25;
  EXPECT_EQ(translate_rendition(previous, current, low), low);
  ASSERT_EQ(get_video_timescale(current.timeline), 51'200);

  const auto make_segment = [](std::uint32_t tick_count) {
    const auto offset = static_cast<std::int32_t>(tick_count);
    const TrackRun run{
        .entries = {{3 * tick_count, 2, sync_sample_flags, offset}, {tick_count, 2, dependent_sample_flags, -offset}}};
    return encode_fragment_header(1, -offset, {&run, 1}, 4) + "moof" +
           encode_fragment_header(2, 10'000'000LL * offset, {&run, 1}, 4) + "mdhd";
  };
  const auto make_init_segment = [](int timescale) {
    return encode_box("moov", encode_box("mdhd", std::string(12, 0) + encode_integer<4>(timescale) + "rest"));
  };
  const ViewingClaims claims{.video_timescale = 48'000};
  EXPECT_EQ(apply_link_timescale(claims, current, low, Bytes(make_segment(512))).view(), make_segment(480));
  EXPECT_EQ(apply_link_timescale(claims, current, low, Bytes(make_init_segment(51'200))).view(),
            make_init_segment(48'000));
  EXPECT_EQ(apply_link_timescale(claims, current, audio, Bytes(make_segment(512))).view(), make_segment(512));
  EXPECT_EQ(apply_link_timescale({}, current, low, Bytes(make_segment(512))).view(), make_segment(512));
}

TEST(LinkSuccessorTest, KeepsTheViewerKey) {
  const Secrets secrets({"secret"});
  const ViewingId link = sign_viewing_id(secrets, {.nonce = "a", .profile = ProfileId("old")});
  const ViewingId successor =
      sign_viewing_id(secrets, {.nonce = "a", .profile = ProfileId("new"), .inherited_key = link.key});
  EXPECT_EQ(verify_viewing_id(secrets, successor.text).key, link.key);
}

}  // namespace
}  // namespace playhead
