#include "sim/swarm/uplink.hpp"

namespace playhead::sim {

void Uplink::send_bytes(Upload& upload, std::int64_t size) {
  const std::int64_t header_size = std::ssize(upload.header);
  const std::int64_t content_offset = upload.content.begin + upload.sent_size - header_size;
  const ByteRange range = upload.content.intersect({content_offset, content_offset + size});
  std::string content = swarm_.torrent->read_content(range);
  if (profile_.is_corrupt) {
    std::ranges::transform(content, content.begin(), std::bit_not());
  }
  swarm_.record_upload(range, profile_.is_corrupt);

  const std::string fragment = upload.header.substr(std::min(upload.sent_size, header_size), size) + content;
  upload.sent_size += size;
  upload.socket->send_fragment(fragment, upload.get_unsent_size() == 0);
}

}  // namespace playhead::sim
