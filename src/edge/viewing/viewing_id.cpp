#include "edge/viewing/viewing_id.hpp"

#include <jwt/base64.hpp>

#include "catalogue/revocations.hpp"
#include "core/error.hpp"
#include "core/hash.hpp"
#include "edge/access/tokens.hpp"

namespace playhead {
namespace {

/// The purpose carries the version of the format, so an id of another version fails verification.
constexpr std::string_view signature_purpose = "viewing-id-v1";
constexpr std::size_t signature_length = 32;
constexpr std::size_t viewer_key_size = 16;
constexpr std::size_t nonce_digest_size = 12;
constexpr const char* profile_change_reason = "profile_changed";

/// New claims go at the end: hosts of an earlier release ignore them, and their ids get the default values.
auto tie_claims(ViewingClaims& claims) {
  return std::tie(claims.nonce, claims.film, claims.profile, claims.hosts, claims.member, claims.plain_rendition,
                  claims.expires_at_s, claims.member_name, claims.token_issued_at_s, claims.inherited_key,
                  claims.device, claims.video_timescale);
}

ViewingId make_viewing_id(const std::string& text, ViewingClaims claims) {
  ViewerKey key = claims.inherited_key.value.empty() ? compute_viewer_key(text) : claims.inherited_key;
  return {text, std::move(key), std::move(claims)};
}

}  // namespace

ViewerKey compute_viewer_key(std::string_view id_text) {
  return ViewerKey(encode_hex(compute_sha256(id_text).substr(0, viewer_key_size)));
}

std::string make_revocation_key(const ViewingClaims& claims) {
  return Revocation::make_viewing_key(claims.expires_at_s,
                                      encode_base64url(compute_sha256(claims.nonce).substr(0, nonce_digest_size)));
}

ViewingId sign_viewing_id(const Secrets& secrets, ViewingClaims claims) {
  std::string packed;
  Json::to_msgpack(tie_claims(claims), packed);
  const std::string content = encode_base64url(packed);
  const std::string text = secrets.sign(signature_purpose, content) + content;
  return make_viewing_id(text, std::move(claims));
}

bool is_viewing_id_signed(const Secrets& secrets, const std::string& text) {
  return text.size() >= signature_length &&
         secrets.verify(signature_purpose, text.substr(signature_length), text.substr(0, signature_length));
}

ViewingId verify_viewing_id(const Secrets& secrets, const std::string& text) {
  if (!is_viewing_id_signed(secrets, text)) {
    throw Error(ErrorCode::not_found, "the viewing id was not issued by this fleet, or its secret has been retired");
  }
  return decode_viewing_id(text);
}

ViewingId decode_viewing_id(const std::string& text) {
  const std::string content = text.substr(signature_length);
  Json values = Json::from_msgpack(jwt::base64_uri_decode(content.data(), content.size()));
  ViewingClaims claims;
  for (const Json defaults = tie_claims(claims); values.size() < defaults.size();) {
    values.push_back(defaults[values.size()]);
  }
  unpack_array(values, tie_claims(claims));
  return make_viewing_id(text, std::move(claims));
}

Error make_profile_change_error() {
  return {ErrorCode::viewing_closed,
          "the film has moved to another encoder profile; open a new viewing",
          {{"reason", profile_change_reason}}};
}

bool is_profile_change(const Error& error) {
  return error.get_code() == ErrorCode::viewing_closed && error.get_details().contains("reason") &&
         error.get_details().at("reason") == profile_change_reason;
}

}  // namespace playhead
