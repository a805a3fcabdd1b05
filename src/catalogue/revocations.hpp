#pragma once

#include <optional>
#include <vector>

#include "core/event_loop.hpp"
#include "core/json.hpp"

namespace playhead {

/// Ends one viewing, or the credentials that one member had at `revoked_at_s`. It is never undone, so copies merge in
/// any order: the latest revocation of a key stands.
struct Revocation {
  /// The result of make_member_key() or make_viewing_key().
  std::string key;
  /// The member's name, for the operator. It is empty for a viewing, and for a token without a `sub` claim.
  std::string member;
  /// A Unix time.
  double revoked_at_s = 0;

  /// Ends the key of an entry that revokes nothing, and records the first use of a postdated token. Its `revoked_at_s`
  /// is the number of seconds by which the token's `iat` was ahead, so the earliest use stands.
  static constexpr std::string_view token_use_suffix = ".use";

  /// A token may have any lifetime, so a member's revocation never expires. These keys sort after all others.
  static std::string make_member_key(std::string_view account) { return fmt::format("member-{}", account); }
  /// The key begins with the viewing's expiry, so the expired keys are those below make_viewing_key(now, "").
  static std::string make_viewing_key(std::int64_t expires_at_s, std::string_view digest) {
    return fmt::format("{:012}-{}", expires_at_s, digest);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Revocation, key, member, revoked_at_s)

/// The fleet's revocations. Reads come from memory.
class Revocations {
 public:
  virtual ~Revocations() = default;

  /// Returns null if `key` is not revoked. The result is valid until the caller suspends.
  virtual const Revocation* find_revocation(const std::string& key) const = 0;
  virtual std::vector<Revocation> list_member_revocations() const = 0;
  /// Returns the first `count` revocations of any kind whose keys follow `after`, in the order of their keys.
  virtual std::vector<Revocation> list_revocations(const std::string& after, std::size_t count) const = 0;
  virtual std::size_t count_revocations() const = 0;
  /// Returns how many of those have Revocation::token_use_suffix. It reads every key.
  virtual std::size_t count_token_uses() const = 0;

  /// False while this host has started or resumed and may lack revocations.
  virtual bool is_current() const = 0;
  /// Throws ErrorCode::no_quorum unless is_current() holds in a moment.
  virtual Task<> wait_until_current() = 0;
  /// Takes effect on this host at once. Returns true when etcd has it, and false if only the disks of this host and
  /// its reachable peers do; it is published later. Throws ErrorCode::no_quorum if the fleet has other hosts and
  /// neither etcd nor any of them has stored it.
  virtual Task<bool> add_revocation(Revocation revocation) = 0;
};

}  // namespace playhead
