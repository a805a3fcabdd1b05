#pragma once

#include <string>
#include <string_view>

namespace playhead {

struct CueText {
  /// A WebVTT cue payload; empty if nothing is visible.
  std::string payload;
  bool is_at_top = false;

  bool operator==(const CueText&) const = default;
};

/// Translates the text of an ASS event, into which FFmpeg decodes every text subtitle format. Of its markup, italic,
/// bold, underline and top alignment remain; all other text is escaped. With `is_native_ass`, every block in braces is
/// markup or a comment; in other formats, braces can be text.
CueText translate_ass_text(std::string_view text, bool is_native_ass);

}  // namespace playhead
