#include "edge/admin/member_state_api.hpp"

#include "edge/devices/device_registry.hpp"

namespace playhead {
namespace {

constexpr int batch_size = 16;
constexpr std::size_t member_state_page_size = 4'000'000;
/// A page ends after this time, so that the client's timeout does not.
constexpr Duration page_duration = 2s;

bool is_device(const Json& value) {
  try {
    return value.is_object() && !value.get<Device>().id.empty();
  } catch (const Json::exception&) {
    return false;
  }
}

bool is_track_preference(const Json& value) {
  const auto get_member = [&value](const char* name) { return value.contains(name) ? value.at(name) : Json(); };
  const Json flags = get_member("flags");
  return get_member("track").is_string() && get_member("language").is_string() && flags.is_array() &&
         std::ranges::all_of(flags, &Json::is_boolean);
}

bool is_link_estimate(const Json& value) {
  return value.is_array() && value.size() >= 3 && value[0].is_string() && value[1].is_number() && value[2].is_number();
}

/// Returns whether the field's readers can decode `value`. An unknown name may be a later release's, so it is valid.
bool is_valid_field(std::string_view key, const Json& value) {
  using Validator = bool (*)(const Json&);
  const Validator is_string = [](const Json& field) { return field.is_string(); };
  // By name, or by its part up to the first slash.
  static const std::map<std::string_view, Validator> validators{
      {"position/", [](const Json& field) { return field.is_number() && field >= 0; }},
      {"watched/", [](const Json& field) { return field.is_boolean(); }},
      {"audio/", is_string},
      {"subtitles/", is_string},
      {"audio", is_track_preference},
      {"subtitles", is_track_preference},
      {"link/", is_link_estimate},
      {"token_expires_at_s", [](const Json& field) { return field.is_number(); }},
      {"device/", [](const Json& field) { return field.is_null() || is_device(field); }},
      {"device", is_device},
      {"signature", is_string},
      {"signatures",
       [](const Json& field) { return field.is_array() && std::ranges::all_of(field, &Json::is_string); }}};
  const std::size_t record_size = key.find('/');
  if (record_size == std::string_view::npos) {
    return false;
  }
  const std::string_view name = key.substr(record_size + 1);
  const auto validator = validators.find(name.substr(0, std::min(name.find('/'), name.size()) + 1));
  return validator == validators.end() || validator->second(value);
}

}  // namespace

Task<HttpResponse> export_member_state(EventLoop& loop, MemberStore& members, const ApiRequest& request) {
  co_await request.wait_until_current();
  const TimePoint deadline = loop.now() + page_duration;
  auto shard = static_cast<int>(request.find_query_integer("after", member_shard_count - 1).value_or(-1) + 1);
  Json page = {{"entries", Json::array()}, {"next", nullptr}};
  for (std::size_t size = 0; shard < member_shard_count && size < member_state_page_size && loop.now() < deadline;) {
    std::map<int, Future<std::string>> batch;
    for (; shard < member_shard_count && std::ssize(batch) < batch_size; ++shard) {
      batch.emplace(shard, start_task(loop, members.export_shard(shard)));
    }
    for (const auto& [number, exported] : batch) {
      std::string fields;
      try {
        fields = co_await exported.get();
      } catch (const Error& error) {
        if (request.get_query("skip_failures") != "true") {
          throw;
        }
        page["failures"].push_back(fmt::format("shard {}: {}", number, error.what()));
      }
      if (!fields.empty()) {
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
  co_await members.import_fields(std::move(text), is_valid_field);
  co_return make_json_response(Json::object());
}

}  // namespace playhead
