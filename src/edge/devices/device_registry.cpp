#include "edge/devices/device_registry.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include "core/hash.hpp"
#include "core/unicode.hpp"

namespace playhead {
namespace {

/// 32 characters that cannot be mistaken for each other, so a secret has 80 bits.
constexpr std::string_view secret_alphabet = "0123456789abcdefghjkmnpqrstvwxyz";
constexpr std::size_t id_byte_count = 12;
constexpr std::size_t max_name_size = 100;
constexpr std::size_t max_device_count = 20;
/// Each removal takes memory on every host for good.
constexpr std::int64_t max_recent_removal_count = 30;
constexpr std::int64_t removal_window_days = 30;
constexpr Duration browser_token_lifetime = 10 * 365 * 24h;
constexpr std::string_view device_signature_purpose = "device-v1";

std::string compute_device_id(std::string_view secret) {
  return encode_base64url(compute_sha256(secret).substr(0, id_byte_count));
}

/// No member's record has such a name, because an AccountId has no dot.
std::string get_player_record(const std::string& id) { return "device." + id; }
std::string get_field_name(const std::string& id) { return std::string(device_field_prefix) + id; }

/// Undoes what a user may have made of a secret in typing it.
std::string normalize_secret(std::string secret) {
  boost::to_lower(secret);
  std::ranges::replace(secret, 'o', '0');
  std::ranges::replace_if(secret, [](char character) { return character == 'i' || character == 'l'; }, '1');
  return secret;
}

/// Returns the signature of `id` by each of `secrets`.
std::set<std::string> sign_with_each(const Secrets& secrets, const std::string& id) {
  std::set<std::string> signatures;
  for (const std::string& value : secrets.values) {
    signatures.insert(Secrets{{value}}.sign(device_signature_purpose, id));
  }
  return signatures;
}

Error make_device_count_error() {
  return {ErrorCode::limit_exceeded,
          fmt::format("the member has {} devices; remove one first", max_device_count),
          {{"reason", "too_many_devices"}}};
}

Error make_unknown_url_error() {
  return {ErrorCode::not_found, "no device has this URL; check it, or add the device again on the player page"};
}

}  // namespace

const std::string& require_member_name(const TokenClaims& claims) {
  if (!claims.subject || claims.subject->empty() || claims.subject->size() > max_member_name_size) {
    throw Error(ErrorCode::forbidden, fmt::format("the route needs a token whose sub claim names a member in 1 to {} "
                                                  "bytes",
                                                  max_member_name_size));
  }
  return *claims.subject;
}

void require_device_manager(const TokenClaims& claims) {
  require_member_name(claims);
  if (claims.film || !claims.device.empty()) {
    throw Error(ErrorCode::forbidden, "a paired device, or a token for one film, cannot manage other devices");
  }
}

TokenClaims Device::make_claims() const {
  return {.role = Role::viewer, .subject = member, .issued_at_s = token_issued_at_s, .device = id};
}

Json Device::describe() const {
  return {
      {"device_id", id}, {"name", name}, {"kind", is_player ? "player" : "browser"}, {"created_at_s", created_at_s}};
}

Task<std::pair<Device, std::string>> DeviceRegistry::add_player(TokenClaims owner, std::string name,
                                                                std::string rendition, std::string request_id) {
  // The time of the token keeps a readmitted member from getting the URL of a revoked device.
  const Json request = Json::array({owner.subject, owner.issued_at_s, request_id});
  std::string secret = request_id.empty()
                           ? generate_random_bytes(device_secret_length)
                           : compute_hmac_sha256(secrets_.derive_keys("device-secret-v1").at(0), dump_json(request))
                                 .substr(0, device_secret_length);
  for (char& character : secret) {
    character = secret_alphabet[static_cast<unsigned char>(character) % secret_alphabet.size()];
  }
  Device device{compute_device_id(secret), std::move(name), true, 0, std::move(rendition)};
  device = co_await add_device(std::move(owner), std::move(device));
  std::map<std::string, Json> values = make_signature_fields(device.id);
  values.emplace("device", device);
  co_await members_.write_record(get_player_record(device.id), values, members_.make_timestamp());
  co_return std::pair(device, secret);
}

Task<std::pair<Device, std::string>> DeviceRegistry::add_browser(TokenClaims owner, std::string name) {
  Device device{encode_base64url(generate_random_bytes(id_byte_count)), std::move(name)};
  device = co_await add_device(std::move(owner), std::move(device));
  co_return std::pair(device, issue_token(secrets_, device.make_claims(), browser_token_lifetime));
}

Task<std::vector<Device>> DeviceRegistry::list_devices(TokenClaims owner) {
  co_return select_devices(co_await members_.read_record(identify_member(owner, "").value));
}

Task<bool> DeviceRegistry::remove_device(TokenClaims owner, std::string id) {
  const std::string record = identify_member(owner, "").value;
  if (owner.device != id && !(co_await members_.read_record(record)).contains(get_field_name(id))) {
    throw Error(ErrorCode::not_found, fmt::format("the member has no device '{:.100}'", id));
  }
  const Revocation revocation{make_device_revocation_key(id)};
  const bool is_confirmed = co_await revocations_.add_revocation(revocation);
  log_info("device_removed", {{"member", owner.subject}, {"device", id}, {"is_confirmed", is_confirmed}});
  const std::map<std::string, Json> tombstone{{get_field_name(id), nullptr}};
  try {
    co_await members_.write_record(record, tombstone, members_.make_timestamp());
  } catch (const Error& error) {
    // The revocation alone ends the device and hides it.
    log_warning("device_record_not_updated", {{"device", id}, {"reason", error.what()}});
  }
  co_return is_confirmed;
}

Task<Device> DeviceRegistry::find_player(std::string secret) {
  if (secret.size() != device_secret_length) {
    throw make_unknown_url_error();
  }
  const std::string id = compute_device_id(normalize_secret(std::move(secret)));
  std::optional<Player> player = players_.find(id);
  const std::set<std::string> signatures = sign_with_each(secrets_, id);
  if (player && player->signatures == signatures) {
    co_return player->device;
  }
  player = co_await load_player(id);
  if (std::ranges::none_of(player->signatures, [&](const std::string& signature) {
        return secrets_.verify(device_signature_purpose, id, signature);
      })) {
    throw make_unknown_url_error();
  }
  if (!std::ranges::includes(std::exchange(player->signatures, signatures), signatures)) {
    co_await members_.write_record(get_player_record(id), make_signature_fields(id), members_.make_timestamp());
  }
  players_.insert(id, *player, 1);
  co_return player->device;
}

Task<Device> DeviceRegistry::add_device(TokenClaims owner, Device device) {
  require_device_manager(owner);
  const std::string record = identify_member(owner, "").value;
  const Subscription permit = co_await addition_lock_.acquire();
  const Fields fields = co_await members_.read_record(record);
  const std::vector<Device> devices = select_devices(fields);
  if (const auto added = std::ranges::find(devices, device.id, &Device::id); added != devices.end()) {
    co_return *added;
  }
  if (revocations_.find_revocation(make_device_revocation_key(device.id)) != nullptr) {
    throw Error(ErrorCode::bad_request, "request_id is that of a device which has been removed");
  }
  if (devices.size() >= max_device_count) {
    throw make_device_count_error();
  }
  const Timestamp now = members_.make_timestamp();
  const auto is_recent_removal = [now](const auto& field) {
    return field.first.starts_with(device_field_prefix) && field.second.value == "null" &&
           field.second.written_at > now - removal_window_days * 24 * 3600 * 1000;
  };
  if (std::ranges::count_if(fields, is_recent_removal) >= max_recent_removal_count) {
    throw Error(
        ErrorCode::limit_exceeded,
        fmt::format("the member has removed {} devices within {} days", max_recent_removal_count, removal_window_days),
        {{"reason", "too_many_removals"}});
  }
  device.name = make_label(device.name, max_name_size);
  device.created_at_s = now / 1000;
  device.member = *owner.subject;
  device.token_issued_at_s = owner.issued_at_s;
  const std::map<std::string, Json> values{{get_field_name(device.id), device}};
  co_await members_.write_record(record, values, now);
  // Of two hosts that add a device at once, at least one reads both.
  if (select_devices(co_await members_.read_record(record)).size() > max_device_count) {
    const std::map<std::string, Json> tombstone{{get_field_name(device.id), nullptr}};
    co_await members_.write_record(record, tombstone, members_.make_timestamp(), std::stop_token());
    throw make_device_count_error();
  }
  log_info("device_added", {{"member", device.member}, {"device", device.id}, {"is_player", device.is_player}});
  co_return device;
}

std::map<std::string, Json> DeviceRegistry::make_signature_fields(const std::string& id) const {
  // Hosts of release 0.4.0 read only the first field.
  return {{"signature", secrets_.sign(device_signature_purpose, id)}, {"signatures", sign_with_each(secrets_, id)}};
}

std::vector<Device> DeviceRegistry::select_devices(const Fields& fields) const {
  std::multimap<Timestamp, Device> by_time;
  for (const auto& [name, field] : fields) {
    if (name.starts_with(device_field_prefix) && field.value != "null") {
      by_time.emplace(field.written_at, Json::parse(field.value));
    }
  }
  std::vector<Device> devices;
  for (const auto& [time, device] : by_time) {
    if (!access_.find_refusal_reason(device.make_claims())) {
      devices.push_back(device);
    }
  }
  return devices;
}

Task<DeviceRegistry::Player> DeviceRegistry::load_player(std::string id) {
  const Subscription permit = co_await lookup_permits_.acquire();
  const Fields fields = co_await members_.read_record(get_player_record(id));
  if (!fields.contains("device")) {
    throw make_unknown_url_error();
  }
  Player player{Json::parse(fields.at("device").value)};
  if (fields.contains("signatures")) {
    Json::parse(fields.at("signatures").value).get_to(player.signatures);
  }
  player.signatures.insert(Json::parse(fields.at("signature").value).get<std::string>());
  co_return player;
}

}  // namespace playhead
