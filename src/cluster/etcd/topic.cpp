#include "cluster/etcd/topic.hpp"

namespace playhead {

/// The key, the value and the revision, each terminated by a NUL.
void append_change(std::string& payload, const std::string& key, const std::string& value, std::int64_t revision) {
  const fmt::format_int revision_text(revision);
  for (const char* field : {key.c_str(), value.c_str(), revision_text.c_str()}) {
    payload.append(field).push_back('\0');
  }
}

ChangeBatch decode_change_batch(EncodedChangeBatch encoded) {
  std::string_view payload = encoded.payload.view();
  const auto take_field = [&payload] {
    const std::string_view field = payload.substr(0, payload.find('\0'));
    payload = payload.substr(field.size() + 1);
    return std::string(field);
  };
  try {
    while (!payload.empty()) {
      encoded.body.entries.push_back({take_field(), take_field(), std::stoll(take_field())});
    }
  } catch (const std::logic_error& error) {
    throw Error(ErrorCode::malformed_message, fmt::format("cannot decode a batch of changes: {}", error.what()));
  }
  return std::move(encoded.body);
}

}  // namespace playhead
