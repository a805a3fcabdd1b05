#include "sim/swarm/upload_queue.hpp"

namespace playhead::sim {
namespace {

constexpr std::int64_t max_packet_size = 1460;
/// Keeps the transmission time representable at a rate of 0.
constexpr double max_transmission_s = 1e7;

}  // namespace

void UploadQueue::push(PeerSocket& socket, std::string header, ByteRange content) {
  uploads_.push_back({&socket, std::move(header), content, loop_.now()});
  if (uploads_.size() == 1) {
    restart_packet();
  }
}

bool UploadQueue::cancel(const PeerSocket& socket, ByteRange content) {
  return std::erase_if(uploads_, [&](const Upload& upload) {
           return upload.socket == &socket && upload.content == content && &upload != &uploads_.front();
         }) > 0;
}

void UploadQueue::remove_socket(const PeerSocket& socket) {
  const bool is_transmitting = !uploads_.empty() && uploads_.front().socket == &socket;
  std::erase_if(uploads_, [&](const Upload& upload) { return upload.socket == &socket; });
  if (is_transmitting) {
    restart_packet();
  }
}

void UploadQueue::restart_packet() { schedule_packet(loop_.now()); }

void UploadQueue::schedule_packet(TimePoint earliest_start) {
  if (uploads_.empty()) {
    packet_timer_ = {};
    return;
  }
  const TimePoint start = std::max(earliest_start, uploads_.front().arrival_time);
  const std::int64_t size = std::min(max_packet_size, uploads_.front().get_unsent_size());
  const double rate = swarm_.bytes_per_second * profile_.rate_share * profile_.get_rate_factor(start);
  const TimePoint end = start + from_seconds(std::min(static_cast<double>(size) / rate, max_transmission_s));
  // Timers on a 1 ms grid let one wake-up of the thread serve many peers.
  packet_timer_ = loop_.schedule(std::chrono::ceil<std::chrono::milliseconds>(end), [this, size, end] {
    send_packet(size);
    schedule_packet(end);
  });
}

void UploadQueue::send_packet(std::int64_t size) {
  Upload& upload = uploads_.front();
  const std::int64_t header_size = std::ssize(upload.header);
  const std::int64_t content_offset = upload.content.begin + upload.sent_size - header_size;
  const ByteRange range = upload.content.intersect({content_offset, content_offset + size});
  std::string content = swarm_.torrent->read_content(range);
  if (profile_.is_corrupt) {
    std::ranges::transform(content, content.begin(), std::bit_not());
  }
  swarm_.record_upload(range, profile_.is_corrupt);

  const std::string packet = upload.header.substr(std::min(upload.sent_size, header_size), size) + content;
  upload.sent_size += size;
  const bool is_last = upload.get_unsent_size() == 0;
  upload.socket->send_fragment(packet, is_last);
  if (is_last) {
    uploads_.pop_front();
  }
}

}  // namespace playhead::sim
