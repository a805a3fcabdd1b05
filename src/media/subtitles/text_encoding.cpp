#include "media/subtitles/text_encoding.hpp"

#include <algorithm>
#include <map>
#include <memory>
#include <regex>
#include <set>
#include <vector>

#include <uchardet.h>
#include <unicode/uchar.h>
#include <unicode/ulocdata.h>
#include <unicode/uniset.h>
#include <unicode/unistr.h>

#include "media/language.hpp"

namespace playhead {
namespace {

/// Also the superset of ISO 8859-1 whose quotation marks, dashes and ellipsis subtitles use.
constexpr const char* western_encoding = "WINDOWS-1252";
/// With fewer bytes outside ASCII, or fewer distinct ones, the detector cannot tell the Latin encodings apart.
constexpr std::size_t minimum_evidence_size = 200;
constexpr std::size_t minimum_evidence_variety = 6;
/// With fewer bytes outside ASCII, it cannot even tell the scripts apart.
constexpr std::size_t minimum_script_evidence_size = 32;

std::string detect_encoding(std::string_view text) {
  const std::unique_ptr<uchardet, decltype(&uchardet_delete)> detector(uchardet_new(), uchardet_delete);
  uchardet_handle_data(detector.get(), text.data(), text.size());
  uchardet_data_end(detector.get());
  return uchardet_get_charset(detector.get());
}

/// Returns the encoding in which Windows saves text in the language, or an empty string for an unknown language.
std::string find_code_page(std::string_view language) {
  static const std::map<std::string_view, std::set<std::string_view>> languages_by_encoding{
      {"WINDOWS-1250", {"bs", "cs", "hr", "hu", "pl", "ro", "sk", "sl", "sq", "sr"}},
      {"WINDOWS-1251", {"be", "bg", "mk", "ru", "uk"}},
      {"WINDOWS-1253", {"el"}},
      {"WINDOWS-1254", {"az", "tr"}},
      {"WINDOWS-1255", {"he"}},
      {"WINDOWS-1256", {"ar", "fa", "ur"}},
      {"WINDOWS-1257", {"et", "lt", "lv"}},
      {"WINDOWS-1258", {"vi"}},
      {"WINDOWS-874", {"th"}},
      {"WINDOWS-949", {"ko"}},
      {"SHIFT_JIS", {"ja"}},
      {"GB18030", {"zh"}}};
  static const std::regex traditional_chinese_pattern("(yue|zh-(Hant|TW|HK|MO))(-.*)?");
  const std::string tag = find_language_tag(language);
  if (std::regex_match(tag, traditional_chinese_pattern)) {
    return "BIG5";
  }
  for (const auto& [encoding, languages] : languages_by_encoding) {
    if (languages.contains(tag.substr(0, tag.find('-')))) {
      return std::string(encoding);
    }
  }
  return tag.empty() ? "" : western_encoding;
}

/// iconv is no choice here: it loads its converters from files, which the sandbox denies.
icu::UnicodeString decode_text(std::string_view text, const std::string& encoding) {
  return {text.data(), static_cast<std::int32_t>(text.size()), encoding.c_str()};
}

/// Returns how many characters of `text` are among `characters` if it has `encoding`, in either case.
std::ptrdiff_t count_characters(std::string_view text, const std::string& encoding, std::u16string_view characters) {
  icu::UnicodeString decoded = decode_text(text, encoding);
  decoded.foldCase();
  return std::ranges::count_if(std::u16string_view(decoded.getBuffer(), decoded.length()),
                               [=](char16_t unit) { return characters.find(unit) != std::u16string_view::npos; });
}

/// Whether `code_page`, which is that of the track's language, has a script other than Latin and is likelier than the
/// `detected` encoding. The detector is misled by capitals, which are small letters in other encodings.
bool overrules_detector(const std::string& code_page, std::string_view text, std::size_t evidence_size,
                        const std::string& detected) {
  // They make up over half of a text in each script.
  static const std::map<std::string_view, std::u16string_view> frequent_letters{{"WINDOWS-1251", u"оеаинтсрлві"},
                                                                                {"WINDOWS-1253", u"αοιετσνηάέίό"},
                                                                                {"WINDOWS-1255", u"יוהלארתמבש"},
                                                                                {"WINDOWS-1256", u"اليمونهرتب"},
                                                                                {"WINDOWS-874", u"านรอกเงมยลว่้ั"}};
  const auto letters = frequent_letters.find(code_page);
  if (letters == frequent_letters.end() || detected.starts_with("UTF-16") || detected.starts_with("UTF-32")) {
    return false;
  }
  if (evidence_size < minimum_script_evidence_size || detected.empty()) {
    return true;
  }
  const std::ptrdiff_t count = count_characters(text, code_page, letters->second);
  const std::ptrdiff_t detected_count = count_characters(text, detected, letters->second);
  // A long text is believed to have another script than its language.
  return evidence_size < minimum_evidence_size ? count >= detected_count : detected_count > 0 && count > detected_count;
}

/// Whether `text`, which has ISO 8859-2 or Windows-1250, has more of the language's characters in the former.
bool is_iso_8859_2(std::string_view text, std::string_view language) {
  const std::string tag = find_language_tag(language);
  // Those whose codes differ.
  std::u16string characters = tag.starts_with("pl") ? u"ąśź" : u"šžť";
  characters.append(tag.starts_with("sk") ? u"ľ" : u"").append(u"«»„“”‘’…–—");
  return count_characters(text, "ISO-8859-2", characters) > count_characters(text, "WINDOWS-1250", characters);
}

icu::UnicodeSet load_locale_letters(const std::string& locale) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalULocaleDataPointer data(ulocdata_open(locale.c_str(), &status));
  icu::UnicodeSet letters;
  // For a language without data, ICU would use the locale of the process.
  if (status != U_USING_DEFAULT_WARNING) {
    ulocdata_getExemplarSet(data.getAlias(), letters.toUSet(), 0, ULOCDATA_ES_STANDARD, &status);
  }
  return letters;
}

/// Returns the characters outside ASCII that are usual in `language`: its small letters, and punctuation.
std::u16string list_usual_characters(std::string_view language) {
  constexpr char16_t latin_letters_end = 0x250;
  const icu::UnicodeSet letters = load_locale_letters(find_language_tag(language));
  std::u16string characters = u"«»„“”‘’…–—¿¡\u00A0";
  for (char16_t letter = 0x80; letter < latin_letters_end; ++letter) {
    characters.append(letters.contains(letter) != 0 ? 1 : 0, letter);
  }
  // The code pages have a cedilla in place of the comma below these Romanian letters.
  return characters.append(letters.contains(u'ș') != 0 ? u"şţ" : u"");
}

/// Whether nearly all of the `evidence_size` bytes outside ASCII are usual in `language` with `code_page`, and fewer
/// are with the `detected` encoding. The detector has no model of many languages.
bool fits_language(std::string_view text, std::size_t evidence_size, std::string_view language,
                   const std::string& code_page, const std::string& detected) {
  const std::u16string characters = list_usual_characters(language);
  const std::ptrdiff_t count = count_characters(text, code_page, characters);
  return std::cmp_greater_equal(10 * count, 9 * evidence_size) && count > count_characters(text, detected, characters);
}

/// Returns the double-byte code page with which `text` has the largest share of usual characters, or an empty string
/// if that share is too small. The detector rejects such an encoding at the first character of a vendor's extension.
std::string find_double_byte_encoding(std::string_view text, std::string_view language, const std::string& detected) {
  const std::string tag = find_language_tag(detected == "BIG5" ? "zh" : language);
  std::string best_encoding;
  double best_share = tag.empty() ? 0.85 : 0.6;
  for (const auto& [encoding, locale] : {std::pair<const char*, std::string>("SHIFT_JIS", "ja"),
                                         {"WINDOWS-949", "ko"},
                                         {"GB18030", "zh"},
                                         {"BIG5", "zh_Hant"},
                                         {"BIG5-HKSCS", "zh_Hant"}}) {
    if (encoding != detected && !tag.empty() && tag.substr(0, tag.find('-')) != locale.substr(0, 2)) {
      continue;
    }
    icu::UnicodeSet characters = load_locale_letters(locale);
    // General and CJK punctuation, and the full-width forms.
    characters.add(0x2010, 0x2027).add(0x3000, 0x301F).add(0xFF01, 0xFF5E);
    const icu::UnicodeString decoded = decode_text(text, encoding);
    double usual_count = 0;
    double total_count = 0;
    double adjacent_count = 0;
    char16_t previous_unit = 0;
    for (const char16_t unit : std::u16string_view(decoded.getBuffer(), decoded.length())) {
      usual_count += characters.contains(unit) != 0 ? 1 : 0;
      // A code page without the extension maps its characters to the private use area.
      usual_count -= u_charType(unit) == U_PRIVATE_USE_CHAR ? 1 : 0;
      total_count += unit > 0x7F ? 1 : 0;
      adjacent_count += std::exchange(previous_unit, unit) > 0x7F && unit > 0x7F ? 1 : 0;
    }
    // In Latin text, an apostrophe or an accented letter and the next letter decode as one isolated character.
    if (const double share = usual_count / std::max(total_count, 1.0);
        share > best_share && 3 * adjacent_count > total_count) {
      best_share = share;
      best_encoding = encoding;
    }
  }
  return best_encoding;
}

std::string choose_encoding(std::string_view text, std::string_view language) {
  static const std::set<std::string_view> common_latin_encodings{"ISO-8859-2", "ISO-8859-9", "WINDOWS-1250"};
  static const std::set<std::string_view> other_latin_encodings{
      "",           "IBM852",     "ISO-8859-1", "ISO-8859-10",       "ISO-8859-13",  "ISO-8859-15",  "ISO-8859-16",
      "ISO-8859-3", "ISO-8859-4", "VISCII",     "MAC-CENTRALEUROPE", "WINDOWS-1252", "WINDOWS-1257", "WINDOWS-1258"};
  std::string evidence;
  std::ranges::copy_if(text, std::back_inserter(evidence), [](unsigned char byte) { return byte > 0x7F; });
  const bool is_reliable = evidence.size() >= minimum_evidence_size &&
                           std::set(evidence.begin(), evidence.end()).size() >= minimum_evidence_variety;
  std::string encoding = detect_encoding(text);
  std::string code_page = find_code_page(language);
  if (overrules_detector(code_page, text, evidence.size(), encoding)) {
    return code_page;
  }
  const bool is_latin = common_latin_encodings.contains(encoding) || other_latin_encodings.contains(encoding);
  if (is_reliable && (is_latin || encoding == "BIG5" || encoding == "GB18030")) {
    if (std::string found = find_double_byte_encoding(text, language, encoding); !found.empty()) {
      return found;
    }
  }
  if (!is_reliable && is_latin) {
    if (!code_page.empty()) {
      return code_page == "WINDOWS-1250" && is_iso_8859_2(text, language) ? "ISO-8859-2" : code_page;
    }
    return common_latin_encodings.contains(encoding) ? encoding : western_encoding;
  }
  // Supersets, and the nearest to those that ICU lacks.
  static const std::map<std::string, std::string> substitutes{{"", western_encoding},
                                                              {"ISO-8859-1", western_encoding},
                                                              {"ISO-8859-9", "WINDOWS-1254"},
                                                              {"ISO-8859-16", "WINDOWS-1250"},
                                                              {"UHC", "WINDOWS-949"}};
  encoding = substitutes.contains(encoding) ? substitutes.at(encoding) : encoding;
  if (is_latin && !code_page.empty() && fits_language(text, evidence.size(), language, code_page, encoding)) {
    return code_page;
  }
  // The detector takes the curly quotation marks of English for the letters of other encodings.
  if (is_latin && code_page.empty() && fits_language(text, evidence.size(), "en", western_encoding, encoding)) {
    return western_encoding;
  }
  // The letters of these two have the same codes, but ISO 8859 has only control characters from 0x80 to 0x9F.
  const bool has_control_codes = std::ranges::any_of(evidence, [](unsigned char byte) { return byte < 0xA0; });
  return encoding == "ISO-8859-13" && has_control_codes ? "WINDOWS-1257" : encoding;
}

/// Returns how many of the characters of `text` at `indexes` are unusual in the one of `languages` that fits best.
std::ptrdiff_t count_misfits(const icu::UnicodeString& text, const std::vector<int>& indexes,
                             const std::vector<std::string_view>& languages) {
  static const std::set<std::string_view> ordinal_languages{"es", "it", "pt"};
  std::ptrdiff_t minimum_count = std::ssize(indexes);
  for (const std::string_view language : languages) {
    const std::u16string usual = list_usual_characters(language) + (ordinal_languages.contains(language) ? u"ªº" : u"");
    minimum_count = std::min(
        minimum_count, std::ranges::count_if(indexes, [&](int index) {
          const auto character = static_cast<char16_t>(u_tolower(text[index]));
          // An inverted mark begins a sentence, and the dotted capital I is Turkish.
          const bool is_misplaced = ((character == u'¿' || character == u'¡') && u_isalpha(text[index - 1]) != 0) ||
                                    (text[index] == u'İ' && language != "tr");
          return is_misplaced || (character > 0x7F && usual.find(character) == std::u16string::npos);
        }));
  }
  return minimum_count;
}

/// Whether the character at `index` is a letter or has the position of one, unlike the symbols of "£5" and "m³".
bool is_in_word(const icu::UnicodeString& text, int index) {
  const auto is_letter = [&](int offset) { return u_isalpha(text[index + offset]) != 0; };
  return is_letter(0) || u_islower(text[index + 1]) != 0 || (is_letter(-1) && is_letter(-2) && is_letter(-3));
}

/// Returns a Latin code page in which all of `text` has the alphabet of one language, if the characters that the Latin
/// `encoding` gives in its place fit none. Otherwise returns `encoding`. A foreign name is enough to decide that.
std::string correct_latin_encoding(std::string_view text, const std::string& encoding) {
  using Languages = std::vector<std::string_view>;
  static const Languages central_languages{"cs", "hr", "hu", "pl", "ro", "sk"};
  static const std::vector<std::pair<std::string, Languages>> code_pages{
      {western_encoding, {"ca", "da", "de", "es", "et", "fi", "fr", "is", "it", "nl", "pt", "sq", "sv"}},
      {"WINDOWS-1250", central_languages},
      {"ISO-8859-2", central_languages},
      {"WINDOWS-1254", {"tr"}},
      {"WINDOWS-1257", {"lt", "lv", "et"}},
      {"ISO-8859-3", {"eo", "mt"}}};
  const auto current = std::ranges::find(code_pages, encoding, [](const auto& page) { return page.first; });
  if (current == code_pages.end()) {
    return encoding;
  }
  const icu::UnicodeString decoded = decode_text(text, encoding);
  for (const auto& [candidate, languages] : code_pages) {
    const icu::UnicodeString alternative = decode_text(text, candidate);
    std::vector<int> non_ascii_indexes;
    std::vector<int> differing_indexes;
    std::ptrdiff_t letter_count = 0;
    for (int index = 0; index < decoded.length(); ++index) {
      if (decoded[index] > 0x7F) {
        non_ascii_indexes.push_back(index);
      }
      if (decoded[index] != alternative[index]) {
        differing_indexes.push_back(index);
        letter_count += is_in_word(decoded, index) ? 1 : 0;
      }
    }
    const auto fits_alphabet = [&](std::string_view language) {
      return count_misfits(alternative, differing_indexes, {language}) == 0 &&
             20 * count_misfits(alternative, non_ascii_indexes, {language}) <= std::ssize(non_ascii_indexes);
    };
    if (const std::ptrdiff_t count = std::ssize(differing_indexes);
        2 * letter_count > count && 4 * count_misfits(decoded, differing_indexes, current->second) >= count &&
        std::ranges::any_of(languages, fits_alphabet)) {
      return candidate;
    }
  }
  return encoding;
}

bool is_mostly_utf8(const icu::UnicodeString& decoded_as_utf8) {
  constexpr int valid_characters_per_error = 10;
  const std::u16string_view units(decoded_as_utf8.getBuffer(), decoded_as_utf8.length());
  return valid_characters_per_error * std::ranges::count(units, u'\uFFFD') <=
         std::ranges::count_if(units, [](char16_t unit) { return unit > 0x7F; });
}

}  // namespace

std::string convert_to_utf8(std::string_view text, std::string_view language) {
  const icu::UnicodeString decoded = decode_text(text, "UTF-8");
  std::string utf8;
  if (decoded.toUTF8String(utf8) == text || is_mostly_utf8(decoded)) {
    return utf8;
  }
  // The detector would believe a false mark.
  constexpr std::string_view utf8_mark = "\uFEFF";
  text.remove_prefix(text.starts_with(utf8_mark) ? utf8_mark.size() : 0);
  std::string converted;
  return decode_text(text, correct_latin_encoding(text, choose_encoding(text, language))).toUTF8String(converted);
}

}  // namespace playhead
