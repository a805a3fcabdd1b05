#pragma once

#include <optional>

#include "core/ids.hpp"
#include "core/time.hpp"
#include "net/secrets.hpp"
#include "planner/account_id.hpp"

namespace playhead {

/// An issue time further ahead, such as one in milliseconds, would outlast every revocation.
inline constexpr double max_clock_skew_s = 60;

/// Each role may do everything that the roles before it may.
enum class Role { anonymous, viewer, admin };

struct TokenClaims {
  Role role = Role::anonymous;
  /// The only film that a viewer token may list and open.
  std::optional<FilmId> film;
  /// The `sub` claim, which names the member. A value that is no string is its JSON text.
  std::optional<std::string> subject;
  /// The `iat` claim as a Unix time, or 0 if it is absent or in the future. issue_token() uses it only with
  /// `device`.
  double issued_at_s = 0;
  /// The `iat` claim if it is too far in the future to be believed, and otherwise 0.
  double postdated_at_s = 0;
  /// The `exp` claim, limited to twelve digits.
  std::int64_t expires_at_s = 0;
  /// The id of the member's device whose credential this is, or empty.
  std::string device;
};

inline constexpr Duration default_token_lifetime = 24h;
inline constexpr double max_token_lifetime_s = 1e9;
/// A longer `sub` claim is valid, but appears in no log or list.
inline constexpr std::size_t max_member_name_size = 256;

inline constexpr std::size_t device_secret_length = 16;

/// Uses the URL-safe alphabet, without padding.
std::string encode_base64url(std::string_view data);

/// Returns the HS256 key of the tokens of `role`. The key that signed a token determines its role, so the viewer key
/// makes no other token.
std::string get_token_key(const Secrets& secrets, Role role);

/// Returns a JSON Web Token that expires after `lifetime`. Throws ErrorCode::bad_request for an admin token with a
/// film.
std::string issue_token(const Secrets& secrets, const TokenClaims& claims, Duration lifetime);

/// Throws ErrorCode::unauthorized with the cause.
TokenClaims verify_token(const Secrets& secrets, std::string_view token);

/// Returns the secret in any URL of a device.
std::optional<std::string> find_device_secret(std::string_view url);

/// `claims` are those of `token`.
AccountId identify_member(const TokenClaims& claims, std::string_view token);

}  // namespace playhead
