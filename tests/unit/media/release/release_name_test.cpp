#include "media/release/release_name.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(ReleaseNameTest, TechnicalTermsAreRemoved) {
  for (const auto& [name, title] : {std::pair("The.Film.1999.EXTENDED.1080p.BluRay.x264-GRP", "The Film (1999)"),
                                    {"2001.A.Space.Film.1968.720p", "2001 A Space Film (1968)"},
                                    {"Runner.2049.2017.WEB-DL", "Runner 2049 (2017)"},
                                    {"Amélie (2001) [1080p] [5.1]", "Amélie (2001)"},
                                    {"[Group] Show - 02 (1080p) [ABCD1234]", "Show - 02"},
                                    {"Show.2005.S01E02.Pilot.HDTV.x264", "Show 2005 S01E02 Pilot"},
                                    {"Mr. Smith in 1939 and After", "Mr. Smith in 1939 and After"},
                                    {"Ο Θίασος.1975", "Ο Θίασος (1975)"},
                                    {"Dr. No and the Long Way Home.1962.720p", "Dr. No and the Long Way Home (1962)"},
                                    {"A Very Long Show Name.S01E02.Pilot", "A Very Long Show Name S01E02 Pilot"},
                                    {"A Film of Some Kind.BluRay", "A Film of Some Kind"},
                                    {"Live at the Hall 12.05.2019", "Live at the Hall 12.05.2019"},
                                    {"a\xFFz", "a\uFFFDz"},
                                    {"[REC] (2007) [1080p]", "[REC] (2007)"},
                                    {"[Group] 1917 [1080p]", "1917"},
                                    {"[1080p]", "[1080p]"}}) {
    EXPECT_EQ(clean_release_name(name), title);
  }
}

TEST(ReleaseNameTest, ANumberBeforeTheYearIsPartOfAFilmsTitle) {
  for (const auto& [name, title] : {std::pair("12.Angry.Men.1957.Criterion.1080p.BluRay-GRP", "12 Angry Men (1957)"),
                                    {"300.2006.720p", "300 (2006)"},
                                    {"The.Film.Part.2.1974.REMASTERED.1080p", "The Film Part 2 (1974)"},
                                    {"Wars.Episode.3.The.Revenge.2005.1080p", "Wars Episode 3 The Revenge (2005)"},
                                    {"Show.Episode.3.The.1985.Incident.720p", "Show Episode 3 The 1985 Incident"},
                                    {"Show.Episode.3.2024.720p", "Show Episode 3 2024"},
                                    {"Show.2005.Episode.3.720p", "Show 2005 Episode 3"},
                                    {"12.Monkeys.2015.Part.3.720p", "12 Monkeys 2015 Part 3"},
                                    {"24.2001.02.720p", "24 2001 02"},
                                    {"Show.E03.2024.720p", "Show E03 2024"},
                                    {"Show.S01E03.Part.2.2024.720p", "Show S01E03 Part 2 2024"},
                                    {"Show - 03 2024 720p", "Show - 03 2024"},
                                    {"60.Minutes.2024.03.15.720p", "60 Minutes 2024-03-15"},
                                    {"300.2006.XviD-cd2", "300 (2006) cd2"}}) {
    EXPECT_EQ(clean_release_name(name), title);
  }
}

TEST(ReleaseNameTest, EpisodeNumbersAreFound) {
  for (const char* name : {"24.S03E02.720p", "Show 3x02 Title"}) {
    EXPECT_EQ(find_episode_number(name), (EpisodeNumber{3, 2})) << name;
  }
  for (const char* name : {"episode2", "[Group] 86 - 02v2 [720p]", "02 Title 7", "film.cd2", "Show_02",
                           "Show #02 Title", "Show 第02話", "Show Ep02v2"}) {
    EXPECT_EQ(find_episode_number(name), (EpisodeNumber{0, 2})) << name;
  }
  EXPECT_EQ(find_episode_number("Film.1999.1920x800.DTS.5.1"), std::nullopt);
}

TEST(ReleaseNameTest, EpisodeNumbersAreFoundAfterTechnicalTermsAndInBrackets) {
  for (const char* name : {"Show.720p.S03E02", "Show [S03E02]", "Show [3x02] Title", "24 [1080p S03E02]",
                           "Show.[S03E02].720p", "Show_[s03e02]", "Show (720p) 3x02"}) {
    EXPECT_EQ(find_episode_number(name), (EpisodeNumber{3, 2})) << name;
  }
  for (const char* name :
       {"Film.2001.DVDRip.XviD-GRP.CD2", "Show (BD 1080p) - 02", "Film Part 3 XviD-cd2", "Film [CD2]",
        "Show [Episode 2]", "Show 1080p Ep02v2", "Show [02][720]", "Show - 02 [264]", "Show.02.1080p.BluRay.Disc1",
        "Show 02 [DVD Disc 1]", "Show.02.1080p.WEB-DL.Part.1", "Show.E02.720p.BluRay.DD5.1x264-GRP",
        "Show - 02 [BD 1080p AAC 2.0x264]", "Show - 02 [1080p][16x10]", "Show 02 [1080p][264]", "Film.1080p.Part.2"}) {
    EXPECT_EQ(find_episode_number(name), (EpisodeNumber{0, 2})) << name;
  }
  for (const auto& [name, number] :
       {std::pair("Show - 1000", 1000), {"[Group][Show][100]", 100}, {"Show [720][1080p]", 720}}) {
    EXPECT_EQ(find_episode_number(name), (EpisodeNumber{0, number})) << name;
  }
  for (const char* name : {"Film - 1999", "Film [720]", "Film 1080p AAC - 5.1", "Film 720p - 10 bit",
                           "Film.1080p.PT.5.1", "Film [E1234567]", "Film [1920x1080]", "Film 720p - 23.976 fps"}) {
    EXPECT_EQ(find_episode_number(name), std::nullopt) << name;
  }
  EXPECT_EQ(clean_release_name("Show.720p.S01E02"), "Show S01E02");
  EXPECT_EQ(clean_release_name("Show (BD 1080p) - 02"), "Show - 02");
}

TEST(ReleaseNameTest, ASeasonCanBeAYear) {
  for (const char* name : {"Show.S2024E02.720p", "Show.720p.S2024E02", "Show [S2024E02]"}) {
    EXPECT_EQ(find_episode_number(name), (EpisodeNumber{2024, 2})) << name;
  }
  EXPECT_EQ(clean_release_name("Show.720p.S2024E02"), "Show S2024E02");
  EXPECT_EQ(clean_release_name("Show [S2024E02]"), "Show (S2024E02)");
  EXPECT_EQ(make_episode_title("Show.S2024.1080p", "S2024E02"), "Show S2024E02");
}

TEST(ReleaseNameTest, AnEpisodeTitleNamesItsSeriesOnce) {
  EXPECT_EQ(make_episode_title("Show.S01.1080p", "Show.S01E02.1080p"), "Show S01E02");
  EXPECT_EQ(make_episode_title("Show Season 1 Complete", "S01E02 - Title"), "Show S01E02 - Title");
  EXPECT_EQ(make_episode_title("Show Season 1", "02 Title"), "Show Season 1 02 Title");
}

TEST(ReleaseNameTest, AMeaningfulTagIsPreferred) {
  EXPECT_EQ(apply_title_tag("grp-tf", "The Film"), "The Film");
  EXPECT_EQ(apply_title_tag("Amelie", "Amélie"), "Amélie");
  EXPECT_EQ(apply_title_tag("Show S01E02", "Pilot"), "Show S01E02: Pilot");
  for (const char* tag : {"", "The Film", "Encoded by someone", "www.example.org"}) {
    EXPECT_EQ(apply_title_tag("The Film (1999)", tag), "The Film (1999)");
  }
}

}  // namespace
}  // namespace playhead
