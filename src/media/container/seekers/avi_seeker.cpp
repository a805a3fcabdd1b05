#include "media/container/seekers/avi_reader.hpp"
#include "media/container/seekers/container_seeker.hpp"

namespace playhead {
namespace {

class AviSeeker final : public ContainerSeeker {
 public:
  explicit AviSeeker(const OpenContainer& container) : ContainerSeeker(container) {
    restore_scanned_entries(*container.input.get_format());
    read_indexed_start_keyframe();
  }

  double estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const override {
    return static_cast<double>(entry.timestamp) * av_q2d(get_avi_index_time_base(stream));
  }

  std::int64_t estimate_entry_duration(const AVStream& stream, const AVIndexEntry& entry) const override {
    return is_avi_byte_stream(stream) ? entry.size : ContainerSeeker::estimate_entry_duration(stream, entry);
  }

  void seek_to_time(const AVStream& stream, double time_s) override { reader_.emplace(get_source(), stream, time_s); }

 private:
  Packet read_stored_packet() override { return reader_->read_packet(); }

  std::optional<AviReader> reader_;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_avi_seeker(const OpenContainer& container) {
  return std::make_unique<AviSeeker>(container);
}

}  // namespace playhead
