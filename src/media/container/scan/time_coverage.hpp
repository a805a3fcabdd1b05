#pragma once

#include <vector>

#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// The slots of a film's timeline in which a stream has a packet. Packets of two streams that are mixed count once.
class TimeCoverage {
 public:
  static constexpr double slot_duration_s = 0.25;

  explicit TimeCoverage(const SourceLayout& layout)
      : start_s_(layout.start_s), slots_(static_cast<std::size_t>((layout.end_s - start_s_) / slot_duration_s) + 1) {}

  void add_packet(const AVPacket& packet) {
    const double position = (get_packet_time_s(packet).value_or(start_s_ - 1) - start_s_) / slot_duration_s;
    if (position >= 0 && position < static_cast<double>(slots_.size())) {
      slots_[static_cast<std::size_t>(position)] = true;
    }
  }

  double measure_duration_s() const { return measure_overlap_s(*this); }

  /// `other` must have the same layout.
  double measure_overlap_s(const TimeCoverage& other) const {
    double duration_s = 0;
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      duration_s += slots_[index] && other.slots_.at(index) ? slot_duration_s : 0;
    }
    return duration_s;
  }

 private:
  double start_s_;
  std::vector<bool> slots_;
};

}  // namespace playhead
