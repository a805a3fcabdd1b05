#pragma once

#include "edge/edge.hpp"
#include "fake_owner.hpp"
#include "members/member_store.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {

/// Returns "ok" or the error code.
std::string get_outcome(const HttpResponse& response);
Json parse_body(const HttpResponse& response);

/// The client's state of a viewing.
struct TestViewing {
  std::string path;
  ViewerKey key;
  std::vector<int> hosts;
  Statement statement;
  std::string restate_token;

  /// Raises the sequence.
  HttpRequest make_statement_request();
  /// The generation defaults to that of `statement`.
  HttpRequest make_segment_request(int index, std::optional<Generation> generation = {},
                                   const std::string& rendition = "360p") const;
  void record_restate_token(const HttpResponse& response);
};

struct EmptyLibrary : Library {
  Task<std::map<FilmId, SourceStatus>> fetch_statuses(std::vector<FilmId> /*films*/) override {
    co_return std::map<FilmId, SourceStatus>();
  }
  LibrarySummary summarize_owned_films() const override { return {}; }
};

/// Real edges on real clusters in virtual time, with one fake owner. "film" has 300 segments, of which 0 is saved.
class EdgeFleet {
 public:
  explicit EdgeFleet(std::uint64_t seed = 1) : cluster(seed), random_(seed) {}

  void start_hosts(int count);
  void restart_host(int number);
  void kill_host(int number);
  void set_paused(int number, bool is_paused) { cluster.time.set_paused(hosts_.at(number).loop, is_paused); }
  Edge& get_edge(int number) { return hosts_.at(number).edge; }
  void update_film(const std::function<void(FilmRecord&)>& modify);

  Future<HttpResponse> start_request(int number, HttpRequest request, std::stop_token disconnected = {});
  /// Throws ErrorCode::cancelled if there is no response within `timeout`.
  HttpResponse wait_for_response(const Future<HttpResponse>& response, Duration timeout = 15s);
  std::string send_request(int number, HttpRequest request, Duration timeout = 15s);

  HttpRequest make_open_request(const Json& overrides = Json::object()) const;
  TestViewing open_viewing(int number = 0, const Json& overrides = Json::object());
  std::string send_statement(TestViewing& viewing, int number, Duration timeout = 15s);
  std::string seek(TestViewing& viewing, int number, double position_s, Duration timeout = 15s);

  TestFleet cluster;
  OwnerState owner;
  EdgeOptions options;
  Secrets secrets{{"secret"}};
  /// The token with which viewings are opened.
  std::string viewer_token;
  /// If it is set, the edges that start later use it instead of their clusters' segments.
  std::shared_ptr<SegmentService> servable_segments;

 private:
  struct Host {
    Host(EdgeFleet& fleet, int number, TestFleet::Host& base);
    ~Host() { loop.shut_down(); }

    EventLoop& loop;
    FakeOwner owner;
    EmptyLibrary library;
    MemberStore members;
    Edge edge;
  };

  std::mt19937_64 random_;
  std::map<int, Host> hosts_;
};

class EdgeTest : public testing::Test, public EdgeFleet {};

/// Longer than a few round trips, and shorter than any timeout.
inline constexpr Duration immediately = 20ms;

}  // namespace playhead
