#include "core/byte_order.hpp"
#include "input_chunks.hpp"
#include "support/virtual_time.hpp"
#include "swarm/peer/metadata_exchange.hpp"
#include "swarm/peer/uploader.hpp"
#include "unit/swarm/peer/scripted_peer.hpp"

namespace playhead {
namespace {

constexpr std::int64_t torrent_size = 10 * block_size - 1;
const TorrentLayout layout{2 * block_size, {0, torrent_size}, torrent_size};
const InfoHashes hashes{.v1 = std::string(InfoHashes::wire_size, 'h')};

void require(bool condition) {
  if (!condition) {
    std::abort();
  }
}

struct CheckingObserver final : PeerConnection::Observer {
  void on_choke() override {}
  void on_unchoke() override {}
  void on_have_all() override {}
  void on_have(PieceIndex piece, bool /*is_held*/) override { on_allowed_fast(piece); }
  void on_allowed_fast(PieceIndex piece) override { require(layout.find_pieces(layout.file).contains(piece)); }
  void on_reject(ByteRange /*range*/) override {}
  void on_hashes(const HashesMessage& /*message*/) override {}
  void on_block_progress(ByteRange range, std::string_view received) override {
    require(std::ssize(received) <= range.size() && layout.find_block(range.begin).intersect(range) == range);
  }
};

void fuzz_handshake(EventLoop& loop, const std::string& input) {
  const auto stream = std::make_shared<ScriptedStream>();
  start_task(loop, answer_peer(loop, std::make_shared<PeerStream>(stream, Transport::tcp, Condition(loop)), {},
                               {{.hashes = hashes}}, {}));
  stream->deliver_bytes(input);
  loop.poll();
  loop.shut_down();
}

/// Sends each chunk of `input` to everything that reads a connection: as a message, or as raw bytes after an "r".
void fuzz_messages(VirtualTime& time, EventLoop& loop, const std::string& input) {
  PieceSet stored_pieces;
  stored_pieces.insert(layout.find_pieces(layout.file));
  UploadLimiter limiter(1e9);
  Uploader uploader(loop, limiter, stored_pieces, [&uploader](ByteRange range) {
    require(!range.empty() && layout.get_range(layout.find_piece(range.begin)).intersect(range) == range);
    uploader.send_block(Bytes(std::string(range.size(), 0)));
  });
  uploader.set_layout(layout);
  MetadataExchange exchange(loop, hashes, [](const std::string& /*metadata*/) { std::abort(); });
  if (input.starts_with('m')) {
    exchange.set_metadata(Bytes("metadata"));
  }
  CheckingObserver observer;
  ScriptedPeer peer(loop, "-TR3000-");
  uploader.add_peer(peer.connection);
  exchange.add_peer(peer.connection);
  peer.connection->start({});
  peer.connection->set_layout(layout);
  peer.connection->set_observer(observer);
  peer.connection->send_request({3, 8});
  for (const std::string& chunk : split_input(input)) {
    peer.send_bytes(chunk.starts_with('r') ? chunk.substr(1) : encode_integer<4>(chunk.size()) + chunk);
    peer.take_received_bytes();
    uploader.update();
    exchange.update();
    time.advance(1s);
  }
}

}  // namespace
}  // namespace playhead

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(data, data + size);
  playhead::VirtualTime time;
  playhead::EventLoop& loop = time.add_loop();
  playhead::fuzz_messages(time, loop, input);
  playhead::fuzz_handshake(loop, input);
  return 0;
}
