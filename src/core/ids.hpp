#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <string>

#include <fmt/format.h>

namespace playhead {

/// A value that converts neither to its representation nor to a value with another Tag.
template <typename Tag, typename Representation>
struct StrongType {
  Representation value{};

  StrongType() = default;
  constexpr explicit StrongType(Representation initial_value) : value(std::move(initial_value)) {}

  auto operator<=>(const StrongType&) const = default;
};

template <typename Tag>
using StrongInteger = StrongType<Tag, std::int64_t>;

template <typename Tag>
constexpr StrongInteger<Tag> operator+(StrongInteger<Tag> base, std::int64_t offset) {
  return StrongInteger<Tag>(base.value + offset);
}

template <typename Tag>
constexpr StrongInteger<Tag> operator-(StrongInteger<Tag> base, std::int64_t offset) {
  return base + -offset;
}

template <typename Tag>
constexpr std::int64_t operator-(StrongInteger<Tag> left, StrongInteger<Tag> right) {
  return left.value - right.value;
}

template <typename Tag>
constexpr StrongInteger<Tag>& operator++(StrongInteger<Tag>& counter) {
  return counter = counter + 1;
}

/// The torrent's info hash in lower-case hexadecimal, followed by "-<file index>" for an explicitly chosen file.
using FilmId = StrongType<struct FilmIdTag, std::string>;
/// Names an encoder back end with its library versions, settings and architecture: "<back end>-<digest>".
using ProfileId = StrongType<struct ProfileIdTag, std::string>;
/// For example "720p", "audio-0" or "subtitles-1".
using RenditionId = StrongType<struct RenditionIdTag, std::string>;
/// The "host:port" at which other hosts reach a host.
using HostId = StrongType<struct HostIdTag, std::string>;
/// A digest of a viewing id. Unlike the id it is no credential, so it may be logged.
using ViewerKey = StrongType<struct ViewerKeyTag, std::string>;
using SegmentIndex = StrongInteger<struct SegmentIndexTag>;
using Generation = StrongInteger<struct GenerationTag>;

}  // namespace playhead

template <typename Tag, typename Representation>
struct std::hash<playhead::StrongType<Tag, Representation>> {  // NOLINT(bugprone-std-namespace-modification)
  std::size_t operator()(const playhead::StrongType<Tag, Representation>& id) const {
    return std::hash<Representation>{}(id.value);
  }
};

template <typename Tag, typename Representation>
struct fmt::formatter<playhead::StrongType<Tag, Representation>> : fmt::formatter<Representation> {
  auto format(const playhead::StrongType<Tag, Representation>& id, fmt::format_context& context) const {
    return fmt::formatter<Representation>::format(id.value, context);
  }
};
