#pragma once

#include "core/child_process.hpp"
#include "support/temporary_directory.hpp"

namespace playhead {

/// Returns 12 s of a still 180p picture and a tone as H.264 and AAC in Matroska, with a keyframe every 6 s.
inline std::string generate_real_film() {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "film.mkv";
  capture_output({.arguments = {"ffmpeg", "-v", "error", "-f", "lavfi", "-i",
                                "color=gray:320x180:24,noise=alls=60[out0];sine[out1]", "-t", "12", "-preset",
                                "ultrafast", "-g", "144", "-c:a", "aac", path}});
  return read_file(path);
}

}  // namespace playhead
