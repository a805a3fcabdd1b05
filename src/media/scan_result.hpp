#pragma once

#include <map>

#include "media/film_info.hpp"

namespace playhead {

/// Every host keeps the corrections of every film in memory, and sends them to workers in a message.
inline constexpr std::size_t maximum_corrections_size = 12 << 10;

struct MeasuredBitRates {
  std::int64_t bits_per_second = 0;
  std::int64_t peak_bits_per_second = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MeasuredBitRates, bits_per_second, peak_bits_per_second)

/// What a scan of a film's whole source has found.
struct ScanResult {
  /// The IndexCorrections as JSON, which only workers parse; empty if the samples alone give the right index.
  std::string corrections;
  /// Of `source_rendition` under the corrected index; 0 if there is none, or if the video could not be read to its end.
  std::int64_t source_bits_per_second = 0;
  std::int64_t source_peak_bits_per_second = 0;
  /// By the id of a copied audio rendition.
  std::map<std::string, MeasuredBitRates> audio_bit_rates;

  /// Replaces the estimated bit rates of `info`, on which no segment depends.
  void apply_bit_rates(FilmInfo& info) const {
    for (Rendition& rendition : info.renditions) {
      if (rendition.id == source_rendition && source_bits_per_second > 0) {
        rendition.bits_per_second = source_bits_per_second;
        rendition.peak_bits_per_second = source_peak_bits_per_second;
      }
    }
    for (Rendition& rendition : info.alternate_audio) {
      if (const auto found = audio_bit_rates.find(rendition.id.value); found != audio_bit_rates.end()) {
        rendition.bits_per_second = found->second.bits_per_second;
        rendition.peak_bits_per_second = found->second.peak_bits_per_second;
      }
    }
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScanResult, corrections, source_bits_per_second, source_peak_bits_per_second,
                                   audio_bit_rates)

}  // namespace playhead
