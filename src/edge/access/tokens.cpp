#include "edge/access/tokens.hpp"

#include <jwt/jwt.hpp>

#include "core/error.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr const char* signing_algorithm = "HS256";
constexpr const char* expiry_claim = "exp";
constexpr const char* film_claim = "film";
constexpr const char* subject_claim = "sub";
constexpr const char* issue_time_claim = "iat";
constexpr const char* device_claim = "playhead_device";
constexpr double max_expiry_s = 999'999'999'999;
constexpr std::size_t member_digest_size = 9;

std::vector<std::string> list_token_keys(const Secrets& secrets, Role role) {
  return secrets.derive_keys(role == Role::admin ? "admin-token" : "viewer-token");
}

/// jwt::decode() does not compare in constant time and aborts on non-ASCII input, so it gets only authentic tokens.
bool is_signed_with(std::string_view token, const std::string& key) {
  const std::string_view content = token.substr(0, token.rfind('.'));
  return compare_in_constant_time(token,
                                  fmt::format("{}.{}", content, encode_base64url(compute_hmac_sha256(key, content))));
}

TokenClaims decode_claims(std::string_view token, const std::string& key, Role role) {
  try {
    const jwt::jwt_object decoded =
        jwt::decode(std::string(token), jwt::params::algorithms({signing_algorithm}), jwt::params::secret(key));
    // The library reads a negative time as one in the far future.
    if (!decoded.has_claim(expiry_claim) || decoded.payload().get_claim_value<double>(expiry_claim) < 0) {
      throw std::invalid_argument("it needs a positive exp claim");
    }
    TokenClaims claims{role};
    if (decoded.has_claim(film_claim)) {
      claims.film = FilmId(decoded.payload().get_claim_value<std::string>(film_claim));
    }
    if (const Json subject = decoded.payload().create_json_obj().value(subject_claim, Json()); !subject.is_null()) {
      claims.subject = subject.is_string() ? subject.get<std::string>() : dump_json(subject);
    }
    if (const Json issued_at_s = decoded.payload().create_json_obj().value(issue_time_claim, Json());
        issued_at_s.is_number() && issued_at_s <= get_unix_time_s() + max_clock_skew_s) {
      claims.issued_at_s = issued_at_s;
    } else if (issued_at_s.is_number()) {
      claims.postdated_at_s = issued_at_s;
    }
    claims.device = decoded.payload().create_json_obj().value(device_claim, "");
    claims.expires_at_s = std::lround(std::min(decoded.payload().get_claim_value<double>(expiry_claim), max_expiry_s));
    return claims;
  } catch (const std::exception& exception) {
    throw Error(ErrorCode::unauthorized, fmt::format("invalid bearer token: {}", exception.what()));
  }
}

}  // namespace

std::string encode_base64url(std::string_view data) {
  std::string text = jwt::base64_encode(data.data(), data.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

std::string get_token_key(const Secrets& secrets, Role role) { return list_token_keys(secrets, role).at(0); }

std::string issue_token(const Secrets& secrets, const TokenClaims& claims, Duration lifetime) {
  if (claims.film && claims.role == Role::admin) {
    throw Error(ErrorCode::bad_request, "only a viewer token can be limited to a film");
  }
  const std::string key = get_token_key(secrets, claims.role);
  jwt::jwt_object token{jwt::params::algorithm(signing_algorithm), jwt::params::secret(key)};
  token.add_claim(expiry_claim, std::chrono::system_clock::now() + lifetime);
  token.add_claim(issue_time_claim, claims.device.empty() ? get_unix_time_s() : claims.issued_at_s);
  if (!claims.device.empty()) {
    token.add_claim(device_claim, claims.device);
  }
  token.add_claim("jti", encode_hex(generate_random_bytes(8)));
  if (claims.film) {
    token.add_claim(film_claim, claims.film->value);
  }
  if (claims.subject) {
    token.add_claim(subject_claim, *claims.subject);
  }
  return token.signature();
}

TokenClaims verify_token(const Secrets& secrets, std::string_view token) {
  for (const Role role : {Role::viewer, Role::admin}) {
    for (const std::string& key : list_token_keys(secrets, role)) {
      if (is_signed_with(token, key)) {
        return decode_claims(token, key, role);
      }
    }
  }
  throw Error(ErrorCode::unauthorized, "invalid bearer token: it is not signed with HS256 by a key of this fleet");
}

std::optional<std::string> find_device_secret(std::string_view url) {
  constexpr std::string_view prefix = "/d/";
  const std::size_t offset = url.find(prefix);
  url.remove_prefix(offset == std::string_view::npos ? url.size() : offset + prefix.size());
  const std::string_view secret = url.substr(0, url.find_first_of("/?# \r\n"));
  return secret.size() == device_secret_length ? std::optional<std::string>(secret) : std::nullopt;
}

AccountId identify_member(const TokenClaims& claims, std::string_view token) {
  const std::string name = claims.subject ? "sub " + *claims.subject : std::string(token);
  return AccountId(encode_base64url(compute_sha256(name).substr(0, member_digest_size)));
}

}  // namespace playhead
