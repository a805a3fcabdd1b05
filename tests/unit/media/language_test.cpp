#include "media/language.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(LanguageTest, CodesAndNamesBecomeTags) {
  for (const auto& [text, tag] : {std::pair("eng", "en"),
                                  {"fre", "fr"},
                                  {"fra", "fr"},
                                  {"GER", "de"},
                                  {"chi", "zh"},
                                  {"pt_br", "pt-BR"},
                                  {"zh-hans", "zh-Hans"},
                                  {"es-419", "es-419"},
                                  {"iw", "he"},
                                  {"yue", "yue"},
                                  {"French", "fr"},
                                  {"Français", "fr"},
                                  {"русский", "ru"}}) {
    EXPECT_EQ(find_language_tag(text), tag) << text;
  }
}

TEST(LanguageTest, OtherTextHasNoTag) {
  for (const char* text : {"", "und", "xx", "qqq", "forced", "x264", "en\",URI=", "x-private"}) {
    EXPECT_EQ(find_language_tag(text), "") << text;
  }
}

}  // namespace
}  // namespace playhead
