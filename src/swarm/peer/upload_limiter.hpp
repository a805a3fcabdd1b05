#pragma once

#include <algorithm>

#include "core/time.hpp"

namespace playhead {

/// Paces the uploads of all torrents.
class UploadLimiter {
 public:
  explicit UploadLimiter(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  bool allows_uploads() const { return bytes_per_second_ > 0; }
  /// Counts `size` bytes against the limit, and returns when the caller may send again.
  TimePoint charge_upload(std::int64_t size, TimePoint now) {
    end_time_ = std::max(end_time_, now) + from_seconds(static_cast<double>(size) / bytes_per_second_);
    return end_time_;
  }

 private:
  double bytes_per_second_;
  TimePoint end_time_;
};

}  // namespace playhead
