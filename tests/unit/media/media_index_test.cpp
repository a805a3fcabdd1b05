#include "media/media_index.hpp"

#include "media/framed_json.hpp"
#include "media/ladder.hpp"
#include "support/error_matchers.hpp"

namespace playhead {
namespace {

MediaIndex make_index() {
  return {.info = {{24, 1, 50}, build_video_ladder(854, 480), {{1.5, "line\nbreak"}}},
          .source_size = 1000,
          .segments = {{{10, 900}, 0}, {{10, 1000}, 2}},
          .container_state = Bytes(std::string("\n\0\xFF", 3))};
}

TEST(MediaIndexTest, SurvivesSerialization) {
  const MediaIndex expected = make_index();
  const MediaIndex actual = parse_media_index(serialize_media_index(expected));

  EXPECT_EQ(Json(actual.info), Json(expected.info));
  EXPECT_EQ(actual.source_size, 1000);
  EXPECT_EQ(actual.segments.at(1).range, ByteRange(10, 1000));
  EXPECT_EQ(actual.segments.at(1).preroll_s, 2);
  EXPECT_EQ(actual.container_state, expected.container_state);
}

TEST(MediaIndexTest, RejectsInvalidFields) {
  const std::map<std::string, Json> values_by_path{{"/version", 3},
                                                   {"/source_size", 999},
                                                   {"/segments/0/0", -1},
                                                   {"/segments/0/2", "text"},
                                                   {"/info/timeline/frame_count", 97},
                                                   {"/info/timeline/frame_rate_numerator", 0},
                                                   {"/info/renditions", Json::array()},
                                                   {"/info/renditions/0/id", "../480p"},
                                                   {"/info/renditions/1/id", "480p"},
                                                   {"/info/renditions/1/codecs", std::string(33, 'a')},
                                                   {"/info/renditions/0/codecs", "avc1\"\n"},
                                                   {"/info/renditions/0/supplemental_codecs", "dvh1/db\"1p"},
                                                   {"/info/renditions/0/channel_count", 0},
                                                   {"/info/chapters/0/start_s", 3}};
  for (const auto& [path, value] : values_by_path) {
    FramedJson stored = FramedJson::parse(serialize_media_index(make_index()));
    stored.header.at(Json::json_pointer(path)) = value;
    EXPECT_THAT([&] { parse_media_index(stored.serialize()); }, throws_error(ErrorCode::unsupported_media)) << path;
  }
}

TEST(MediaIndexTest, AlternateAudioNeedsAStereoRenditionOfItsOwn) {
  MediaIndex index = make_index();
  const RenditionId stereo_id("audio-0");
  index.info.renditions.push_back({.id = stereo_id, .kind = RenditionKind::audio, .is_default = true});
  const Rendition alternate{.id = RenditionId("audio-0-source"),
                            .kind = RenditionKind::audio,
                            .is_default = true,
                            .channel_count = 6,
                            .stereo_rendition = stereo_id};
  index.info.alternate_audio = {alternate};
  const FilmInfo info = parse_media_index(serialize_media_index(index)).info;
  EXPECT_EQ(info.find_alternate_audio(stereo_id), info.find_rendition(alternate.id));
  EXPECT_EQ(info.get_rendition(alternate.id).channel_count, 6);
  EXPECT_TRUE(info.is_optional_track(alternate.id));

  for (const char* invalid_id : {"", "480p", "audio-0", "audio-1"}) {
    index.info.alternate_audio = {alternate, alternate};
    index.info.alternate_audio[1].id = RenditionId("audio-1-source");
    index.info.alternate_audio[1].stereo_rendition = RenditionId(invalid_id);
    EXPECT_THAT([&] { parse_media_index(serialize_media_index(index)); }, throws_error(ErrorCode::unsupported_media))
        << invalid_id;
  }
}

TEST(MediaIndexTest, RejectsInvalidCuts) {
  MediaIndex index = make_index();
  for (const TimelineCuts& cuts : {TimelineCuts{{0, 0}, {SegmentIndex(0)}}, TimelineCuts{{1, 40}, {SegmentIndex(0)}},
                                   TimelineCuts{{0, 400}, {SegmentIndex(0)}}, TimelineCuts{{0, 40}, {}},
                                   TimelineCuts{{0, 40}, {SegmentIndex(0), SegmentIndex(2)}}}) {
    index.info.timeline.set_cuts(cuts);
    EXPECT_THAT([&] { parse_media_index(serialize_media_index(index)); }, throws_error(ErrorCode::unsupported_media));
  }
  index.info.timeline.set_cuts({{0, 40}, {SegmentIndex(0)}});
  EXPECT_EQ(parse_media_index(serialize_media_index(index)).info.timeline.get_first_frame(SegmentIndex(1)), 40);
}

TEST(MediaIndexTest, VersionTwoOpensWithoutItsOptionalMembers) {
  FramedJson stored = FramedJson::parse(serialize_media_index(make_index()));
  ASSERT_EQ(stored.header.erase("appended_audio_size"), 1);
  for (const char* member : {"alternate_audio", "transcode_refusal"}) {
    ASSERT_EQ(stored.header["info"].erase(member), 1);
  }
  for (const char* member : {"is_styled", "is_full_range", "video_range", "supplemental_codecs", "channel_count",
                             "audio_object_count", "stereo_rendition", "is_copied_audio"}) {
    ASSERT_EQ(stored.header["info"]["renditions"][0].erase(member), 1);
  }
  EXPECT_EQ(parse_media_index(stored.serialize()).get_film_size(), 1000);
}

TEST(MediaIndexTest, VersionOneHasAUniformTimeline) {
  FramedJson stored = FramedJson::parse(serialize_media_index(make_index()));
  stored.header["version"] = 1;
  stored.header["info"]["timeline"].erase("cut_count");
  const Timeline timeline = parse_media_index(stored.serialize()).info.timeline;
  EXPECT_EQ(timeline.get_first_frame(SegmentIndex(1)), 48);
  EXPECT_TRUE(timeline.get_seek_points().empty());
}

TEST(MediaIndexTest, RejectsMalformedInput) {
  for (const std::string& input : {std::string(), std::string("{}"), std::string(1'000'000, '[')}) {
    EXPECT_THAT([&] { parse_media_index(Bytes(input)); }, throws_error(ErrorCode::unsupported_media));
  }
}

}  // namespace
}  // namespace playhead
