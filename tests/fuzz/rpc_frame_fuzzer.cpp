#include "fuzzer.hpp"
#include "net/rpc/rpc_frame.hpp"

void playhead::fuzz_input(const std::string& input) {
  const RpcFrame frame = parse_frame(Bytes(input));
  const RpcFrame copy = parse_frame(Bytes(serialize_frame_header(frame).append(frame.message.payload.view())));
  require_property(copy.call_id == frame.call_id && copy.message.payload == frame.message.payload);
}
