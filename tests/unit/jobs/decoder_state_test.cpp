#include "job_queue_test.hpp"
#include "media/container/index/indexer.hpp"
#include "support/real_film.hpp"

namespace playhead {
namespace {

/// Runs the x264 back end, whose decoder carries corrupt reference frames from segment 3 into segment 4.
struct DecoderStateTest : JobQueueTest {
  DecoderStateTest() {
    film.content = generate_real_film();
    MemorySourceReader reader(film.content);
    film.media = build_media_index(reader);
    options.backend.name = "x264";
    start_queue();
  }

  /// Encodes segment 3 with a corrupt bit  that would change segment 4.
  StartedJob taint_decoder() {
    const RenditionBytes reference = encode_reference(film.content, 4);
    std::int64_t offset = get_range(3).begin + 2000;
    while (encode_with_inverted_bit(offset) == reference) {
      offset += 997;
    }
    source->corrupt_range({offset, offset + 1});
    source->receive_range(source->get_whole_range());
    auto job = start_job(3);
    EXPECT_GT(wait_for(job.encoded), Duration());
    return job;
  }

  RenditionBytes encode_with_inverted_bit(std::int64_t offset) const {
    std::string content = film.content;
    content.at(offset) ^= 1;
    return encode_reference(content, 4);
  }
};

TEST_F(DecoderStateTest, ARunMatchesTheReferenceInsideTheSandbox) {
  for (const std::int64_t index : {1, 2, 3, 0}) {
    expect_job_saves_reference(index);
  }
}

TEST_F(DecoderStateTest, TheSuccessorOfADiscardedSegmentIsClean) {
  const auto job = taint_decoder();
  source->verify_range(source->get_whole_range());
  ASSERT_FALSE(wait_for(job.saved));

  expect_job_saves_reference(4);
}

TEST_F(DecoderStateTest, TheSuccessorIsCleanAfterACancelledJobOnAnotherFilm) {
  taint_decoder();
  SegmentJob other = make_job(0);
  other.key.track.film = FilmId("other");
  const auto job = queue->start_job(0, other);
  wait_until([this] { return queue->get_slot_status(0).is_waiting_for_source; });
  queue->cancel_job(0);
  EXPECT_THAT([&] { wait_for(job.encoded); }, throws_error(ErrorCode::cancelled));

  expect_job_saves_reference(4);
}

TEST_F(DecoderStateTest, DamageIsSavedConcealedOnlyOnceItIsVerified) {
  const ByteRange range{get_range(0).end, film.media.source_size};
  source->corrupt_range(range);
  source->receive_range(source->get_whole_range());
  const auto job = start_job(4);
  ASSERT_GT(wait_for(job.encoded), Duration());
  source->verify_range(source->get_whole_range());
  EXPECT_FALSE(wait_for(job.saved));
  expect_job_saves_reference(4);

  film_id = FilmId("damaged");
  film.content.replace(range.begin, range.size(), range.size(), 'x');
  source = owner.swarm.sources[film_id] = std::make_shared<FakeFilmSource>(loop, film.content);
  source->verify_range(source->get_whole_range());
  expect_job_saves_reference(4);
}

}  // namespace
}  // namespace playhead
