#include "import/upload_plan.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::Key;
using Films = std::map<std::string, std::vector<std::string>>;

/// Returns the paths of each film's files and .nfo files by its name, and those of the skipped files under "". A path
/// that ends with '!' is of a small video.
Films plan_paths(const std::vector<std::string>& paths, Selection selection = Selection::contained) {
  ReleaseFiles files;
  for (const std::string& path : paths) {
    files.push_back({static_cast<int>(files.size()), path.substr(0, path.find('!')), 1000});
    files.back().size *= guess_file_kind(files.back()) == FileKind::video && !path.ends_with('!') ? 1000 : 1;
  }
  const UploadPlan plan = plan_upload(files, std::vector(files.size(), selection));
  Films films;
  for (const PlannedFilm& film : plan.films) {
    std::ranges::transform(film.files, std::back_inserter(films[film.name]), &PlannedFile::path);
    for (const int index : film.nfo_indexes) {
      films[film.name].push_back(files.at(index).path.filename());
    }
  }
  for (const SkippedFile& skipped : plan.skipped) {
    films[""].push_back(files.at(skipped.index).path);
  }
  return films;
}

TEST(UploadPlanTest, FilmsThatShareADirectoryTakeOnlyFilesWithTheirNames) {
  EXPECT_EQ(plan_paths({"/m/Alien.mkv", "/m/Alien 3.mkv", "/m/Alien 3.en.srt", "/m/Alien.srt", "/m/English.srt",
                        "/m/Alien-poster.jpg", "/m/folder.jpg", "/m/Alien 3.nfo", "/m/movie.nfo"}),
            (Films{{"Alien", {"Alien.mkv", "Alien.srt", "Alien-poster.jpg"}},
                   {"Alien 3", {"Alien 3.mkv", "Alien 3.en.srt", "Alien 3.nfo"}},
                   {"", {"/m/English.srt", "/m/folder.jpg", "/m/movie.nfo"}}}));
}

TEST(UploadPlanTest, AFilmInItsOwnDirectoryTakesItsNameAndItsFiles) {
  EXPECT_EQ(plan_paths({"/Film (1999)/t00.mkv", "/Film (1999)/Subs/2_English.srt", "/Film (1999)/Other/a.srt",
                        "/Film (1999)/grp.nfo", "/Film (1999)/t00-sample.mkv!", "/Film (1999)/Extras/Talk.mkv!"}),
            (Films{{"Film (1999)", {"t00.mkv", "Subs/2_English.srt", "grp.nfo"}},
                   {"", {"/Film (1999)/Other/a.srt", "/Film (1999)/t00-sample.mkv", "/Film (1999)/Extras/Talk.mkv"}}}));
}

TEST(UploadPlanTest, ATitleMayLookLikeAnExtraOrAnEpisode) {
  for (const auto& [name, files] :
       plan_paths({"/m/Trailer Park.mkv!", "/m/Proof.mkv!", "/m/12 Angry Men.mkv", "/m/300.mkv"})) {
    EXPECT_EQ(files, std::vector{name + ".mkv"});
  }
  EXPECT_EQ(plan_paths({"/m/A.mkv", "/m/sample.mkv!", "/m/video.bin"}, Selection::named).size(), 3);
}

TEST(UploadPlanTest, ADirectoryThatAddsAYearToATitleMakesItAFilm) {
  EXPECT_EQ(plan_paths({"/Wars - Episode 1 (1999)/Wars - Episode 1.mkv", "/Wars - Episode 1 (1999)/movie.nfo"}),
            (Films{{"Wars - Episode 1 (1999)", {"Wars - Episode 1.mkv", "movie.nfo"}}}));
  EXPECT_THAT(plan_paths({"/Film (1999)/CD1/Film.avi"}), ElementsAre(Key("Film (1999) CD1")));
}

TEST(UploadPlanTest, AThreeDigitNumberMayBeginWithItsSeason) {
  const auto names =
      plan_paths({"/A/Season 2/201 - One.mkv", "/A/Season 2/A 202.mkv", "/B/Season 1/99.mkv", "/B/Season 1/101.mkv",
                  "/C/Season 2/301.mkv", "/D/Season 1/100.mkv", "/D/Season 1/101.mkv"});
  EXPECT_THAT(names, ElementsAre(Key("A S02E01 One"), Key("A S02E02"), Key("B S01E101"), Key("B S01E99"),
                                 Key("C S02E301"), Key("D S01E100"), Key("D S01E101")));
}

TEST(UploadPlanTest, ATitleWithAYearMayBeginLikeASeasonAndEpisode) {
  EXPECT_EQ(plan_paths({"/10x10 (2018)/10x10 (2018).mkv", "/m/4x4.2019.720p.mkv", "/m/Alien.mkv",
                        "/A/1x01 One (2018).mkv", "/A/1x02 Two (2018).mkv", "/B/S01E02 (2018).mkv", "/C/1x02.mkv"}),
            (Films{{"10x10 (2018)", {"10x10 (2018).mkv"}},
                   {"4x4.2019.720p", {"4x4.2019.720p.mkv"}},
                   {"Alien", {"Alien.mkv"}},
                   {"A S01E01 One (2018)", {"1x01 One (2018).mkv"}},
                   {"A S01E02 Two (2018)", {"1x02 Two (2018).mkv"}},
                   {"B S01E02 (2018)", {"S01E02 (2018).mkv"}},
                   {"C S01E02", {"1x02.mkv"}}}));
}

TEST(UploadPlanTest, NumberedFilesAreTheEpisodesOfTheirDirectory) {
  EXPECT_EQ(plan_paths({"/Show {tvdb-7}/Season 2/01 - One.mkv", "/Show {tvdb-7}/tvshow.nfo",
                        "/Show {tvdb-7}/poster.jpg", "/Anime/1.mkv", "/Anime/2.mkv", "/Anime/Subs/Episode 2.srt"}),
            (Films{{"Show S02E01 One {tvdb-7}", {"01 - One.mkv", "poster.jpg", "tvshow.nfo"}},
                   {"Anime - 01", {"1.mkv"}},
                   {"Anime - 02", {"2.mkv", "Subs/Episode 2.srt"}}}));
}

TEST(UploadPlanTest, TheDirectoryOfASeriesAddsItsYearOrCountry) {
  EXPECT_EQ(plan_paths({"/Office (2001)/Season 1/Office.S01E01.720p.mkv", "/Office (US)/office S01E01 Pilot.mkv",
                        "/Other (2001)/Show S01E01.mkv"}),
            (Films{{"Office (2001) S01E01", {"Office.S01E01.720p.mkv"}},
                   {"Office (US) S01E01 Pilot", {"office S01E01 Pilot.mkv"}},
                   {"Show S01E01", {"Show S01E01.mkv"}}}));
}

TEST(UploadPlanTest, AnEpisodeWithoutASeasonHasThatOfItsDirectory) {
  EXPECT_EQ(
      plan_paths({"/Show/Season 1/Show - Ep 3.mkv", "/Show/Season 2/Show - 03.mkv", "/Show/Season 2/Show 04 Four.mkv",
                  "/Show/Season 3 (1996)/1.mkv", "/Show/Show Season 4/01.mkv"}),
      (Films{{"Show S01E03", {"Show - Ep 3.mkv"}},
             {"Show S02E03", {"Show - 03.mkv"}},
             {"Show S02E04 Four", {"Show 04 Four.mkv"}},
             {"Show S03E01", {"1.mkv"}},
             {"Show S04E01", {"01.mkv"}}}));
}

TEST(UploadPlanTest, EditionsShareAPosterAndAnNfoFileButNoSubtitles) {
  EXPECT_EQ(plan_paths({"/A/A (1982) - Long.mkv", "/A/A (1982) {edition-Short}.mkv", "/A/movie.nfo", "/A/poster.jpg",
                        "/A/English.srt"}),
            (Films{{"A (1982) - Long", {"A (1982) - Long.mkv", "poster.jpg", "movie.nfo"}},
                   {"A (1982) {edition-Short}", {"A (1982) {edition-Short}.mkv", "poster.jpg", "movie.nfo"}},
                   {"", {"/A/English.srt"}}}));
}

TEST(UploadPlanTest, TheDiscsOfAFilmShareItsNameAndItsNfoFile) {
  EXPECT_EQ(plan_paths({"/A (1999)/CD1/a.avi", "/A (1999)/CD2/b.avi", "/A (1999)/movie.nfo", "/m/B-cd1.avi",
                        "/m/B-cd2.avi", "/m/B-cd2.srt", "/m/B.nfo", "/m/Other.nfo", "/C/cd1.avi", "/C/cd2.avi"}),
            (Films{{"A (1999) CD1", {"a.avi", "movie.nfo"}},
                   {"A (1999) CD2", {"b.avi", "movie.nfo"}},
                   {"B-cd1", {"B-cd1.avi", "B.nfo"}},
                   {"B-cd2", {"B-cd2.avi", "B-cd2.srt", "B.nfo"}},
                   {"C cd1", {"cd1.avi"}},
                   {"C cd2", {"cd2.avi"}},
                   {"", {"/m/Other.nfo"}}}));
}

TEST(UploadPlanTest, ANameThatIsNotUtf8IsReadAsWindows1252) {
  EXPECT_EQ(plan_paths({"/Café/Season 1/01 \xC9t\xE9.mkv"}), (Films{{"Café S01E01 Été", {"01 Été.mkv"}}}));
}

TEST(UploadPlanTest, ADiscIsOneFilm) {
  EXPECT_EQ(plan_paths({"/Dvd/VIDEO_TS/VTS_01_1.VOB", "/Dvd/VIDEO_TS/VTS_01_2.VOB", "/Dvd/VIDEO_TS/VTS_02_1.VOB!",
                        "/Disc/BDMV/STREAM/00001.m2ts!", "/Disc/BDMV/STREAM/00002.m2ts"}),
            (Films{{"Dvd", {"VTS_01_1.VOB", "VTS_01_2.VOB"}},
                   {"Disc", {"00002.m2ts"}},
                   {"", {"/Dvd/VIDEO_TS/VTS_02_1.VOB", "/Disc/BDMV/STREAM/00001.m2ts"}}}));
}

TEST(UploadPlanTest, EachFilmOfALargeDirectoryGetsItsSubtitles) {
  std::vector<std::string> paths{"/m/orphan.srt"};
  for (int number = 0; number < 1000; ++number) {
    paths.push_back(fmt::format("/m/Film {} (1999).mkv", number));
    paths.push_back(fmt::format("/m/Film {} (1999).en.srt", number));
  }
  Films films = plan_paths(paths);
  EXPECT_EQ(films.extract("").mapped(), std::vector<std::string>{"/m/orphan.srt"});
  EXPECT_EQ(films.size(), 1000);
  for (const auto& [name, files] : films) {
    EXPECT_EQ(files, (std::vector{name + ".mkv", name + ".en.srt"}));
  }
}

}  // namespace
}  // namespace playhead
