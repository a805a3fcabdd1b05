#pragma once

#include <map>
#include <optional>

#include "media/container/demux/block_cache.hpp"

namespace playhead {

/// RFC 9559, section 5.1.
enum class EbmlId : std::uint64_t {
  none = 0,
  void_element = 0xEC,
  seek_head = 0x114D9B74,
  seek_id = 0x53AB,
  seek_position = 0x53AC,
  tracks = 0x1654AE6B,
  track_number = 0xD7,
  track_type = 0x83,
  codec_id = 0x86,
  language_bcp47 = 0x22B59D,
  attachments = 0x1941A469,
  file_data = 0x465C,
  cluster = 0x1F43B675,
  cluster_timestamp = 0xE7,
  simple_block = 0xA3,
  block_group = 0xA0,
  block = 0xA1,
  cues = 0x1C53BB6B,
  cue_time = 0xB3,
  cue_track_positions = 0xB7,
  cue_track = 0xF7,
  cue_cluster_position = 0xF1,
  cue_relative_position = 0xF0,
  cue_duration = 0xB2,
};

/// An id of 4 bytes and a size of 8.
inline constexpr std::int64_t maximum_ebml_header_size = 12;

/// Reads consecutive EBML elements from memory. Any input is valid: what is truncated is returned as far as it exists.
class EbmlReader {
 public:
  struct Element {
    EbmlId id{};
    /// The declared size of the content. `content` is shorter if the input ends.
    std::int64_t size = 0;
    std::string_view content;
  };

  explicit EbmlReader(std::string_view input) : input_(input) {}

  bool empty() const { return input_.empty(); }
  std::string_view get_remainder() const { return input_; }
  Element read_element();
  /// Reads a variable-size integer without its length marker.
  std::int64_t read_size();

  /// Returns the first of the remaining elements that has `id`, or else one with EbmlId::none.
  Element find_element(EbmlId id) const;
  /// Returns the value of that element, below 2^60 so that sums cannot overflow, or -1 if there is none.
  std::int64_t find_integer(EbmlId id) const;

 private:
  std::uint64_t read_marked_integer();

  std::string_view input_;
};

struct EbmlHeader {
  EbmlId id{};
  /// It may extend past the end of the file.
  ByteRange content;
};

/// Returns the header of the element at `offset` in the file.
EbmlHeader read_ebml_header(BlockCache& source, std::int64_t offset);

/// Where the top-level elements of a Matroska file are.
struct MatroskaLayout {
  /// Positions in the SeekHead and the Cues count from here.
  std::int64_t segment_offset = 0;
  /// The offset of the first element with each id.
  std::map<EbmlId, std::int64_t> element_offsets;

  /// Returns the content of the element with `id`, up to 64 MiB, or nothing if the file has none.
  std::string read_content(BlockCache& source, EbmlId id) const;
};

/// Lists the elements before the first cluster, and with `follows_seek_heads` those that a SeekHead names. It reads
/// only bytes that libavformat reads to open the file.
MatroskaLayout read_matroska_layout(BlockCache& source, bool follows_seek_heads);

/// The values of TrackType.
enum class MatroskaTrackType : std::uint8_t { audio = 0x02, subtitles = 0x11 };

/// Returns the content of the TrackEntry of each track of `type`, in the order of the tracks.
std::vector<std::string> read_track_entries(BlockCache& source, MatroskaTrackType type);

}  // namespace playhead
