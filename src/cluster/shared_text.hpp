#pragma once

#include <cstdint>
#include <string>

#include <boost/flyweight.hpp>

namespace playhead {

/// An immutable string of which the process has one copy, so a relay and the map that follows it share their values. A
/// long one is compressed, because every host holds the entry of every film and seldom reads one.
class SharedText {
 public:
  SharedText() = default;
  explicit SharedText(std::string_view text);

  std::string get() const;
  std::size_t size() const { return size_; }
  std::uint64_t get_checksum() const { return checksum_; }

  bool operator==(const SharedText&) const = default;

 private:
  boost::flyweight<std::string, boost::flyweights::hashed_factory<std::hash<std::string>>> content_;
  std::size_t size_ = 0;
  std::uint64_t checksum_ = 0;
};

}  // namespace playhead
