#include "media/subtitles/text_encoding.hpp"

#include <gtest/gtest.h>
#include <unicode/unistr.h>

namespace playhead {
namespace {

std::string encode_text(const char* text, const char* encoding) {
  std::string bytes(10'000, '\0');
  bytes.resize(icu::UnicodeString::fromUTF8(text).extract(0, INT32_MAX, bytes.data(), bytes.size(), encoding));
  return bytes;
}

TEST(TextEncodingTest, TheLanguageDecidesForAShortText) {
  for (const auto& [text, encoding, language] : {std::tuple("Où ?", "cp1252", ""),
                                                 {"It’s over…", "cp1252", "eng"},
                                                 {"Dziękuję", "cp1250", "pol"},
                                                 {"Příliš žluťoučký", "cp1250", "cze"},
                                                 {"Unde ai fost aseară, Ştefan?", "cp1250", "rum"},
                                                 {"你好", "gbk", "chi"},
                                                 {"안녕하세요", "euc-kr", "kor"}}) {
    EXPECT_EQ(convert_to_utf8(encode_text(text, encoding), language), text);
  }
}

TEST(TextEncodingTest, ACharacterOfAVendorExtensionKeepsADoubleByteEncoding) {
  for (const auto& [rare_line, line, encoding, language] :
       {std::tuple("髙橋さん", "今日はどこへ行くんですか\nそれは私の問題ではありません\n", "cp932", "jpn"),
        {"똠얌꿍 먹자", "안녕하세요, 오늘 어디에 가세요?\n그것은 나의 문제가 아닙니다\n", "windows-949", "kor"},
        {"我嘅", "你好，我們今天去哪裡？\n這不是我的問題\n請你等一下\n", "Big5-HKSCS", "zh-HK"}}) {
    std::string lines = "\n";
    for (int count = 0; count < 100; ++count) {
      lines += line;
    }
    for (const std::string& text : {rare_line + lines, lines + rare_line}) {
      for (const char* stated_language : {language, ""}) {
        EXPECT_TRUE(convert_to_utf8(encode_text(text.c_str(), encoding), stated_language) == text)
            << encoding << ' ' << stated_language << ' ' << text.find(rare_line);
      }
    }
  }
}

TEST(TextEncodingTest, ManyApostrophesAreNoDoubleByteCharacters) {
  std::string text = "“Café…” – £5\n";
  for (int count = 0; count < 100; ++count) {
    text += "It’s late, I’m sure they don’t know.\n";
  }
  EXPECT_TRUE(convert_to_utf8(encode_text(text.c_str(), "cp1252"), "") == text);
}

TEST(TextEncodingTest, ChineseOverridesAKoreanTag) {
  std::string text;
  for (int count = 0; count < 20; ++count) {
    text += "这是怎么回事？\n你好，我们今天去哪里？\n这不是我的问题\n请你等一下\n";
  }
  EXPECT_TRUE(convert_to_utf8(encode_text(text.c_str(), "gbk"), "kor") == text);
}

TEST(TextEncodingTest, EnglishWithCurlyQuotesKeepsAPolishName) {
  std::string text = "Bożena\n";
  for (int count = 0; count < 100; ++count) {
    text += "“It’s late,” I’m sure they don’t know.\n";
  }
  EXPECT_TRUE(convert_to_utf8(encode_text(text.c_str(), "cp1250"), "") == text);
}

TEST(TextEncodingTest, AnAlphabetDecidesAmongTheLatinCodePages) {
  for (const auto& [text, encoding] : {std::pair("Ask Michał and Łukasz.", "cp1250"),
                                       {"Ką tu čia veiki? Aš nežinau, jis grįš rytoj.", "cp1257"},
                                       {"Şimdi değil, lütfen ışığı aç.", "cp1254"},
                                       {"¿Qué? ¡Mañana!", "cp1252"},
                                       {"Aquí está la señal de Cœur, él llegó.", "cp1252"},
                                       {"It’s £5 for 3 m³.", "cp1252"},
                                       {"À demain, très cher Jäger.", "cp1252"}}) {
    EXPECT_EQ(convert_to_utf8(encode_text(text, encoding), ""), text);
  }
}

TEST(TextEncodingTest, TraditionalChineseHasBig5) {
  for (const char* language : {"zh-Hant", "zh-TW", "yue"}) {
    EXPECT_EQ(convert_to_utf8(encode_text("請等", "big5"), language), "請等");
  }
}

TEST(TextEncodingTest, TheContentOverridesAWrongLanguage) {
  const char* text = "Я не знаю, где он.";
  for (const char* encoding : {"cp1251", "koi8-r", "utf-16"}) {
    EXPECT_EQ(convert_to_utf8(encode_text(text, encoding), "eng"), text) << encoding;
  }
}

TEST(TextEncodingTest, TheLanguageChoosesAmongTheEncodingsOfItsScript) {
  using Encodings = std::vector<const char*>;
  for (const auto& [text, language, encodings] :
       {std::tuple("ВНИМАНИЕ! ПОСТОРОННИМ ВХОД СТРОГО ВОСПРЕЩЁН", "rus", Encodings{"cp1251"}),
        {"ОСНОВАНО НА РЕАЛЬНЫХ СОБЫТИЯХ, ИМЕНА ИЗМЕНЕНЫ", "rus", {"cp1251"}},
        {"В ПРЕДЫДУЩИХ СЕРИЯХ НАШЕГО СЕРИАЛА ВЫ ВИДЕЛИ", "rus", {"cp1251"}},
        {"Я не знаю, что тебе сказать, но мы должны уехать.", "rus", {"cp1251", "koi8-r", "cp866"}},
        {"ΒΑΣΙΣΜΕΝΟ ΣΕ ΑΛΗΘΙΝΗ ΙΣΤΟΡΙΑ ΚΑΙ ΠΡΑΓΜΑΤΙΚΑ ΓΕΓΟΝΟΤΑ", "gre", {"cp1253"}},
        {"Śnieg pada, są święta. Zażółć gęślą jaźń.", "pol", {"cp1250", "iso-8859-2"}},
        {"Příliš žluťoučký", "cze", {"cp1250", "iso-8859-2"}},
        {"»Veľa ľudí«", "slo", {"cp1250"}}}) {
    for (const char* encoding : encodings) {
      EXPECT_EQ(convert_to_utf8(encode_text(text, encoding), language), text) << encoding;
    }
  }
}

TEST(TextEncodingTest, ALongTextHasItsLanguagesCodePageIfThatGivesItsLetters) {
  const char* lithuanian = "Ką tu čia veiki? Aš nežinau… Jis pasakė „ačiū“. Ji grįš rytoj – iš miesto.\n";
  for (const auto& [line, language, encoding] :
       {std::tuple("Çfarë po bën këtu? Kjo është e pamundur. Ëndërr «çelës» café.\n", "sq", "cp1252"),
        {"Stærð tækis. Hægt að velja skrá. Næsta síða. Ekki tókst að opna möppu.\n", "is", "cp1252"},
        {lithuanian, "lt", "cp1257"},
        {lithuanian, "", "cp1257"},
        {"Ką tu čia veiki? Aš nežinau. Jis pasakė „ačiū“. Ji grįš rytoj iš miesto.\n", "lt", "iso-8859-13"},
        {"Nie wiem, co się stało. Dziękuję, że przyszłaś. Są święta, mój koń chce pić.\n", "fr", "cp1250"}}) {
    std::string text;
    for (int count = 0; count < 50; ++count) {
      text += line;
    }
    EXPECT_TRUE(convert_to_utf8(encode_text(text.c_str(), encoding), language) == text) << language << encoding;
  }
}

TEST(TextEncodingTest, KoreanIsDetectedWithoutALanguage) {
  const char* text = "안녕하세요, 오늘은 날씨가 정말 좋네요. 우리 같이 산책하러 갈까요?";
  EXPECT_EQ(convert_to_utf8(encode_text(text, "euc-kr"), ""), text);
}

TEST(TextEncodingTest, OneDamagedByteDoesNotChangeTheEncoding) {
  EXPECT_EQ(convert_to_utf8("Я не знаю, где он.\xFF", ""), "Я не знаю, где он.\uFFFD");
}

}  // namespace
}  // namespace playhead
