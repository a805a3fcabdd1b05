#include "edge/viewing_id.hpp"

#include <jwt/base64.hpp>

#include "core/error.hpp"
#include "core/hash.hpp"
#include "edge/tokens.hpp"

namespace playhead {
namespace {

/// The purpose carries the version of the format, so an id of another version fails verification.
constexpr std::string_view signature_purpose = "viewing-id-v1";
constexpr std::size_t signature_length = 32;
constexpr std::size_t viewer_key_size = 16;

auto tie_claims(ViewingClaims& claims) {
  return std::tie(claims.nonce, claims.film, claims.profile, claims.hosts, claims.member, claims.plain_rendition,
                  claims.resumable_until_s);
}

}  // namespace

ViewerKey compute_viewer_key(std::string_view id_text) {
  return ViewerKey(encode_hex(compute_sha256(id_text).substr(0, viewer_key_size)));
}

ViewingId sign_viewing_id(const Secrets& secrets, ViewingClaims claims) {
  std::string packed;
  Json::to_msgpack(tie_claims(claims), packed);
  const std::string content = encode_base64url(packed);
  const std::string text = secrets.sign(signature_purpose, content) + content;
  return {text, compute_viewer_key(text), std::move(claims)};
}

ViewingId verify_viewing_id(const Secrets& secrets, const std::string& text) {
  if (text.size() < signature_length ||
      !secrets.verify(signature_purpose, text.substr(signature_length), text.substr(0, signature_length))) {
    throw Error(ErrorCode::not_found, "the viewing id was not issued by this fleet");
  }
  ViewingId id = decode_viewing_id(text);
  if (get_unix_time_s() > static_cast<double>(id.claims.resumable_until_s)) {
    throw Error(ErrorCode::viewing_closed, "the viewing is too old to be resumed; open a new one");
  }
  return id;
}

ViewingId decode_viewing_id(const std::string& text) {
  const std::string content = text.substr(signature_length);
  const Json values = Json::from_msgpack(jwt::base64_uri_decode(content.data(), content.size()));
  ViewingId id{text, compute_viewer_key(text)};
  unpack_array(values, tie_claims(id.claims));
  return id;
}

}  // namespace playhead
