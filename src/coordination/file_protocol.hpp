#pragma once

#include "coordination/protocol.hpp"

namespace playhead {

// The calls with which an edge serves a link to a film's own file.

struct FileRead {
  /// A file beside the film, or nullopt for the film's own.
  std::optional<int> file_index;
  ByteRange range;
  /// The priority of the first bytes of `range`. The others are returned only if they are there.
  Urgency urgency = Urgency::playback;
  Duration due_in{};
  /// The SourceChoice::tag that the caller expects.
  std::string source_tag;
  /// The owner may lower `urgency` in favour of another member.
  bool may_yield = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FileRead, file_index, range, urgency, due_in, source_tag, may_yield)

struct FileReader {
  AccountId member;
  double position_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileReader, member, position_s)

/// The reply is a verified prefix of the range.
inline constexpr OwnerMethod<FileRead, Bytes> read_file_method{"owner.read_file"};
/// The reply says whether the film's swarm can supply this reader too.
inline constexpr OwnerMethod<FileReader, bool> admit_reader_method{"owner.admit_reader"};

}  // namespace playhead
