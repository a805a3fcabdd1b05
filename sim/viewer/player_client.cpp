#include "sim/viewer/player_client.hpp"

#include "core/hash.hpp"
#include "core/segment_key.hpp"

namespace playhead::sim {

void PlayerClient::request_headers(const std::string& base_url, const RenditionId& rendition, ProbeDepth depth) {
  const auto request_file = [&](std::string_view name, Json fields) {
    const std::string url = fmt::format("{}/{}/{}", base_url, rendition, name);
    fields["rendition"] = rendition;
    start_task(context_.loop, send_request({.target = url}, std::move(fields), observation_timeout));
  };
  request_file("index.m3u8", {{"kind", "playlist"}});
  if (depth >= ProbeDepth::init) {
    request_file("init.mp4", {{"kind", "init"}, {"index", init_segment_index}});
  }
}

void PlayerClient::record_opening(const std::vector<std::string>& base_urls) const {
  std::vector<int> host_indexes;
  std::ranges::transform(base_urls, std::back_inserter(host_indexes),
                         std::bind_front(&PlayerClient::find_host_index, this));
  context_.recorder.record_event("opened",
                                 {{"viewer_id", spec_.id}, {"viewer", get_viewer_key()}, {"hosts", host_indexes}});
}

void PlayerClient::record_statement(const Json& statement) const {
  Json fields = {{"viewer_id", spec_.id}, {"viewer", get_viewer_key()}, {"film", film_}};
  fields.update(statement);
  context_.recorder.record_event("statement", std::move(fields));
}

Task<PlayerClient::Reply> PlayerClient::send_request(HttpRequest request, Json fields, Duration timeout,
                                                     std::stop_token stop, ProgressHandler on_progress) {
  fields.update({{"viewer_id", spec_.id},
                 {"film", film_},
                 {"host_index", find_host_index(request.target)},
                 {"sent_time", get_unix_time_s()},
                 {"status", 0}});
  fields.emplace("viewer", get_viewer_key());
  if (!request.body.empty()) {
    request.headers["Content-Type"] = "application/json";
  }
  Reply reply{.body = Json::object()};
  std::string streamed_body;
  const auto on_chunk = [&](std::string_view bytes) {
    streamed_body += bytes;
    fields["last_chunk_time"] = get_unix_time_s();
    if (!stop.stop_requested()) {
      on_progress(streamed_body.size());
    }
  };
  try {
    const HttpResponse response = co_await context_.http.send(std::move(request), timeout, stop,
                                                              on_progress ? on_chunk : HttpClient::DataHandler());
    fields["status"] = response.status;
    reply.is_success = response.status / 100 == 2;
    if (reply.is_success && fields.contains("index")) {
      fields["checksum"] = compute_checksum(response.body.view());
    } else if (reply.is_success && fields.at("kind") == "playlist") {
      fields["matches_timeline"] = timeline_.matches_playlist(
          response.body.view(), spec_.is_stock && fields.at("rendition") == source_rendition_name);
    } else if (reply.is_success && fields.at("kind") == "master") {
      reply.text = response.body.view();
    } else if (Json body = Json::parse(response.body.view(), nullptr, false); body.is_object()) {
      reply.body = std::move(body);
      reply.error = reply.body.value("error", "");
    }
  } catch (const Error& error) {
    reply.error = get_error_name(error.get_code());
    if (!streamed_body.empty()) {
      reply.error = reply.error == "host_unreachable" ? "aborted" : reply.error;
      fields.update({{"prefix_size", streamed_body.size()}, {"prefix_checksum", compute_checksum(streamed_body)}});
    }
  }
  if (!reply.error.empty()) {
    fields["error"] = reply.error;
  }
  context_.recorder.record_event("request", std::move(fields));
  co_return reply;
}

const std::string& PlayerClient::select_entry_url(std::mt19937_64& random) {
  const std::vector<int> hosts = context_.list_deployed_hosts();
  return context_.host_urls.at(std::exchange(entry_host_, {}).value_or(hosts.at(random() % hosts.size())));
}

int PlayerClient::find_host_index(std::string_view url) const {
  const std::string_view origin = url.substr(0, url.find("/v1/"));
  return static_cast<int>(std::ranges::find(context_.host_urls, origin) - context_.host_urls.begin());
}

}  // namespace playhead::sim
