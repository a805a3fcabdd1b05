#pragma once

#include <optional>

#include "core/error.hpp"
#include "core/ids.hpp"
#include "net/secrets.hpp"
#include "planner/account_id.hpp"

namespace playhead {

/// What is fixed when a viewing opens. Its id carries these values, so any host can read them without stored state.
struct ViewingClaims {
  /// Makes the id unique and unguessable.
  std::string nonce;
  FilmId film;
  ProfileId profile;
  /// The hosts of the generation register, the preferred one first.
  std::vector<HostId> hosts;
  AccountId member;
  /// Set for a plain link, whose statements are inferred from its requests.
  std::optional<RenditionId> plain_rendition;
  /// The Unix time at which the viewing ends, even if it is in use.
  std::int64_t expires_at_s = 0;
  /// The `sub` claim of the token that opened the viewing, or empty.
  std::string member_name;
  /// See TokenClaims::issued_at_s.
  double token_issued_at_s = 0;
  /// For the successor of a link whose film has moved to another profile, that link's key; otherwise empty.
  ViewerKey inherited_key;
  /// See TokenClaims::device.
  std::string device;
  /// For a successor whose player has init segments with another timescale than the film's, that one; otherwise 0.
  int video_timescale = 0;

  bool is_link() const { return plain_rendition.has_value(); }
};

struct ViewingId {
  /// The credential, which must not be logged.
  std::string text;
  ViewerKey key;
  ViewingClaims claims;
};

/// Returns the key of an id that has no ViewingClaims::inherited_key.
ViewerKey compute_viewer_key(std::string_view id_text);
/// Returns the Revocation::key of a viewing. It stays when a link moves to another profile.
std::string make_revocation_key(const ViewingClaims& claims);

ViewingId sign_viewing_id(const Secrets& secrets, ViewingClaims claims);
bool is_viewing_id_signed(const Secrets& secrets, const std::string& text);
/// Throws ErrorCode::not_found unless one of `secrets` signed `text`.
ViewingId verify_viewing_id(const Secrets& secrets, const std::string& text);
/// Decodes an id that came from an authenticated host.
ViewingId decode_viewing_id(const std::string& text);

/// Returns the refusal of a viewing whose ViewingClaims::profile is no longer its film's.
Error make_profile_change_error();
bool is_profile_change(const Error& error);

}  // namespace playhead
