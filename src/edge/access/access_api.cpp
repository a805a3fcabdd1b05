#include "edge/access/access_api.hpp"

#include <regex>

#include <boost/algorithm/string/trim.hpp>

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr std::int64_t default_revocation_page_size = 100;
constexpr std::int64_t max_revocation_page_size = 1000;
/// Bounds what members can make every host and etcd store. An operator's revocations are not limited.
constexpr std::size_t max_revocation_count = 250'000;
/// A site's token may have a longer `sub` than a host would issue, up to the limit on a request's headers.
constexpr std::size_t max_subject_size = 16 * 1024;

std::string parse_member_name(const RequestBody& body, std::size_t max_size) {
  std::string name = body.get_string("member");
  // A sign-in link or a token would revoke nobody, and be stored and logged. A JWT's first two parts begin with "eyJ".
  if (name.find(".eyJ", name.find("eyJ")) != std::string::npos || name.find("/v1/viewings/") != std::string::npos ||
      find_device_secret(name)) {
    throw Error(ErrorCode::bad_request, "member contains a token or a link; give the member's name instead");
  }
  if (name.empty() || name.size() > max_size) {
    throw Error(ErrorCode::bad_request,
                fmt::format("member has {} bytes; it must have 1 to {}", name.size(), max_size));
  }
  return name;
}

/// Accepts any URL of a viewing, and the viewing id alone.
std::string extract_viewing_id(std::string link) {
  constexpr std::string_view prefix = "/v1/viewings/";
  boost::trim(link);
  if (const std::size_t offset = link.find(prefix); offset != std::string::npos) {
    link.erase(0, offset + prefix.size());
  }
  return link.substr(0, link.find_first_of("/?#"));
}

std::string parse_revocation_key(const RequestBody& body) {
  static const std::regex pattern("member-[A-Za-z0-9_-]{12}|[0-9]{12}-[A-Za-z0-9_-]{16}");
  std::string key = body.get_string("key");
  if (!std::regex_match(key, pattern)) {
    throw Error(ErrorCode::bad_request, "key must be a member_key or viewing_key of GET /v1/viewings");
  }
  return key;
}

}  // namespace

Task<HttpResponse> AccessApi::revoke_access(const ApiRequest& request) {
  const RequestBody body(request.http.body);
  if (std::ranges::count_if(std::array{"member", "link", "key"}, std::bind_front(&RequestBody::contains, &body)) != 1) {
    throw Error(ErrorCode::bad_request, "the body must have exactly one of member, link and key");
  }
  if (body.contains("link")) {
    co_return co_await revoke_viewing(verify_viewing_id(secrets_, extract_viewing_id(body.get_string("link"))));
  }
  if (body.contains("key")) {
    const std::string key = parse_revocation_key(body);
    const Revocation* earlier = revocations_.find_revocation(key);
    co_return co_await add_revocation({key, earlier != nullptr ? earlier->member : ""}, {{"key", key}});
  }
  const std::string name = parse_member_name(body, max_subject_size);
  const AccountId account = identify_member({.subject = name}, "");
  co_return co_await add_revocation({Revocation::make_member_key(account.value), name}, {{"member", name}});
}

Task<HttpResponse> AccessApi::list_revoked_members(const ApiRequest& request) const {
  PageSelector page(request, default_revocation_page_size, max_revocation_page_size);
  std::vector<Revocation> members = revocations_.list_member_revocations();
  const std::size_t link_count = revocations_.count_revocations() - revocations_.count_token_uses() - members.size();
  std::ranges::sort(members, std::greater(), &Revocation::revoked_at_s);
  Json selected = Json::array();
  for (const Revocation& revocation : members) {
    if (page.select_item(revocation.member)) {
      selected.push_back(revocation);
    }
  }
  co_return make_json_response(
      {{"revocations", std::move(selected)}, {"total_count", page.get_match_count()}, {"link_count", link_count}});
}

Task<HttpResponse> AccessApi::delete_viewing(const ApiRequest& request) {
  const HttpResponse closed = co_await viewing_api_.close_viewing(request);
  if (!request.viewing->claims.is_link()) {
    co_return closed;
  }
  if (revocations_.count_revocations() >= max_revocation_count) {
    throw Error(
        ErrorCode::limit_exceeded,
        fmt::format("the fleet has {} revocations; only an operator can revoke a further link", max_revocation_count));
  }
  co_return co_await revoke_viewing(*request.viewing);
}

Task<HttpResponse> AccessApi::issue_viewer_token(const ApiRequest& request) const {
  const RequestBody body(request.http.body);
  const std::string name = parse_member_name(body, max_member_name_size);
  const Duration lifetime = body.contains("lifetime_s")
                                ? from_seconds(body.get_number("lifetime_s", 1, max_token_lifetime_s))
                                : default_token_lifetime;
  log_info("token_issued", {{"member", name}, {"lifetime_s", lifetime}, {"operator", request.claims.subject}});
  co_return make_json_response({{"token", issue_token(secrets_, {.role = Role::viewer, .subject = name}, lifetime)}});
}

Task<HttpResponse> AccessApi::add_revocation(Revocation revocation, Json subject) {
  // A viewing's revocation does not depend on its time, so repeating it writes nothing.
  revocation.revoked_at_s = revocation.key.starts_with(Revocation::make_member_key("")) ? get_unix_time_s() : 0;
  const bool is_confirmed = co_await revocations_.add_revocation(std::move(revocation));
  subject["is_confirmed"] = is_confirmed;
  log_info("access_revoked", subject);
  co_return make_json_response(subject, is_confirmed ? 200 : 202);
}

Task<HttpResponse> AccessApi::revoke_viewing(const ViewingId& id) {
  return add_revocation({make_revocation_key(id.claims)},
                        {{"viewer", id.key}, {"member", id.claims.member_name}, {"film", id.claims.film}});
}

}  // namespace playhead
