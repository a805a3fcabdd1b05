#include "swarm/discovery/dht_message.hpp"

#include "swarm/libtorrent/bencoding.hpp"

namespace playhead {

std::optional<DhtReply> parse_dht_reply(std::string_view datagram, IpVersion version) {
  const lt::bdecode_node message = bdecode_dictionary(datagram);
  const lt::bdecode_node body = message ? message.dict_find_dict("r") : lt::bdecode_node();
  if (!body || find_string(body, "id").size() != DhtReply::id_size) {
    return std::nullopt;
  }
  DhtReply reply{std::string(find_string(message, "t")), std::string(find_string(body, "id")),
                 std::string(find_string(body, "token"))};
  const std::size_t endpoint_size = get_compact_size(version);
  std::string_view nodes = find_string(body, version == IpVersion::v4 ? "nodes" : "nodes6");
  for (const std::size_t size = DhtReply::id_size + endpoint_size; nodes.size() >= size; nodes.remove_prefix(size)) {
    reply.nodes.emplace_back(parse_compact_endpoints(nodes.substr(DhtReply::id_size, endpoint_size), version).at(0),
                             nodes.substr(0, DhtReply::id_size));
  }
  const lt::bdecode_node values = body.dict_find_list("values");
  for (int index = 0; values && index < values.list_size(); ++index) {
    if (const lt::bdecode_node value = values.list_at(index); value.type() == lt::bdecode_node::string_t) {
      std::ranges::copy(parse_compact_endpoints(get_string(value), version), std::back_inserter(reply.peers));
    }
  }
  return reply;
}

}  // namespace playhead
