#include "edge/admin/member_state_api.hpp"

namespace playhead {
namespace {

constexpr int batch_size = 16;
constexpr std::size_t page_size = 4'000'000;
/// A page ends after this time, so that the client's timeout does not.
constexpr Duration page_duration = 2s;

}  // namespace

Task<HttpResponse> export_member_state(EventLoop& loop, MemberStore& members, const ApiRequest& request) {
  co_await request.wait_until_current();
  const TimePoint deadline = loop.now() + page_duration;
  auto shard = static_cast<int>(request.find_query_integer("after", member_shard_count - 1).value_or(-1) + 1);
  Json page = {{"entries", Json::array()}, {"next", nullptr}};
  for (std::size_t size = 0; shard < member_shard_count && size < page_size && loop.now() < deadline;) {
    std::map<int, Future<std::string>> batch;
    for (; shard < member_shard_count && std::ssize(batch) < batch_size; ++shard) {
      batch.emplace(shard, start_task(loop, members.export_shard(shard)));
    }
    for (const auto& [number, exported] : batch) {
      if (std::string fields = co_await exported.get(); !fields.empty()) {
        size += fields.size();
        page["entries"].push_back({{"key", fmt::format("{:04}", number)}, {"fields", std::move(fields)}});
      }
    }
  }
  if (shard < member_shard_count) {
    page["next"] = fmt::format("{:04}", shard - 1);
  }
  co_return co_await run_blocking(loop, [&page] { return make_json_response(page); });
}

Task<HttpResponse> restore_member_state(EventLoop& loop, MemberStore& members, const ApiRequest& request) {
  std::string text = co_await run_blocking(loop, [&request] {
    const RequestBody body(request.http.body);
    if (!body.contains("entries") || !body.get_json().at("entries").is_array()) {
      throw Error(ErrorCode::bad_request, "entries must be an array of the entries of GET /v1/member-state");
    }
    std::string lines;
    for (const Json& entry : body.get_json().at("entries")) {
      if (!entry.contains("fields") || !entry.at("fields").is_string()) {
        throw Error(ErrorCode::bad_request, "each element of entries must have the string fields");
      }
      lines += entry.at("fields").get_ref<const std::string&>();
    }
    return lines;
  });
  co_await members.import_fields(std::move(text));
  co_return make_json_response(Json::object());
}

}  // namespace playhead
