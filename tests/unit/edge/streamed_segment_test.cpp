#include "edge_fleet.hpp"
#include "support/error_matchers.hpp"

namespace playhead {
namespace {

/// The viewing is on three hosts, and host 0 holds a request for the unsaved segment 5 with `stream=true`.
class StreamedSegmentTest : public EdgeTest {
 protected:
  StreamedSegmentTest() {
    start_hosts(3);
    viewing = open_viewing();
  }

  Future<HttpResponse> start_streamed_request(HttpHeaders headers = {}) {
    HttpRequest request = viewing.make_segment_request(5);
    request.target += "&stream=true";
    request.headers = std::move(headers);
    auto response = start_request(0, std::move(request));
    cluster.time.advance(1s);
    return response;
  }

  void encode_bytes(std::size_t end) {
    owner.fragments.lock()->append_bytes(0, segment.slice(0, end));
    cluster.time.advance(immediately);
  }

  void save_segment() {
    owner.produced_indexes = {5};
    cluster.time.advance(immediately);
  }

  /// Returns the end of the body, of which `received` then has the first 100 bytes.
  Future<> receive_first_fragment() {
    const auto held = start_streamed_request();
    EXPECT_FALSE(held.is_ready());
    encode_bytes(100);
    response = held.get_result();
    auto body =
        start_task(cluster.get_host(0).loop,
                   response.stream.value().write_parts(std::bind_front(&StreamedSegmentTest::receive_part, this)));
    cluster.time.advance(immediately);
    EXPECT_EQ(received, segment.view().substr(0, 100));
    return body;
  }

  Task<> receive_part(Bytes part) {
    received += part.view();
    co_await cluster.get_host(0).loop.sleep_for(write_duration);
  }

  void expect_abort(const Future<>& body, ErrorCode code) {
    cluster.time.advance_until([&] { return body.is_ready(); }, 15s);
    EXPECT_THAT([&] { body.get_result(); }, throws_error(code));
    EXPECT_EQ(received.size(), 100);
  }

  TestViewing viewing;
  Bytes segment = make_test_bytes({{FilmId("film"), ProfileId("profile"), RenditionId("360p")}, SegmentIndex(5)});
  HttpResponse response;
  std::string received;
  Duration write_duration{};
};

TEST_F(StreamedSegmentTest, SendsEachFragmentAndEndsOnlyOnceTheSegmentIsSaved) {
  const Future<> body = receive_first_fragment();
  EXPECT_EQ(response.stream->size, std::nullopt);
  EXPECT_EQ(response.headers.at("Playhead-Streamed"), "true");
  EXPECT_EQ(response.headers.at("Cache-Control"), "no-store");
  encode_bytes(segment.size());
  EXPECT_EQ(received, segment.view());
  EXPECT_FALSE(body.is_ready());

  save_segment();
  EXPECT_NO_THROW(body.get_result());
  EXPECT_EQ(received, segment.view());
  EXPECT_TRUE(owner.fragments.expired());
}

TEST_F(StreamedSegmentTest, ContinuesWithTheSavedSegmentIfNoFurtherFragmentArrives) {
  const Future<> body = receive_first_fragment();
  save_segment();
  EXPECT_NO_THROW(body.get_result());
  EXPECT_EQ(received, segment.view());
}

TEST_F(StreamedSegmentTest, IsAnOrdinaryResponseIfTheSegmentIsSavedFirst) {
  const auto held = start_streamed_request();
  save_segment();
  EXPECT_EQ(held.get_result().body, segment);
  EXPECT_FALSE(held.get_result().headers.contains("Playhead-Streamed"));
}

TEST_F(StreamedSegmentTest, ARangeOrARequestWithoutTheParameterGetsNoFragments) {
  const auto range = start_streamed_request({{"range", "bytes=100-"}});
  const auto whole = start_request(0, viewing.make_segment_request(5));
  cluster.time.advance(1s);
  EXPECT_TRUE(owner.fragments.expired());
  save_segment();
  EXPECT_EQ(range.get_result().body, segment.slice(100));
  EXPECT_EQ(whole.get_result().body, segment);
}

TEST_F(StreamedSegmentTest, ARefusalBeforeTheFirstFragmentIsAnOrdinaryOne) {
  EXPECT_EQ(get_outcome(wait_for_response(start_streamed_request())), "hold_timeout");
}

TEST_F(StreamedSegmentTest, IsAbortedByANewerGeneration) {
  const Future<> body = receive_first_fragment();
  ASSERT_EQ(seek(viewing, 2, 100), "ok");
  expect_abort(body, ErrorCode::stale_generation);
}

TEST_F(StreamedSegmentTest, SendsNoFragmentAfterAGenerationThatItsHostHasMissed) {
  const Future<> body = receive_first_fragment();
  cluster.set_isolated(0, true);
  ASSERT_EQ(seek(viewing, 2, 100), "ok");
  encode_bytes(200);
  expect_abort(body, ErrorCode::no_quorum);
}

TEST_F(StreamedSegmentTest, ASlowClientGetsNoRestAfterANewerGeneration) {
  write_duration = 2s;
  const Future<> body = receive_first_fragment();
  save_segment();
  EXPECT_TRUE(owner.fragments.expired());
  ASSERT_EQ(seek(viewing, 2, 100), "ok");
  expect_abort(body, ErrorCode::stale_generation);
}

TEST_F(StreamedSegmentTest, IsAbortedIfTheSegmentTurnsOutDamaged) {
  const Future<> body = receive_first_fragment();
  owner.refusal = Error(ErrorCode::source_damaged, "the decoder has failed");
  expect_abort(body, ErrorCode::source_damaged);
}

TEST_F(StreamedSegmentTest, IsAbortedAtTheEndOfTheHold) {
  expect_abort(receive_first_fragment(), ErrorCode::hold_timeout);
}

TEST_F(StreamedSegmentTest, IsAbortedIfTheSavedSegmentHasOtherBytes) {
  segment = Bytes(std::string(segment.size(), 'x'));
  const Future<> body = receive_first_fragment();
  save_segment();
  expect_abort(body, ErrorCode::internal);
}

}  // namespace
}  // namespace playhead
