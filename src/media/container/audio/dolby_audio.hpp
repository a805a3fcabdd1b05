#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace playhead {

/// What the headers in one packet of AC-3 or E-AC-3 state (ETSI TS 102 366).
struct DolbyAudioFormat {
  bool is_enhanced = false;
  int sample_rate = 0;
  /// With the LFE channel, and those that dependent substreams add.
  int channel_count = 0;
  /// The complexity index of Dolby Atmos (ETSI TS 103 420); 0 without objects.
  int object_count = 0;
  std::int64_t bits_per_second = 0;
  /// The `dac3` or `dec3` box.
  std::string configuration_box;
};

inline constexpr int dolby_frame_size = 1536;

/// Returns nullopt unless `packet` is exactly one sample of an MP4 track: an independent syncframe of
/// `dolby_frame_size` samples, and its dependent substreams. Any input is valid.
std::optional<DolbyAudioFormat> parse_dolby_audio(std::string_view packet);

}  // namespace playhead
