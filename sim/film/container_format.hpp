#pragma once

#include <memory>
#include <string>

#include "sim/film/film_layout.hpp"

namespace playhead::sim {

/// Produces every byte of a container other than the frames. The size of each result is independent of the offsets and
/// sizes in the layout, so the overhead can be measured before they are assigned.
class ContainerFormat {
 public:
  virtual ~ContainerFormat() = default;

  virtual std::string make_head(const FilmLayout& layout) const = 0;
  /// The result includes `layout.padding_size` bytes of filler.
  virtual std::string make_tail(const FilmLayout& layout) const = 0;
  virtual std::string make_interval_header(const Timeline& /*timeline*/, const KeyframeInterval& /*interval*/) const {
    return {};
  }
  virtual std::string make_frame_header(const Timeline& /*timeline*/, const KeyframeInterval& /*interval*/,
                                        std::int64_t /*index_in_interval*/) const {
    return {};
  }
};

/// One cluster per keyframe interval; the SeekHead and Chapters are in the head and the Cues in the tail.
std::unique_ptr<ContainerFormat> make_matroska_format();
/// One chunk per keyframe interval, with Nero chapters.
std::unique_ptr<ContainerFormat> make_mp4_format(bool has_index_in_tail);

}  // namespace playhead::sim
