#pragma once

#include <string>

#include <boost/algorithm/string/case_conv.hpp>

namespace playhead {

/// Returns the origin of `url` as browsers serialize it: in lower case, and without a default port.
inline std::string serialize_origin(const std::string& url) {
  std::string origin = boost::to_lower_copy(url.substr(0, url.find('/', url.find("//") + 2)));
  if (origin.ends_with(origin.starts_with("https:") ? ":443" : ":80")) {
    origin.erase(origin.rfind(':'));
  }
  return origin;
}

}  // namespace playhead
