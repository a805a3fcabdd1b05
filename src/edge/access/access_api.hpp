#pragma once

#include "catalogue/revocations.hpp"
#include "edge/viewing/viewing_api.hpp"

namespace playhead {

/// Ends the access of members and links, and admits members.
class AccessApi {
 public:
  AccessApi(const Secrets& secrets, Revocations& revocations, ViewingApi& viewing_api)
      : secrets_(secrets), revocations_(revocations), viewing_api_(viewing_api) {}

  Task<HttpResponse> revoke_access(const ApiRequest& request);
  Task<HttpResponse> list_revoked_members(const ApiRequest& request) const;
  /// Closes a viewing. A link has no player that would give it up, so it is revoked too.
  Task<HttpResponse> delete_viewing(const ApiRequest& request);
  Task<HttpResponse> issue_viewer_token(const ApiRequest& request) const;

 private:
  /// `subject` describes `revocation` in the log and in the reply.
  Task<HttpResponse> add_revocation(Revocation revocation, Json subject);
  Task<HttpResponse> revoke_viewing(const ViewingId& id);

  const Secrets& secrets_;
  Revocations& revocations_;
  ViewingApi& viewing_api_;
};

}  // namespace playhead
