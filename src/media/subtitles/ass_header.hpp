#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace playhead {

/// What WebVTT can express of an ASS style.
struct CueStyle {
  /// One letter for each of the WebVTT tags b, i and u that applies.
  std::string tags;
  bool is_at_top = false;
};

/// The part of an ASS or SSA script that is not its events.
struct AssHeader {
  /// The script info and the styles, then the format of the events.
  std::string text;
  std::map<std::string, CueStyle, std::less<>> styles;
  /// The height in which positions are given.
  double height = 288;
  /// The files of the [Fonts] section, as they are encoded there.
  std::vector<std::string> encoded_fonts;
};

/// Any `script` is valid.
AssHeader parse_ass_header(std::string_view script);

/// Returns the file for an element of AssHeader::encoded_fonts.
std::string decode_ass_font(std::string_view encoded);

}  // namespace playhead
