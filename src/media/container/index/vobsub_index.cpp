#include "media/container/index/vobsub_index.hpp"

#include <regex>
#include <sstream>

namespace playhead {

std::vector<VobSubTrack> parse_vobsub_index(std::string_view text) {
  constexpr std::size_t maximum_line_size = 200;
  static const std::regex track_pattern(R"(^id: *([a-zA-Z-]*), *index: *(\d{1,2}))");
  static const std::regex time_pattern(
      R"(^(timestamp|delay): *\+?(-?)(\d{1,2}):(\d\d):(\d\d):(\d{3})(, *filepos: *([\da-fA-F]{1,12}))?)");
  std::vector<VobSubTrack> tracks;
  double delay_s = 0;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    line.resize(std::min(line.size(), maximum_line_size));
    if (std::smatch match; std::regex_search(line, match, track_pattern)) {
      tracks.push_back({match[1], std::stoi(match[2])});
      delay_s = 0;
    } else if (!tracks.empty() && std::regex_search(line, match, time_pattern)) {
      const double time_s = (match[2] == "-" ? -1 : 1) * (std::stod(match[3]) * 3600 + std::stod(match[4]) * 60 +
                                                          std::stod(match[5]) + std::stod(match[6]) / 1000);
      if (match[1] == "delay") {
        delay_s += time_s;
      } else if (match[8].matched) {
        tracks.back().cues.push_back({time_s + delay_s, std::stoul(match[8], nullptr, 16)});
      }
    }
  }
  std::erase_if(tracks, [](const VobSubTrack& track) { return track.cues.empty(); });
  return tracks;
}

}  // namespace playhead
