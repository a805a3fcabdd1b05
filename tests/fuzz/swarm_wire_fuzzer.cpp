#include <cstdlib>

#include "swarm/peer/wire.hpp"

/// The first byte tells where the stream is split; renaming must not depend on that.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace playhead;
  if (size == 0) {
    return 0;
  }
  const std::string_view input(reinterpret_cast<const char*>(data) + 1, size - 1);
  parse_piece_message(input);
  parse_hashes_message(input);

  std::string whole(input);
  MessageRenamer().rename_messages(whole);
  std::string parts(input);
  const std::size_t split = std::min<std::size_t>(data[0], parts.size());
  MessageRenamer renamer;
  renamer.rename_messages(std::span(parts).first(split));
  renamer.rename_messages(std::span(parts).subspan(split));
  if (parts != whole) {
    std::abort();
  }
  return 0;
}
