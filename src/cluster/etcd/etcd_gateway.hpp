#pragma once

#include "net/http/http_client.hpp"

namespace playhead {

inline constexpr Duration etcd_request_timeout = 2500ms;

/// etcd answers, but refuses writes and new leases until its NOSPACE alarm is disarmed.
class EtcdFullError : public Error {
 public:
  EtcdFullError();
};

/// Returns whether `message` is a working member's refusal of one request, which another member would repeat or which
/// a failover would add load to.
bool is_etcd_request_refusal(std::string_view message);

/// Returns a request to the JSON gateway at `endpoint`. `token` may be empty.
HttpRequest make_etcd_request(std::string_view endpoint, std::string_view path, const Json& body,
                              const std::string& token = {});

/// Throws EtcdFullError, ErrorCode::unauthorized if etcd has refused the token, ErrorCode::forbidden if the user lacks
/// a permission, and ErrorCode::catalogue_unavailable for any other refusal.
void check_etcd_response(const HttpResponse& response);

}  // namespace playhead
