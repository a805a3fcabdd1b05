#include "core/unicode.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(UnicodeTest, FoldingIgnoresCaseAccentsFormAndPunctuation) {
  for (const auto& [text, expected] : {std::pair("Am\u00e9lie", "amelie"),
                                       {"Ame\u0301lie", "amelie"},
                                       {"Schindler’s List", "schindlers list"},
                                       {"Schindler's.List", "schindlers list"},
                                       {"Straße – Łódź, Søn", "strasse lodz son"},
                                       {"ＡＫＩＲＡ", "akira"},
                                       {"ЁЛКИ", "елки"},
                                       {"기생충", "기생충"},
                                       {"İstanbul", "istanbul"}}) {
    EXPECT_EQ(fold_text(text), expected);
  }
}

TEST(UnicodeTest, ALabelIsOneValidLineThatEndsAtACharacter) {
  EXPECT_EQ(make_label(" a\nb\xFF ", 100), "a b\uFFFD");
  EXPECT_EQ(make_label("aéé", 4), "aé");
}

}  // namespace
}  // namespace playhead
