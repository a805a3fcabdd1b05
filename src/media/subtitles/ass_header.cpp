#include "media/subtitles/ass_header.hpp"

#include <algorithm>

#include <boost/algorithm/string.hpp>

namespace playhead {
namespace {

/// Every segment repeats the header. This holds about 2,000 styles.
constexpr std::size_t maximum_text_size = 256 << 10;
constexpr std::string_view events_section =
    "[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n";

enum class Section { info, styles, legacy_styles, fonts, other };

/// Returns `current` unless `line` begins a section. A line of an encoded font can begin with a bracket too.
Section find_section(const std::string& line, Section current) {
  static const std::map<std::string, Section> sections{{"[script info]", Section::info},
                                                       {"[v4+ styles]", Section::styles},
                                                       {"[v4 styles]", Section::legacy_styles},
                                                       {"[fonts]", Section::fonts}};
  if (!line.starts_with('[') || !line.ends_with(']')) {
    return current;
  }
  if (const auto found = sections.find(boost::to_lower_copy(line)); found != sections.end()) {
    return found->second;
  }
  return current == Section::fonts && boost::to_upper_copy(line) == line ? current : Section::other;
}

std::vector<std::string> split_fields(const std::string& line) {
  std::vector<std::string> fields;
  boost::split(fields, line.substr(line.find(':') + 1), [](char character) { return character == ','; });
  std::ranges::for_each(fields, [](std::string& field) { boost::trim(field); });
  return fields;
}

void add_style(AssHeader& header, const std::vector<std::string>& names, const std::vector<std::string>& values,
               bool is_legacy) {
  const auto get_field = [&](std::string_view name) {
    const auto found =
        std::ranges::find_if(names, [=](const std::string& other) { return boost::iequals(other, name); });
    const std::size_t index = found - names.begin();
    return found != names.end() && index < values.size() ? values[index] : "";
  };
  const auto get_number = [&](std::string_view name) { return std::strtol(get_field(name).c_str(), nullptr, 10); };
  CueStyle style{.is_at_top = is_legacy ? (get_number("Alignment") & 4) != 0 : get_number("Alignment") >= 7};
  for (const auto& [name, tag] : {std::pair("Bold", "b"), {"Italic", "i"}, {"Underline", "u"}}) {
    style.tags += get_number(name) != 0 ? tag : "";
  }
  header.styles[boost::trim_left_copy_if(get_field("Name"), boost::is_any_of("*"))] = style;
}

}  // namespace

AssHeader parse_ass_header(std::string_view script) {
  AssHeader header;
  std::vector<std::string> lines;
  boost::split(lines, script.substr(script.starts_with("\uFEFF") ? 3 : 0), boost::is_any_of("\r\n"));
  std::vector<std::string> field_names;
  Section section = Section::other;
  for (std::string& line : lines) {
    boost::trim(line);
    section = find_section(line, section);
    if (section == Section::fonts && line.starts_with("fontname:")) {
      header.encoded_fonts.emplace_back();
    } else if (section == Section::fonts && !header.encoded_fonts.empty()) {
      header.encoded_fonts.back() += line;
    }
    if (section >= Section::fonts || line.empty() || line.starts_with(';') ||
        header.text.size() + line.size() >= maximum_text_size) {
      continue;
    }
    header.text += line + '\n';
    if (line.starts_with("PlayResY:")) {
      header.height = std::strtod(split_fields(line).front().c_str(), nullptr);
    } else if (line.starts_with("Format:")) {
      field_names = split_fields(line);
    } else if (line.starts_with("Style:")) {
      add_style(header, field_names, split_fields(line), section == Section::legacy_styles);
    }
  }
  header.text += events_section;
  return header;
}

/// Each character is 33 more than its 6 bits.
std::string decode_ass_font(std::string_view encoded) {
  std::string font;
  unsigned bits = 0;
  int bit_count = 0;
  for (const unsigned char character : encoded) {
    bits = (bits << 6 | ((character - 33U) & 63)) & 0xFFFF;
    bit_count += 6;
    if (bit_count >= 8) {
      bit_count -= 8;
      font += static_cast<char>(bits >> bit_count);
    }
  }
  return font;
}

}  // namespace playhead
