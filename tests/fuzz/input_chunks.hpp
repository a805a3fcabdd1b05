#pragma once

#include <string>
#include <vector>

#include <boost/algorithm/string/finder.hpp>
#include <boost/algorithm/string/iter_find.hpp>

namespace playhead {

/// Splits a fuzzer's input at each "||", and leaves out empty chunks.
inline std::vector<std::string> split_input(const std::string& input) {
  std::vector<std::string> chunks;
  boost::iter_split(chunks, input, boost::first_finder("||"));
  std::erase(chunks, "");
  return chunks;
}

}  // namespace playhead
