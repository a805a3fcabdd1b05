#include "media/track_labels.hpp"

#include <regex>
#include <set>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "core/unicode.hpp"
#include "media/language.hpp"

namespace playhead {
namespace {

/// A quoted string has no escape sequences (RFC 8216, section 4.2), and "{$" would start a variable reference.
std::string sanitize_attribute(std::string text) {
  std::ranges::replace(text, '"', '\'');
  std::ranges::replace(text, '{', '(');
  std::ranges::replace(text, '}', ')');
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' ' || character == '\x7f' || character == '\\'; }, ' ');
  return boost::trim_copy(text);
}

std::string describe_track(const Rendition& track) {
  const std::string title = sanitize_attribute(track.name);
  const std::string tag = find_language_tag(track.language);
  std::vector<std::string> parts;
  if (!tag.empty() && find_language_tag(title) != tag && !boost::icontains(title, get_language_name(tag))) {
    parts.push_back(get_language_name(tag));
  }
  if (!title.empty()) {
    parts.push_back(title);
  }
  if (parts.empty()) {
    parts.emplace_back(track.kind == RenditionKind::audio ? "Audio" : "Subtitles");
  }
  for (const auto& [is_set, flag] : {std::pair(track.is_forced, "Forced"),
                                     {track.is_hearing_impaired, "SDH"},
                                     {track.is_commentary, "Commentary"},
                                     {track.is_visual_impaired, "Audio description"}}) {
    if (is_set && !boost::icontains(title, flag)) {
      parts.emplace_back(flag);
    }
  }
  return parts.size() == 1 ? parts.front()
                           : fmt::format("{} ({})", parts.front(), fmt::join(parts.begin() + 1, parts.end(), ", "));
}

}  // namespace

std::map<RenditionId, std::string> make_track_labels(const FilmInfo& info) {
  std::map<RenditionId, std::string> labels;
  std::set<std::pair<RenditionKind, std::string>> used_labels;
  for (const Rendition& track : info.renditions) {
    if (track.kind != RenditionKind::video) {
      const std::string description = describe_track(track);
      std::string& label = labels[track.id] = description;
      for (int number = 2; !used_labels.emplace(track.kind, label).second; ++number) {
        label = fmt::format("{} {}", description, number);
      }
    }
  }
  return labels;
}

void infer_flags_from_name(Rendition& track) {
  static const std::regex forced_pattern(R"(\b(forced|forzados?|forzati|forces|erzwungen)\b)");
  static const std::regex hearing_pattern(R"(\b(sdh|cc|hoh|hearing impaired)\b)");
  static const std::regex commentary_pattern(R"([ck]omm?enta(r|ire))");
  static const std::regex description_pattern(R"(audio ?des[ck]rip|\bdescri(ptive|bed)\b)");
  static const std::regex negation_pattern(R"(\b(no|non|not|without) \w+)");
  const std::string name = std::regex_replace(fold_text(track.name), negation_pattern, "");
  track.is_forced = track.is_forced || std::regex_search(name, forced_pattern);
  track.is_hearing_impaired = track.is_hearing_impaired || std::regex_search(name, hearing_pattern);
  track.is_commentary = track.is_commentary || std::regex_search(name, commentary_pattern);
  track.is_visual_impaired = track.is_visual_impaired || std::regex_search(name, description_pattern);
}

}  // namespace playhead
