#pragma once

#include <optional>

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
  /// After this Unix time, a viewing that has expired cannot be resumed.
  std::int64_t resumable_until_s = 0;
};

struct ViewingId {
  /// The credential, which must not be logged.
  std::string text;
  ViewerKey key;
  ViewingClaims claims;
};

ViewerKey compute_viewer_key(std::string_view id_text);

ViewingId sign_viewing_id(const Secrets& secrets, ViewingClaims claims);
/// Throws ErrorCode::not_found unless the fleet signed `text`, and ErrorCode::viewing_closed if it is too old.
ViewingId verify_viewing_id(const Secrets& secrets, const std::string& text);
/// Decodes an id that came from an authenticated host.
ViewingId decode_viewing_id(const std::string& text);

}  // namespace playhead
