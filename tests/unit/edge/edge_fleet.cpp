#include "edge_fleet.hpp"

#include "edge/access/tokens.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "support/uniform_film.hpp"

namespace playhead {

std::string get_outcome(const HttpResponse& response) {
  return response.status == 200 ? "ok" : parse_body(response).at("error").get<std::string>();
}

Json parse_body(const HttpResponse& response) { return Json::parse(response.body.view()); }

HttpRequest TestViewing::make_statement_request() {
  ++statement.sequence;
  Json body = statement;
  body["restate_token"] = restate_token;
  return {"PUT", path + "/playhead", {}, body.dump()};
}

HttpRequest TestViewing::make_segment_request(int index, std::optional<Generation> generation,
                                              const std::string& rendition) const {
  return {"GET",
          fmt::format("{}/{}/{}.m4s?generation={}", path, rendition, index, generation.value_or(statement.generation))};
}

void TestViewing::record_restate_token(const HttpResponse& response) {
  if (response.headers.at("Content-Type") == "application/json") {
    restate_token = parse_body(response).value("restate_token", restate_token);
  }
}

EdgeFleet::Host::Host(EdgeFleet& fleet, int number, TestFleet::Host& base)
    : loop(base.loop),
      owner(loop, fleet.owner),
      members(*base.rpc, base.cluster, StateFiles(base.storage.get_disk(), fleet.cluster.get_data_directory(number))),
      edge({loop,
            *base.rpc,
            base.membership,
            base.catalogue,
            base.cluster.get_revocations(),
            members,
            fleet.servable_segments ? *fleet.servable_segments : base.segments,
            library,
            owner,
            owner,
            fleet.secrets,
            fleet.options,
            {},
            {},
            {},
            {},
            {},
            nullptr,
            nullptr,
            [&fleet](std::size_t size) { return compute_sha256(std::to_string(fleet.random_())).substr(0, size); }}) {}

void EdgeFleet::start_hosts(int count) {
  viewer_token = issue_token(secrets, {Role::viewer}, 1h);
  cluster.start_hosts(count);
  for (auto& [number, host] : cluster.hosts) {
    hosts_.try_emplace(number, *this, number, host);
  }
  const FilmRecord film{{FilmId("film"), "film", FilmState::ready, ProfileId("profile")},
                        {{.frame_count = 300 * 48}, UniformFilm(1).media.info.renditions}};
  cluster.run_task(0, cluster.get_host(0).catalogue.add_film(film, make_test_torrent("film")));
  cluster.time.advance(2s);
  const SegmentKey key{{film.id, film.profile, RenditionId("360p")}, SegmentIndex(0)};
  cluster.publish_segment(0, key);
  cluster.time.advance(1s);
}

void EdgeFleet::restart_host(int number) {
  kill_host(number);
  hosts_.try_emplace(number, *this, number, cluster.start_host(number));
}

void EdgeFleet::kill_host(int number) {
  hosts_.erase(number);
  cluster.kill_host(number);
}

void EdgeFleet::update_film(const std::function<void(FilmRecord&)>& modify) {
  Catalogue& catalogue = cluster.get_host(0).catalogue;
  FilmRecord film = *catalogue.find_film(FilmId("film"));
  modify(film);
  cluster.run_task(0, catalogue.update_film(film, std::nullopt));
}

Future<HttpResponse> EdgeFleet::start_request(int number, HttpRequest request, std::stop_token disconnected) {
  return start_task(hosts_.at(number).loop,
                    get_edge(number).handle_request(std::move(request), std::move(disconnected)));
}

HttpResponse EdgeFleet::wait_for_response(const Future<HttpResponse>& response, Duration timeout) {
  cluster.time.advance_until([&] { return response.is_ready(); }, timeout);
  return response.get_result();
}

std::string EdgeFleet::send_request(int number, HttpRequest request, Duration timeout) {
  return get_outcome(wait_for_response(start_request(number, std::move(request)), timeout));
}

HttpRequest EdgeFleet::make_open_request(const Json& overrides) const {
  Json body = {{"film_id", "film"}, {"rendition", "360p"}};
  body.update(overrides);
  return {"POST", "/v1/viewings", {{"authorization", "Bearer " + viewer_token}}, body.dump()};
}

TestViewing EdgeFleet::open_viewing(int number, const Json& overrides) {
  const Json opened = parse_body(wait_for_response(start_request(number, make_open_request(overrides)), 1s));
  const ViewingId id = decode_viewing_id(opened.at("viewing_id"));
  TestViewing viewing{
      "/v1/viewings/" + id.text, id.key, {}, {.generation = opened.at("generation"), .rendition = RenditionId("360p")}};
  for (const HostId& host : id.claims.hosts) {
    viewing.hosts.push_back(std::stoi(host.value.substr(host.value.find('-') + 1)));
  }
  cluster.time.advance(5ms);
  return viewing;
}

std::string EdgeFleet::send_statement(TestViewing& viewing, int number, Duration timeout) {
  const HttpResponse response = wait_for_response(start_request(number, viewing.make_statement_request()), timeout);
  viewing.record_restate_token(response);
  return get_outcome(response);
}

std::string EdgeFleet::seek(TestViewing& viewing, int number, double position_s, Duration timeout) {
  ++viewing.statement.generation;
  viewing.statement.position_s = position_s;
  return send_statement(viewing, number, timeout);
}

}  // namespace playhead
