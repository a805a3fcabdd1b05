#include "import/nfo_reader.hpp"

#include <gmock/gmock.h>

#include "core/error.hpp"
#include "media/release/metadata_patch.hpp"

namespace playhead {
namespace {

const std::string movie =
    "<movie>\n<title>Amélie</title>\n<year>2001</year>\n<plot>A&#160;&amp;\n\tB</plot>\n"
    "<uniqueid type=\"imdb\">tt0211915</uniqueid>\n</movie>\n";
const Json movie_patch{
    {"title", "Amélie"}, {"year", 2001}, {"synopsis", "A & B"}, {"external_ids", {{"imdb", "tt0211915"}}}};

std::string encode_latin1(std::string text) { return text.replace(text.find("é"), 2, "\xE9"); }

std::string encode_utf16(const std::string& text) {
  std::string encoded = "\xFF\xFE";
  for (const char character : encode_latin1(text)) {
    encoded += {character, '\0'};
  }
  return encoded;
}

TEST(NfoReaderTest, AFileGivesTheSameResultHoweverItWasSaved) {
  const std::string declaration = "<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\r\n";
  const std::vector<std::string> contents{movie,
                                          "\xEF\xBB\xBF" + declaration + movie,
                                          "\r\n" + declaration + "<!-- a -->" + movie,
                                          encode_utf16(movie),
                                          encode_utf16(declaration + movie),
                                          R"(<?xml version="1.0" encoding="ISO-8859-1"?>)" + encode_latin1(movie),
                                          movie + "https://www.imdb.com/title/tt0211915/\n"};
  for (const std::string& content : contents) {
    EXPECT_EQ(parse_nfo(content), movie_patch) << content;
  }
}

TEST(NfoReaderTest, ALinkGivesAnId) {
  EXPECT_EQ(parse_nfo("\xDB\xDB Release <3\nhttp://imdb.com/de/title/tt12/ www.themoviedb.org/movie/7-a"),
            Json({{"external_ids", {{"imdb", "tt12"}, {"tmdb", "7"}}}}));
  EXPECT_EQ(parse_nfo(""), Json::object());
}

TEST(NfoReaderTest, AnEpisodeHasItsFirstNumberAndNoIds) {
  Json patch = parse_nfo(
      "<episodedetails><title>Pilot</title><showtitle>Show</showtitle><season>0</season><episode>02</episode>"
      "<aired>2005-03-26</aired><uniqueid type=\"tvdb\">9</uniqueid></episodedetails>\n"
      "<episodedetails><episode>3</episode></episodedetails>");
  EXPECT_EQ(extract_nfo_title(patch), "Show S00E02 Pilot");
  EXPECT_EQ(patch, Json({{"series", "Show"}, {"season", 0}, {"episode", 2}, {"year", 2005}}));
}

TEST(NfoReaderTest, UnknownValuesAndNestedElementsAreLeftOut) {
  EXPECT_EQ(parse_nfo("<movie><set><title>Set</title></set><year>0</year><tmdbid>0</tmdbid><id>12</id><plot/></movie>"),
            Json::object());
}

TEST(NfoReaderTest, ALongSynopsisIsCutBetweenCharacters) {
  std::string plot;
  while (plot.size() < 3 * maximum_synopsis_size) {
    plot += "é";
  }
  const FilmMetadata metadata = apply_metadata_patch({}, parse_nfo("<movie><plot>" + plot + "</plot></movie>"));
  EXPECT_THAT(metadata.synopsis, testing::EndsWith("é…"));
}

TEST(NfoReaderTest, AMalformedFileIsRefusedWithTheCause) {
  for (const auto& [content, cause] :
       {std::pair<std::string, const char*>("<movie>\n<title>A & B</title></movie>", "line 2"),
        {movie.substr(0, 30), "line"},
        {encode_latin1(movie), "UTF-8"},
        {"<movie><year>soon</year></movie>", "year is 'soon'"},
        {"<a><movie/></a>", "<a>"},
        {std::string(maximum_nfo_size + 1, ' '), "limit"}}) {
    EXPECT_THAT([text = content] { parse_nfo(text); }, testing::ThrowsMessage<Error>(testing::HasSubstr(cause)));
  }
}

TEST(NfoReaderTest, NoEntityIsExpanded) {
  EXPECT_EQ(parse_nfo("<!DOCTYPE movie [<!ENTITY a \"text\">]><movie><title>A&a;</title></movie>"),
            Json({{"title", "A"}}));
}

}  // namespace
}  // namespace playhead
