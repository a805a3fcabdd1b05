#include "media/release/release_file.hpp"

#include <regex>

#include <boost/algorithm/string/case_conv.hpp>

namespace playhead {

FileKind guess_file_kind(const ReleaseFile& file) {
  static const std::vector<std::pair<std::regex, FileKind>> patterns{
      {std::regex("mkv|webm|mp4|m4v|mov|avi|divx|m2ts|mts|ts|mpe?g|vob|flv|f4v|wmv|asf|og[mv]|rm|rmvb|3gp|mxf"),
       FileKind::video},
      {std::regex("mka|e?ac3|ec3|dts(hd|ma)?|thd|aac|m4a|mp[23]|flac|opus|og[ag]|wav"), FileKind::audio},
      {std::regex("[ot]t[fc]"), FileKind::font},
      {std::regex("srt|ass|ssa|vtt|sub|idx|sup|smi|sami"), FileKind::subtitles},
      {std::regex("jpe?g|png|webp|bmp"), FileKind::image},
      {std::regex(R"(rar|zip|7z|[r-z]\d\d|0\d\d)"), FileKind::archive},
      {std::regex("nfo|txt|sfv|md5|url|html?|xml|json|pdf|sqlite|torrent|par2|ifo|bup"), FileKind::document}};
  constexpr std::size_t maximum_extension_size = 8;
  const std::string extension = get_extension(file).substr(0, maximum_extension_size);
  const auto found =
      std::ranges::find_if(patterns, [&](const auto& entry) { return std::regex_match(extension, entry.first); });
  return found == patterns.end() ? FileKind::unknown : found->second;
}

std::string get_extension(const ReleaseFile& file) {
  return boost::to_lower_copy(file.path.extension().string()).erase(0, 1);
}

}  // namespace playhead
