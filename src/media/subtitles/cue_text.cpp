#include "media/subtitles/cue_text.hpp"

#include <algorithm>
#include <map>
#include <vector>

#include <boost/algorithm/string.hpp>
#include <fmt/format.h>

namespace playhead {
namespace {

class CueTextWriter {
 public:
  explicit CueTextWriter(bool is_native_ass) : is_native_ass_(is_native_ass) {}

  CueText translate_text(std::string_view input) {
    while (!input.empty()) {
      input.remove_prefix(translate_token(input));
    }
    close_tags(0);
    return cue_;
  }

 private:
  /// Returns the size of the token.
  std::size_t translate_token(std::string_view input) {
    static const std::map<std::string_view, std::string_view> replacements{
        {"\\N", "\n"}, {"\\n", " "},   {"\r", "\n"},  {"\\h", "&nbsp;"}, {"\\{", "{"},
        {"\\}", "}"},  {"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}};
    if (const std::size_t end =
            input.starts_with(is_native_ass_ ? "{" : "{\\") ? input.find('}') : std::string_view::npos;
        end != std::string_view::npos) {
      apply_overrides(input.substr(0, end));
      return end + 1;
    }
    const auto found =
        std::ranges::find_if(replacements, [=](const auto& entry) { return input.starts_with(entry.first); });
    if (!is_drawing_) {
      append_text(found == replacements.end() ? input.substr(0, 1) : found->second);
    }
    return found == replacements.end() ? 1 : found->first.size();
  }

  /// Separators and tags are written only before visible text, so there is no empty line, which would end the cue.
  void append_text(std::string_view text) {
    if (text == "\n" || text == " " || text == "\t") {
      separator_ = separator_ == "\n" || text == "\n" ? "\n" : " ";
      return;
    }
    close_tags(open_tags_.find_first_not_of(styles_));
    if (!cue_.payload.empty()) {
      cue_.payload += separator_;
    }
    separator_ = {};
    for (const char style : styles_) {
      if (open_tags_.find(style) == std::string::npos) {
        open_tags_ += style;
        cue_.payload += fmt::format("<{}>", style);
      }
    }
    cue_.payload += text;
  }

  void apply_overrides(std::string_view block) {
    std::vector<std::string> overrides;
    boost::split(overrides, block, [](char character) { return character == '\\'; });
    std::for_each(overrides.begin() + 1, overrides.end(), [this](const std::string& code) {
      const std::size_t name_size = std::min(code.find_first_of("0123456789 "), code.size());
      apply_override(code.substr(0, name_size), std::strtol(code.c_str() + name_size, nullptr, 10));
    });
  }

  void apply_override(const std::string& name, std::int64_t value) {
    constexpr std::int64_t minimum_bold_weight = 600;
    if (name.starts_with('r')) {
      styles_.clear();
    } else if (name == "p") {
      is_drawing_ = value != 0;
    } else if (name == "an") {
      cue_.is_at_top = value >= 7;
    } else if (name == "i" || name == "b" || name == "u") {
      std::erase(styles_, name.front());
      styles_ += value == 1 || value >= minimum_bold_weight ? name : "";
    }
  }

  void close_tags(std::size_t remaining_count) {
    for (; open_tags_.size() > remaining_count; open_tags_.pop_back()) {
      cue_.payload += fmt::format("</{}>", open_tags_.back());
    }
  }

  bool is_native_ass_;
  CueText cue_;
  /// One letter per tag: those that apply to the next text, and those that are open in the payload.
  std::string styles_;
  std::string open_tags_;
  std::string_view separator_;
  /// Whether the text is the outline of a vector drawing.
  bool is_drawing_ = false;
};

}  // namespace

CueText translate_ass_text(std::string_view text, bool is_native_ass) {
  return CueTextWriter(is_native_ass).translate_text(text);
}

}  // namespace playhead
