#pragma once

#include <memory>
#include <vector>

#include "media/container/demux/demuxer.hpp"
#include "media/scan_result.hpp"

namespace playhead {

/// The index that one pass over a file checks, and where the findings go. All of it outlives the checks.
struct ScanContext {
  const Demuxer& demuxer;
  const SourceLayout& layout;
  const FilmInfo& info;
  IndexCorrections& corrections;
  ScanResult& result;
};

/// Is given the packets of the whole file in order, with the times that the index gives them, and an offset each.
class PacketCheck {
 public:
  explicit PacketCheck(const ScanContext& context) : context_(context) {}
  virtual ~PacketCheck() = default;

  virtual void add_video_packet(const AVPacket& /*packet*/) {}
  /// Is not called for MP4 and AVI.
  virtual void add_other_packet(const AVPacket& /*packet*/) {}
  virtual void finish() {}

 protected:
  const ScanContext context_;
};

using PacketChecks = std::vector<std::unique_ptr<PacketCheck>>;

/// Returns the checks that apply to the film.
PacketChecks make_packet_checks(const ScanContext& context);

}  // namespace playhead
