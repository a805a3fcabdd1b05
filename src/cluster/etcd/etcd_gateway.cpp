#include "cluster/etcd/etcd_gateway.hpp"

namespace playhead {

EtcdFullError::EtcdFullError()
    : Error(ErrorCode::catalogue_unavailable,
            "etcd's database has reached its --quota-backend-bytes; raise that or compact and defragment etcd, then "
            "run `etcdctl alarm disarm`") {}

bool is_etcd_request_refusal(std::string_view message) {
  constexpr std::array reasons{"etcdserver: too many requests", "etcdserver: requested lease not found",
                               "etcdserver: permission denied", "etcdserver: request is too large"};
  return std::ranges::any_of(reasons,
                             [message](const char* reason) { return message.find(reason) != std::string_view::npos; });
}

HttpRequest make_etcd_request(std::string_view endpoint, std::string_view path, const Json& body,
                              const std::string& token) {
  // With this header, a member that is cut off from the leader refuses requests and ends its watches.
  HttpHeaders headers{{"Grpc-Metadata-Hasleader", "true"}};
  if (!token.empty()) {
    headers["Authorization"] = token;
  }
  return {"POST", fmt::format("{}/v3/{}", endpoint, path), std::move(headers), dump_json(body)};
}

void check_etcd_response(const HttpResponse& response) {
  const std::string_view body = response.body.view();
  // A streaming call, such as a lease's renewal, can report its error in the body alone.
  if (response.status == 200 && !body.starts_with(R"({"error")")) {
    return;
  }
  const auto contains_text = [body](std::string_view text) { return body.find(text) != std::string_view::npos; };
  if (contains_text("database space exceeded")) {
    throw EtcdFullError();
  }
  ErrorCode code = response.status == 403 ? ErrorCode::forbidden : ErrorCode::catalogue_unavailable;
  // etcd refuses a JWT with status 400 once any user or role has changed.
  if (response.status == 401 || contains_text("invalid auth token") || contains_text("revision of auth store is old") ||
      contains_text("user name is empty")) {
    code = ErrorCode::unauthorized;
  }
  throw Error(code, fmt::format("status {}: {:.300}", response.status, body));
}

}  // namespace playhead
