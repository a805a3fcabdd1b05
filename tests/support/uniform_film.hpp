#pragma once

#include <random>

#include "encoder/backend.hpp"

namespace playhead {

/// Random bytes with an index of 2 s segments of equal size and a keyframe at every second one. There is no container,
/// so only the simulated back end can encode it.
struct UniformFilm {
  static constexpr std::int64_t segment_size = 48'000;

  explicit UniformFilm(std::int64_t segment_count = 8) : content(segment_count * segment_size, '\0') {
    std::ranges::generate(content, std::minstd_rand());
    media.source_size = std::ssize(content);
    media.info.timeline.frame_count = segment_count * media.info.timeline.get_nominal_frame_count();
    media.info.renditions = {{RenditionId("1080p"), RenditionKind::video, 5'000'000, "avc1.640028", 1920, 1080},
                             {RenditionId("360p"), RenditionKind::video, 800'000, "avc1.64001e", 640, 360},
                             {RenditionId("audio-0"), RenditionKind::audio, 128'000, "mp4a.40.2", 0, 0, "", "", true}};
    for (std::int64_t index = 0; index < segment_count; ++index) {
      const ByteRange range{(index - index % 2) * segment_size, (index + 1) * segment_size};
      media.segments.push_back({range, index % 2 == 0 ? 0.0 : 2.0});
    }
  }

  std::string content;
  MediaIndex media;
};

}  // namespace playhead
