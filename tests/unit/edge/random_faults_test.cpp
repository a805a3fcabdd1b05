#include "edge_fleet.hpp"

namespace playhead {
namespace {

/// One viewer sends overlapping requests to random hosts, while hosts restart, pause and lose their links.
class RegisterFaultTest : public testing::TestWithParam<int>, public EdgeFleet {
 protected:
  struct SentRequest {
    Future<HttpResponse> response;
    bool is_statement;
    Generation generation;
    /// The highest generation that had been acknowledged when the request was sent.
    Generation acknowledged_generation;
  };

  RegisterFaultTest() : EdgeFleet(GetParam()), random(GetParam()) {}

  int draw_below(std::size_t limit) { return static_cast<int>(random() % limit); }

  void send_to_random_host(const HttpRequest& request, Generation generation) {
    pending.emplace_back(start_request(draw_below(host_count), request), request.method == "PUT", generation,
                         acknowledged_generation);
  }

  void act_as_viewer() {
    // New statements are rare, because each repairs the replicas that an unsafe register would have let fall behind.
    if (const int choice = draw_below(40); choice < (must_restate ? 6 : 2) || statements.empty()) {
      ++viewing.statement.generation;
      must_restate = false;
      statements.emplace_back(viewing.make_statement_request(), viewing.statement.generation);
      send_to_random_host(statements.back().first, statements.back().second);
    } else if (choice < 16) {
      const auto& [request, generation] = statements.rbegin()[draw_below(std::min(statements.size(), 4UL))];
      send_to_random_host(request, generation);
    } else {
      const Generation generation = acknowledged_generation - draw_below(2);
      send_to_random_host(viewing.make_segment_request(draw_below(2), generation), generation);
    }
  }

  void inject_fault() {
    const int host = draw_below(host_count);
    const int choice = draw_below(200);
    if (choice < 2) {
      restart_host(host);
    } else if (choice < 14) {
      set_paused(host, draw_below(10) == 0);
    } else if (choice < 40) {
      cluster.network.set_link_blocked(cluster.get_host_id(host),
                                       cluster.get_host_id((host + 1 + draw_below(host_count - 1)) % host_count),
                                       draw_below(5) == 0);
    } else if (choice == 40) {
      cluster.time.advance(options.viewing_expiry);
    }
  }

  void check_responses() {
    std::erase_if(pending, [this](const SentRequest& sent) {
      if (sent.response.is_ready()) {
        check_response(sent, sent.response.get_result());
      }
      return sent.response.is_ready();
    });
  }

  void check_response(const SentRequest& sent, const HttpResponse& response) {
    viewing.record_restate_token(response);
    if (response.status != 200) {
      must_restate |= get_outcome(response) == "restate_required";
      EXPECT_THAT(get_outcome(response),
                  testing::AnyOf("stale_generation", "restate_required", "no_quorum", "hold_timeout"));
    } else if (sent.is_statement) {
      acknowledged_generation = std::max(acknowledged_generation, sent.generation);
    } else {
      EXPECT_GE(sent.generation.value, sent.acknowledged_generation.value);
      ++served_count;
    }
  }

  /// With five, two are not the viewing's hosts.
  const int host_count = GetParam() <= 20 ? 3 : 5;
  std::mt19937_64 random;
  TestViewing viewing;
  std::vector<std::pair<HttpRequest, Generation>> statements;
  std::vector<SentRequest> pending;
  Generation acknowledged_generation{1};
  bool must_restate = false;
  int served_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RegisterFaultTest, testing::Range(1, 31));

TEST_P(RegisterFaultTest, NoStaleRequestGetsBytesAndTheViewingRecovers) {
  options.viewing_expiry = 3s;
  options.max_statements_per_second = 10'000;
  start_hosts(host_count);
  viewing = open_viewing();
  cluster.network.set_conditions({100us, 60ms, 0.05, 0.1});
  for (int step = 0; step < 3000; ++step) {
    inject_fault();
    act_as_viewer();
    owner.produced_indexes = {draw_below(10)};
    cluster.time.advance(draw_below(60) * 1ms);
    check_responses();
  }
  EXPECT_GT(served_count, 30);

  cluster.network.set_conditions({});
  for (int host = 0; host < host_count; ++host) {
    set_paused(host, false);
    cluster.set_isolated(host, false);
  }
  cluster.time.advance(2s);
  send_statement(viewing, 0);
  EXPECT_EQ(send_statement(viewing, 0), "ok");
  EXPECT_EQ(send_request(0, viewing.make_segment_request(0)), "ok");
}

}  // namespace
}  // namespace playhead
