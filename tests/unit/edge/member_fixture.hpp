#pragma once

#include "access_fixture.hpp"

namespace playhead {

/// "film" lasts 600 s. `ada` and `bob` are members' tokens.
struct MemberTest : AccessTest {
  HttpResponse call(int number, const std::string& token, const std::string& method, const std::string& target,
                    const Json& body = Json::object()) {
    return wait_for_response(start_request(number, add_token({method, target, {}, body.dump()}, token)));
  }

  /// Fails the test unless the status is 200.
  Json call_json(int number, const std::string& token, const std::string& method, const std::string& target,
                 const Json& body = Json::object()) {
    const HttpResponse response = call(number, token, method, target, body);
    EXPECT_EQ(response.status, 200) << method << " " << target << ": " << response.body.view();
    return parse_body(response);
  }

  Json get_progress(int number, const std::string& token, const std::string& film = "film") {
    return call_json(number, token, "GET", "/v1/me/films/" + film);
  }

  /// Adds a film of 600 s with an audio and a subtitle track for each of `languages`, of which the first is the
  /// default.
  void add_film(const std::string& id, const std::string& title, const std::vector<std::string>& languages = {"eng"}) {
    Catalogue& catalogue = cluster.get_host(0).catalogue;
    FilmRecord film{{FilmId(id), title, FilmState::ready, ProfileId("profile")},
                    catalogue.find_film(FilmId("film"))->info};
    std::erase_if(film.info.renditions, [](const Rendition& track) { return track.kind != RenditionKind::video; });
    for (const RenditionKind kind : {RenditionKind::audio, RenditionKind::subtitles}) {
      for (std::size_t index = 0; index < languages.size(); ++index) {
        film.info.renditions.push_back({.id = RenditionId(fmt::format("{}-{}", Json(kind).get<std::string>(), index)),
                                        .kind = kind,
                                        .language = languages[index],
                                        .is_default = index == 0 && kind == RenditionKind::audio});
      }
    }
    cluster.run_task(0, catalogue.add_film(film, make_test_torrent(id)));
    cluster.time.advance(500ms);
  }

  /// Plays the viewings for `duration`, with a heartbeat to the first host of each every 5 s. Returns each one's last
  /// outcome, as get_reason() does.
  std::vector<std::string> play(const std::vector<TestViewing*>& viewings, Duration duration) {
    std::vector<std::string> outcomes;
    for (Duration played{}; played < duration; played += 5s) {
      outcomes.clear();
      for (TestViewing* viewing : viewings) {
        viewing->statement.state = PlaybackState::playing;
        outcomes.push_back(try_request(viewing->hosts[0], viewing->make_statement_request()));
        viewing->statement.position_s += 5;
      }
      cluster.time.advance(5s);
    }
    return outcomes;
  }

  std::string ada = make_token("ada");
  std::string bob = make_token("bob");
};

}  // namespace playhead
