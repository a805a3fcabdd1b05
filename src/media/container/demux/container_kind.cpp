#include "media/container/demux/container_kind.hpp"

#include <map>
#include <set>

namespace playhead {

Container identify_container(const AVInputFormat* format) {
  static const std::map<std::string_view, Container> containers{{"matroska", Container::matroska},
                                                                {"mov", Container::mp4},
                                                                {"avi", Container::avi},
                                                                {"mpegts", Container::mpegts},
                                                                {"mpeg", Container::mpegps}};
  static const std::set<std::string_view> playlist_formats{"concat", "dash", "hls", "imf", "sdp", "vobsub"};
  if (!format) {
    throw Error(ErrorCode::unsupported_media, "the file is not in a container format that FFmpeg recognizes");
  }
  const std::string_view names = format->name;
  if (playlist_formats.contains(names) || (format->flags & AVFMT_NOFILE) != 0) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the format {} refers to other files or streams", names));
  }
  if (names.ends_with("_pipe") || names == "tty") {
    throw Error(ErrorCode::unsupported_media, fmt::format("the file is an image or a text (format {})", names));
  }
  const auto found = containers.find(names.substr(0, names.find(',')));
  return found == containers.end() ? Container::other : found->second;
}

}  // namespace playhead
