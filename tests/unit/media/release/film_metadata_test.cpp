#include "media/release/film_metadata.hpp"

#include <gtest/gtest.h>

#include "media/release/metadata_patch.hpp"
#include "media/release/release_format.hpp"
#include "media/release/release_name.hpp"

namespace playhead {
namespace {

TEST(FilmMetadataTest, ATitleStatesItsSeriesSeasonAndEpisode) {
  for (const char* title :
       {"Show S01E02", "Show s1e2: Pilot", "Show - S01E02E03 - Title", "Show 1x02 Title", "Show (1x02)",
        "Show Season 1 02 Title", "Show Season 1 Episode 2", "Show S1 - 02", "Show S01 E02"}) {
    EXPECT_EQ(Json(parse_title_metadata(title)), Json({{"series", "Show"}, {"season", 1}, {"episode", 2}})) << title;
  }
  for (const char* title : {"Show - 02", "Show - 02v2", "Show Episode 2", "Show (Ep02)", "Show - Episode 2 - 13"}) {
    EXPECT_EQ(Json(parse_title_metadata(title)), Json({{"series", "Show"}, {"episode", 2}})) << title;
  }
  EXPECT_EQ(parse_title_metadata("Room - 104 S02E03").series, "Room - 104");
  EXPECT_EQ(Json(parse_title_metadata("Show (2005) - 11")),
            Json({{"series", "Show (2005)"}, {"episode", 11}, {"year", 2005}}));
}

TEST(FilmMetadataTest, DatesAndDiscsAreEpisodes) {
  for (const char* name : {"Show.2024.03.15.Guest.1080p.WEB", "Show - 2024-03-15 - Guest", "Show 2024.03.15"}) {
    EXPECT_EQ(Json(parse_title_metadata(clean_release_name(name))),
              Json({{"series", "Show"}, {"season", 2024}, {"episode", 315}}))
        << name;
  }
  for (const char* name :
       {"Film.2001.DVDRip.XviD-GRP.CD2", "Film (2001) - cd2", "Film (2001) [CD2]", "Film 2001 Disc 2"}) {
    EXPECT_EQ(Json(parse_title_metadata(clean_release_name(name))),
              Json({{"series", "Film (2001)"}, {"episode", 2}, {"year", 2001}}))
        << name;
  }
  for (const char* name : {"Disco 2", "The Disc 2 Story", "CD2", "2024-03-15", "Show.E01.720p.CD2"}) {
    EXPECT_NE(parse_title_metadata(clean_release_name(name)).episode, 2) << name;
  }
}

TEST(FilmMetadataTest, ANumberInTheTitleOfAFilmIsNoEpisode) {
  for (const char* title :
       {"", "-", "Apollo 13", "Film Part 2", "Film - 1999", "1917", "Film 4x4", "S01E02", "Season"}) {
    EXPECT_EQ(parse_title_metadata(title), FilmMetadata()) << title;
  }
  for (const char* title : {"Blade Runner 2049 (1977)", "Star Wars Episode 4 (1977)", "Catch - 22 (1977)"}) {
    EXPECT_EQ(parse_title_metadata(title), FilmMetadata{.year = 1977}) << title;
  }
}

TEST(FilmMetadataTest, TitlesSortByTheValuesOfTheirNumbers) {
  const std::vector<std::string> titles{"", "1", "2", "10", "A", "A 2", "A 02b", "A 10", "A 99999999999999999999999",
                                        "Ä"};
  for (std::size_t left = 0; left < titles.size(); ++left) {
    for (std::size_t right = 0; right < titles.size(); ++right) {
      EXPECT_EQ(compare_titles(titles[left], titles[right]), left <=> right) << titles[left] << ", " << titles[right];
    }
  }
}

TEST(FilmMetadataTest, APatchSetsAndRemovesMembers) {
  const FilmMetadata metadata{.year = 1949, .external_ids = {{"imdb", "tt1"}, {"tmdb", "2"}}, .series = "Show"};
  const Json patch = Json::parse(R"({"series": null, "season": 0, "external_ids": {"tmdb": null, "tvdb": "3"}})");
  EXPECT_EQ(apply_metadata_patch(metadata, patch),
            (FilmMetadata{.year = 1949, .external_ids = {{"imdb", "tt1"}, {"tvdb", "3"}}, .season = 0}));
}

TEST(FilmMetadataTest, AnInvalidPatchIsRefused) {
  for (const Json& patch : std::vector<Json>{{{"year", "1949"}},
                                             {{"year", 49}},
                                             {{"episode", -1}},
                                             {{"season", 1.5}},
                                             {{"yaer", 1949}},
                                             {{"synopsis", std::string(maximum_synopsis_size + 1, 'a')}},
                                             {{"external_ids", "tt1"}},
                                             {{"external_ids", {{"imdb", "1"}}}},
                                             {{"external_ids", {{"tmdb", "../1"}}}}}) {
    EXPECT_THROW(apply_metadata_patch({}, patch), Error) << patch;
  }
}

TEST(ReleaseFormatTest, ReleasesDifferInResolutionHdrAndSound) {
  const Rendition stereo{.id = RenditionId("audio-0"), .kind = RenditionKind::audio};
  FilmInfo info{.renditions = {{.id = RenditionId("1080p"), .width = 1920, .height = 800}, stereo},
                .source_pixel_count = 1920L * 800};
  EXPECT_EQ(describe_release(info).get_label(), "1080p Stereo");
  info.source_pixel_count = 3840L * 1600;
  info.renditions.push_back({.id = source_rendition, .video_range = VideoRange::pq});
  info.alternate_audio.push_back({.kind = RenditionKind::audio, .channel_count = 6});
  EXPECT_EQ(describe_release(info).get_label(), "2160p HDR10 5.1");
  info.renditions.back().supplemental_codecs = "dvh1.08.06/db1p";
  info.alternate_audio.back().audio_object_count = 16;
  EXPECT_EQ(describe_release(info).get_label(), "2160p Dolby Vision Atmos");
  EXPECT_EQ(describe_release({}).get_label(), "");
}

}  // namespace
}  // namespace playhead
