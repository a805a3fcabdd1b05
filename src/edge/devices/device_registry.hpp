#pragma once

#include "catalogue/revocations.hpp"
#include "core/lru_cache.hpp"
#include "edge/access/access_control.hpp"
#include "members/member_store.hpp"

namespace playhead {

/// Returns the `sub` claim. Throws ErrorCode::forbidden if there is none, or it is too long to be stored.
const std::string& require_member_name(const TokenClaims& claims);
/// Throws ErrorCode::forbidden unless `claims` are a member's own, and limited to no film. A device that could add
/// others would outlast its removal through them.
void require_device_manager(const TokenClaims& claims);

struct Device {
  std::string id;
  std::string name;
  /// A player has a URL, and a browser a token.
  bool is_player = false;
  std::int64_t created_at_s = 0;
  /// What a player's links play: "original", "auto", or a rendition.
  std::string rendition;
  /// The claims of the token that added the device, so that a revocation of that token ends the device too.
  std::string member;
  double token_issued_at_s = 0;

  TokenClaims make_claims() const;
  /// Returns what the API shows of it.
  Json describe() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Device, id, name, is_player, created_at_s, rendition, member,
                                                token_issued_at_s)

/// The members' devices. A removal is a Revocation that never expires, so every host enforces it from memory, and no
/// old copy of a record brings the device back.
class DeviceRegistry {
 public:
  DeviceRegistry(EventLoop& loop, const Secrets& secrets, Revocations& revocations, const AccessControl& access,
                 MemberStore& members)
      : secrets_(secrets),
        revocations_(revocations),
        access_(access),
        members_(members),
        lookup_permits_(loop, 8),
        addition_lock_(loop, 1) {}

  /// Returns the device with the secret of its URL, of which the fleet stores only a digest. Calls with the
  /// same `owner` and a non-empty `request_id` return the same device.
  Task<std::pair<Device, std::string>> add_player(TokenClaims owner, std::string name, std::string rendition,
                                                  std::string request_id);
  /// Returns the device with its token.
  Task<std::pair<Device, std::string>> add_browser(TokenClaims owner, std::string name);
  /// Returns the devices that still have access, the oldest first.
  Task<std::vector<Device>> list_devices(TokenClaims owner);
  /// Returns the result of Revocations::add_revocation(). Throws ErrorCode::not_found for another member's device.
  Task<bool> remove_device(TokenClaims owner, std::string id);
  /// Throws ErrorCode::not_found. It does not check for revocations.
  Task<Device> find_player(std::string secret);

 private:
  struct Player {
    Device device;
    /// They tie the URL to the fleet's secret like every other credential. A use during a rotation signs with both
    /// secrets, so the order in which hosts reload them does not matter.
    std::set<std::string> signatures;
  };

  Task<Device> add_device(TokenClaims owner, Device device);
  std::map<std::string, Json> make_signature_fields(const std::string& id) const;
  std::vector<Device> select_devices(const Fields& fields) const;
  Task<Player> load_player(std::string id);

  const Secrets& secrets_;
  Revocations& revocations_;
  const AccessControl& access_;
  MemberStore& members_;
  LruCache<std::string, Player> players_{10'000};
  /// Anybody can cause a lookup.
  Semaphore lookup_permits_;
  /// Parallel requests would all pass the limit.
  Semaphore addition_lock_;
};

}  // namespace playhead
