#include "cluster/etcd/topic.hpp"

namespace playhead {

/// The key, the value and the revision, each terminated by a NUL.
std::string encode_change(const EtcdEntry& entry) {
  return fmt::format("{1}{0}{2}{0}{3}{0}", '\0', entry.key.c_str(), entry.value.c_str(), entry.revision);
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
