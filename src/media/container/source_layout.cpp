#include "media/container/source_layout.hpp"

#include "media/framed_json.hpp"

namespace playhead {

Bytes serialize_container_state(const ContainerState& state) {
  std::vector<std::int64_t> offsets;
  std::string content;
  for (const auto& [offset, block] : state.header_blocks) {
    offsets.push_back(offset);
    content += block.view();
  }
  return FramedJson{{{"layout", state.layout}, {"block_offsets", offsets}}, Bytes(std::move(content))}.serialize();
}

ContainerState parse_container_state(const Bytes& serialized) {
  const auto [header, content] = FramedJson::parse(serialized);
  ContainerState state{.layout = header.at("layout")};
  for (const std::int64_t offset : header.at("block_offsets")) {
    const Bytes block = content.slice(state.header_blocks.size() * BlockCache::block_size, BlockCache::block_size);
    state.header_blocks[offset] = block;
  }
  return state;
}

}  // namespace playhead
