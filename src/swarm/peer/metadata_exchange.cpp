#include "swarm/peer/metadata_exchange.hpp"

#include <ranges>

#include <libtorrent/hasher.hpp>

#include "core/hash.hpp"
#include "swarm/libtorrent/bencoding.hpp"

namespace playhead {
namespace {

enum MessageType : std::uint8_t { request_type, data_type, reject_type };

constexpr std::int64_t maximum_metadata_size = 30 << 20;
constexpr std::size_t maximum_buffered_size = 2 * maximum_metadata_size;
/// It doubles with each timeout in a row. At the last one the peer is disconnected.
constexpr Duration initial_request_timeout = 2s;
constexpr int maximum_metadata_timeout_count = 4;
/// A block is requested from this many peers at once, and from one more each `duplicate_delay` until it arrives.
constexpr int initial_request_count = 3;
constexpr Duration duplicate_delay = 500ms;
constexpr Duration reject_delay = 2s;

std::size_t count_blocks(std::size_t size) { return (size + block_size - 1) / block_size; }

std::string encode_metadata_message(std::uint8_t extension_id, lt::entry header, MessageType type, std::int64_t index,
                                    std::string_view content = {}) {
  header["msg_type"] = static_cast<int>(type);
  header["piece"] = index;
  return encode_message(MessageId::extended, {}, (static_cast<char>(extension_id) + bencode(header)).append(content));
}

}  // namespace

MetadataExchange::MetadataExchange(EventLoop& loop, UploadLimiter& limiter, InfoHashes hashes,
                                   std::function<void(std::string)> on_fetched)
    : loop_(loop), limiter_(limiter), hashes_(std::move(hashes)), on_fetched_(std::move(on_fetched)) {}

void MetadataExchange::set_metadata(Bytes info_section) {
  info_section_ = std::move(info_section);
  for (Peer& peer : peers_) {
    peer.assembly.reset();
  }
}

void MetadataExchange::add_peer(const std::shared_ptr<WireConnection>& connection) {
  Peer& peer = peers_.emplace_back(connection);
  peer.subscription = connection->subscribe(std::bind_front(&MetadataExchange::handle_message, this, std::ref(peer)));
}

void MetadataExchange::update() {
  std::erase_if(peers_, [](const Peer& peer) { return peer.connection->is_closed(); });
  for (Peer& peer : peers_) {
    expire_request(peer);
    request_block(peer);
  }
}

void MetadataExchange::expire_request(Peer& peer) {
  const TimePoint progress_time = std::max(peer.request_time, peer.connection->get_partial_message_time());
  if (peer.assembly && peer.requested_block &&
      loop_.now() >= progress_time + initial_request_timeout * (1 << peer.timeout_count)) {
    peer.requested_block.reset();
    if (++peer.timeout_count == maximum_metadata_timeout_count) {
      peer.connection->close();
    }
  }
}

void MetadataExchange::handle_message(Peer& peer, MessageId id, std::string_view body) {
  handle_handshake(peer, find_extension_body(id, body, ExtensionId::handshake).value_or(""));
  const std::string_view message = find_extension_body(id, body, ExtensionId::metadata).value_or("");
  if (const lt::bdecode_node header = bdecode_dictionary(message); header && peer.extension_id != 0) {
    const std::int64_t type = header.dict_find_int_value("msg_type", -1);
    const std::int64_t index = header.dict_find_int_value("piece", -1);
    if (type == request_type) {
      queue_block(peer, index);
    } else if (index >= 0 && std::cmp_less(index, count_blocks(peer.metadata_size))) {
      // The answer to an expired request counts too.
      peer.requested_block = peer.requested_block == index ? std::nullopt : peer.requested_block;
      peer.timeout_count = 0;
      receive_block(peer, index, type == data_type ? message.substr(header.data_section().size()) : "");
    }
  }
  request_block(peer);
}

void MetadataExchange::handle_handshake(Peer& peer, std::string_view body) {
  const lt::bdecode_node handshake = bdecode_dictionary(body);
  if (!handshake) {
    return;
  }
  if (const lt::bdecode_node ids = handshake.dict_find_dict("m")) {
    peer.extension_id = static_cast<std::uint8_t>(ids.dict_find_int_value("ut_metadata", peer.extension_id));
  }
  const std::int64_t size = handshake.dict_find_int_value("metadata_size");
  if (info_section_.empty() && peer.metadata_size == 0 && size > 0 && size <= maximum_metadata_size) {
    peer.metadata_size = size;
    peer.assembly = shared_assemblies_[size].lock();
    if (!peer.assembly) {
      shared_assemblies_[size] = peer.assembly = std::make_shared<Assembly>(std::vector<Block>(count_blocks(size)));
    }
  }
}

void MetadataExchange::receive_block(Peer& peer, std::int64_t index, std::string_view content) {
  if (content.size() != std::min<std::size_t>(block_size, peer.metadata_size - index * block_size)) {
    peer.retry_time = loop_.now() + reject_delay;
  } else if (const std::shared_ptr<Assembly> assembly = peer.assembly;
             assembly && assembly->blocks.at(index).content.empty()) {
    ++received_block_count_;
    assembly->blocks.at(index) = {std::string(content), peer.connection->get_info().id};
    assembly->received_size += content.size();
    check_assembly(assembly);
    limit_memory();
  }
}

void MetadataExchange::check_assembly(const std::shared_ptr<Assembly>& assembly) {
  if (std::ranges::any_of(assembly->blocks, [](const Block& block) { return block.content.empty(); })) {
    return;
  }
  std::string content;
  PeerSet senders;
  assembly->received_size = 0;
  for (Block& block : assembly->blocks) {
    content += block.content;
    senders.insert(std::exchange(block, {}).sender);
  }
  if ((hashes_.v1.empty() || lt::hasher(content).final().to_string() == hashes_.v1) &&
      (hashes_.v2.empty() || compute_sha256(content) == hashes_.v2)) {
    set_metadata(Bytes(content));
    on_fetched_(std::move(content));
    return;
  }
  for (Peer& peer : peers_) {
    if (peer.assembly == assembly && senders.contains(peer.connection->get_info().id)) {
      peer.assembly = std::make_shared<Assembly>(std::vector<Block>(assembly->blocks.size()));
      if (senders.size() == 1) {
        peer.connection->ban();
      }
    }
  }
}

void MetadataExchange::limit_memory() {
  std::set<std::shared_ptr<Assembly>> assemblies;
  std::size_t buffered_size = 0;
  for (const Peer& peer : peers_) {
    if (peer.assembly && assemblies.insert(peer.assembly).second) {
      buffered_size += peer.assembly->received_size;
    }
  }
  if (buffered_size <= maximum_buffered_size) {
    return;
  }
  const std::shared_ptr<Assembly> largest = std::ranges::max(assemblies, {}, &Assembly::received_size);
  for (Peer& peer : peers_) {
    if (peer.assembly == largest) {
      peer.assembly.reset();
      peer.connection->close();
    }
  }
}

void MetadataExchange::request_block(Peer& peer) {
  const TimePoint now = loop_.now();
  if (!peer.assembly || peer.extension_id == 0 || peer.requested_block || now < peer.retry_time) {
    return;
  }
  const auto get_rank = [now](const Block& block) {
    const bool is_due = block.request_count < initial_request_count || now >= block.request_time + duplicate_delay;
    return std::pair(!is_due || !block.content.empty(), block.request_count);
  };
  std::vector<Block>& blocks = peer.assembly->blocks;
  if (const auto block = std::ranges::min_element(blocks, {}, get_rank); !get_rank(*block).first) {
    ++block->request_count;
    block->request_time = peer.request_time = now;
    peer.requested_block = block - blocks.begin();
    peer.connection->send_messages(encode_metadata_message(peer.extension_id, {}, request_type, *peer.requested_block));
  }
}

void MetadataExchange::queue_block(Peer& peer, std::int64_t index) {
  const std::size_t block_count = count_blocks(get_metadata_size());
  if (index < 0 || std::cmp_greater_equal(index, block_count) || peer.queued_blocks.size() >= block_count) {
    peer.connection->send_messages(encode_metadata_message(peer.extension_id, {}, reject_type, index));
    return;
  }
  peer.queued_blocks.push_back(index);
  send_next_block();
}

void MetadataExchange::send_next_block() {
  auto requesters = peers_ | std::views::filter([](const Peer& peer) {
                      return !peer.queued_blocks.empty() && !peer.connection->is_closed();
                    });
  if (requesters.empty() || loop_.now() < next_upload_time_) {
    return;
  }
  Peer& peer = *std::ranges::min_element(requesters, {}, &Peer::upload_time);
  const std::int64_t index = peer.queued_blocks.front();
  peer.queued_blocks.pop_front();
  peer.upload_time = loop_.now();
  lt::entry header;
  header["total_size"] = std::ssize(info_section_);
  const std::string_view content = info_section_.view().substr(index * block_size, block_size);
  next_upload_time_ = limiter_.charge_upload(std::ssize(content), loop_.now());
  upload_timer_ = loop_.schedule(next_upload_time_, [this] { send_next_block(); });
  peer.connection->send_messages(encode_metadata_message(peer.extension_id, header, data_type, index, content));
}

}  // namespace playhead
