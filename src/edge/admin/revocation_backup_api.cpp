#include "edge/admin/revocation_backup_api.hpp"

#include "core/future.hpp"

namespace playhead {
namespace {

constexpr std::size_t revocation_page_size = 1000;
constexpr std::size_t max_key_size = 100;

Revocation parse_revocation(const Json& entry) {
  const RequestBody body(dump_json(entry));
  Revocation revocation{body.get_string("key"), body.get_string("member"),
                        body.get_number("revoked_at_s", 0, static_cast<double>(max_safe_integer))};
  const auto is_key_character = [](char character) { return character > ' ' && character <= '~' && character != '/'; };
  if (revocation.key.empty() || revocation.key.size() > max_key_size ||
      !std::ranges::all_of(revocation.key, is_key_character)) {
    throw Error(ErrorCode::bad_request, fmt::format("key '{:.100}' is not that of a revocation", revocation.key));
  }
  return revocation;
}

}  // namespace

Task<HttpResponse> export_revocations(Revocations& revocations, const ApiRequest& request) {
  std::vector<std::string> failures;
  try {
    co_await request.wait_until_current();
  } catch (const Error&) {
    // The last host of a fleet cannot catch up without etcd, and may have the only copy.
    if (request.get_query("skip_failures") != "true") {
      throw;
    }
    failures.emplace_back("this host has not caught up with etcd or another host, so it may lack later revocations");
  }
  const std::vector<Revocation> entries =
      revocations.list_revocations(request.get_query("after"), revocation_page_size);
  co_return make_json_response({{"entries", entries},
                                {"next", entries.size() < revocation_page_size ? Json() : Json(entries.back().key)},
                                {"failures", failures}});
}

Task<HttpResponse> restore_revocations(EventLoop& loop, Revocations& revocations, const ApiRequest& request) {
  const Json entries = RequestBody(request.http.body).get_json().value("entries", Json());
  if (!entries.is_array() || entries.size() > max_restored_revocation_count) {
    throw Error(ErrorCode::bad_request,
                fmt::format("entries must be an array of at most {} revocations", max_restored_revocation_count));
  }
  std::vector<Revocation> parsed;
  std::ranges::transform(entries, std::back_inserter(parsed), parse_revocation);
  std::vector<Future<bool>> writes;
  writes.reserve(parsed.size());
  for (Revocation& revocation : parsed) {
    writes.push_back(start_task(loop, revocations.add_revocation(std::move(revocation))));
  }
  for (const Future<bool>& write : writes) {
    co_await write.get();
  }
  co_return make_json_response({{"entry_count", writes.size()}});
}

}  // namespace playhead
