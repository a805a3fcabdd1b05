#include "core/cpu_time.hpp"
#include "encoder/cost_model.hpp"
#include "media/ladder.hpp"
#include "support/error_matchers.hpp"
#include "support/memory_source_reader.hpp"
#include "support/uniform_film.hpp"

namespace playhead {
namespace {

const RenditionId high("1080p");
const RenditionId low("360p");
const RenditionId audio("audio-0");

/// Sums the modelled CPU time of the "sleep" mode, and lets no time pass.
struct ChargeRecorder : EncodeMonitor {
  Duration charge_modelled_cpu(Duration cpu_time, int thread_count) override {
    (thread_count == 1 ? serial_s : parallel_s) += to_seconds(cpu_time);
    return {};
  }

  double serial_s = 0;
  double parallel_s = 0;
};

struct SimulatedBackendTest : testing::Test {
  Bytes encode_cold(std::int64_t index, const RenditionId& rendition, std::int64_t byte_divisor = 1) {
    return make_simulated_backend({"simulated", byte_divisor, "skip"})
        ->open_film(film.media, source)
        ->encode_segment(SegmentIndex(index), {rendition}, recorder)
        .at(rendition);
  }

  /// Returns the modelled CPU time beyond that of the segment's own frames.
  double measure_overhead_s(FilmEncoder& encoder, std::int64_t index, const RenditionId& rendition = high) {
    recorder = {};
    encoder.encode_segment(SegmentIndex(index), {rendition}, recorder);
    return recorder.serial_s + recorder.parallel_s - compute_cost(index, {rendition}).frames_s;
  }

  SegmentCost compute_cost(std::int64_t index, const std::vector<RenditionId>& renditions) const {
    return compute_segment_cost(film.media, renditions, SegmentIndex(index));
  }

  UniformFilm film;
  MemorySourceReader source{film.content};
  ChargeRecorder recorder;
  std::unique_ptr<Backend> backend = make_simulated_backend({"simulated", 1, "sleep"});
};

TEST_F(SimulatedBackendTest, OutputSizesFollowTheBitrates) {
  EXPECT_EQ(encode_cold(0, high).size(), 1'250'000);
  EXPECT_EQ(encode_cold(0, low).size(), 200'000);
  EXPECT_EQ(encode_cold(0, audio).size(), 32'000);
  EXPECT_EQ(encode_cold(0, high, 100).size(), 12'500);
  EXPECT_NE(make_simulated_backend({"simulated", 100, "sleep"})->get_profile(), backend->get_profile());
  EXPECT_EQ(make_simulated_backend({"simulated", 1, "skip"})->get_profile(), backend->get_profile());
}

TEST_F(SimulatedBackendTest, EachFragmentIsReportedSixFramesAfterItsOwn) {
  struct FragmentRecorder : ChargeRecorder {
    bool needs_fragments() const override { return true; }
    void report_fragment(const RenditionId& /*rendition*/, const Bytes& fragment) override {
      bytes += fragment.view();
      costs_s.push_back(serial_s + parallel_s);
    }

    std::string bytes;
    std::vector<double> costs_s;
  } fragments;
  backend->open_film(film.media, source)->encode_segment(SegmentIndex(3), {high}, fragments);
  EXPECT_TRUE(fragments.bytes == encode_cold(3, high).view());
  const SegmentCost cost = compute_cost(3, {high});
  std::vector<double> expected_s;
  for (const double frame_count : {9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 48, 48}) {
    expected_s.push_back(cost.start_s + cost.preroll_s + cost.frames_s * frame_count / 48);
  }
  EXPECT_THAT(fragments.costs_s, testing::Pointwise(testing::DoubleNear(1e-3), expected_s));
}

TEST_F(SimulatedBackendTest, OutputDependsOnExactlyTheBytesOfTheRange) {
  const Bytes original = encode_cold(3, low);
  const ByteRange range = film.media.segments[3].range;
  for (const std::int64_t offset : {range.begin - 1, range.begin, range.begin + 50'000, range.end - 1, range.end}) {
    film.content[offset] ^= 1;
    EXPECT_EQ(encode_cold(3, low) != original, range.contains(offset)) << "offset " << offset;
    film.content[offset] ^= 1;
  }
}

TEST_F(SimulatedBackendTest, OutputIsIndependentOfReadSizesCompanionsAndEarlierSegments) {
  const Bytes expected = encode_cold(3, low);
  source.maximum_read_size = 777;
  const auto encoder = backend->open_film(film.media, source);
  encoder->encode_segment(SegmentIndex(2), {low}, recorder);
  EXPECT_EQ(encoder->encode_segment(SegmentIndex(3), {audio, low}, recorder).at(low), expected);
}

TEST_F(SimulatedBackendTest, OnlyASuccessorCostsNoStartAndNoPreroll) {
  const auto encoder = backend->open_film(film.media, source);
  const auto other_film = backend->open_film(film.media, source);
  EXPECT_NEAR(measure_overhead_s(*encoder, 1), 0.02 + 2 * 0.1755, 1e-6);
  EXPECT_NEAR(measure_overhead_s(*encoder, 2), 0, 1e-6);
  EXPECT_NEAR(measure_overhead_s(*encoder, 3), 0, 1e-6);
  EXPECT_NEAR(measure_overhead_s(*encoder, 4, low), 0.02, 1e-6);
  EXPECT_NEAR(measure_overhead_s(*other_film, 0, low), 0.02, 1e-6);
  EXPECT_NEAR(measure_overhead_s(*encoder, 5, low), 0.02 + 2 * 0.1755, 1e-6);
}

TEST_F(SimulatedBackendTest, DoesNoWorkForAFrameWhoseBytesAreMissing) {
  source.maximum_read_size = 100;
  source.before_read = [](std::int64_t offset) {
    if (offset >= UniformFilm::segment_size / 2 - 100) {
      throw Error(ErrorCode::cancelled, "the last bytes of frame 24 are missing");
    }
  };
  EXPECT_THAT([&] { measure_overhead_s(*backend->open_film(film.media, source), 0); },
              throws_error(ErrorCode::cancelled));
  EXPECT_NEAR(recorder.parallel_s, compute_cost(0, {high}).frames_s * 0.93 * 23 / 48, 1e-6);
}

TEST_F(SimulatedBackendTest, BurnsTheModelledCpuTime) {
  const SegmentCost cost = compute_cost(1, {low});
  const double expected_s = cost.start_s + cost.preroll_s + cost.frames_s;
  const auto encoder = make_simulated_backend({"simulated", 1, "burn"})->open_film(film.media, source);
  const Duration initial_cpu_time = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
  const TimePoint start_time = TimePoint::clock::now();

  encoder->encode_segment(SegmentIndex(1), {low}, recorder);

  const double cpu_s = to_seconds(get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time);
  EXPECT_GE(cpu_s, expected_s);
  EXPECT_LT(cpu_s, 1.5 * expected_s);
  EXPECT_GE(to_seconds(TimePoint::clock::now() - start_time), cost.get_cold_duration_s());
}

TEST_F(SimulatedBackendTest, TheCostFactorMultipliesAllCpuTime) {
  const double expected_s =
      measure_overhead_s(*backend->open_film(film.media, source), 1) + compute_cost(1, {high}).frames_s;
  recorder = {};
  make_simulated_backend({"simulated", 1, "sleep", 1.5})
      ->open_film(film.media, source)
      ->encode_segment(SegmentIndex(1), {high}, recorder);
  EXPECT_NEAR(recorder.serial_s + recorder.parallel_s, 1.5 * expected_s, 1e-6);
}

TEST_F(SimulatedBackendTest, RungsShareTheirDecodingAndAudioIsNotFree) {
  const double weighted_duration_s = compute_cost(0, {high}).frames_s / get_nominal_cost(film.media.info, high);
  EXPECT_NEAR(compute_cost(0, {low, high}).frames_s - compute_cost(0, {high}).frames_s,
              get_rendition_cost(low).encoding_cost * weighted_duration_s, 1e-9);
  backend->open_film(film.media, source)->encode_segment(SegmentIndex(0), {audio}, recorder);
  EXPECT_NEAR(recorder.serial_s, 0.022 * weighted_duration_s, 1e-6);
}

TEST_F(SimulatedBackendTest, RemuxPaysOnlyForTheAudioThatItEncodes) {
  film.media.info.renditions.push_back({.id = source_rendition});
  EXPECT_NEAR(compute_cost(0, {audio, source_rendition}).frames_s,
              compute_cost(0, {source_rendition}).frames_s + compute_cost(0, {audio}).frames_s, 1e-9);
}

TEST(CostModel, IsWithinTenPercentOfTheCalibration) {
  struct Measurement {
    Rendition source;
    /// The geometric mean of the two processors in journal/cost-model.md, from 1080p to 360p.
    std::array<double, 4> costs;
  };
  const auto make_source = [](const char* codecs, int height, double mbit_s) {
    return Rendition{.id = source_rendition,
                     .bits_per_second = std::lround(mbit_s * 1e6),
                     .codecs = codecs,
                     .width = height * 16 / 9,
                     .height = height,
                     .video_range = height > 1080 ? VideoRange::pq : VideoRange::sdr};
  };
  for (const auto& [source, costs] : {Measurement{make_source("avc1", 1080, 0.5), {0.94, 0.59, 0.58, 0.41}},
                                      Measurement{make_source("avc1", 1080, 8), {1.28, 0.84, 0.80, 0.62}},
                                      Measurement{make_source("hvc1", 1080, 5), {1.50, 0.98, 0.98, 0.79}},
                                      Measurement{make_source("hvc1", 2160, 16), {3.80, 2.84, 2.47, 2.28}}}) {
    FilmInfo film{.renditions = build_video_ladder(source.width, source.height),
                  .source_pixel_count = std::int64_t{source.width} * source.height};
    film.renditions.push_back(source);
    for (std::size_t index = 0; index < costs.size(); ++index) {
      const double video_cost = get_nominal_cost(film, film.renditions[index].id) - get_nominal_cost(film, source.id);
      EXPECT_NEAR(video_cost / costs.at(index), 1, 0.1) << source.bits_per_second << " bit/s, rung " << index;
    }
  }
}

TEST(CostModel, FactorIsUniformAroundTheTable) {
  const UniformFilm film(400);
  std::vector<double> factors;
  for (SegmentIndex index; index.value < 400; ++index) {
    const SegmentCost cost = compute_segment_cost(film.media, {&high, 1}, index);
    factors.push_back(cost.frames_s / (2 * get_nominal_cost(film.media.info, high)));
  }
  std::ranges::sort(factors);
  EXPECT_NEAR(factors.front(), 0.71, 0.01);
  EXPECT_NEAR(factors[200], 1, 0.05);
  EXPECT_NEAR(factors.back(), 1.29, 0.01);
}

}  // namespace
}  // namespace playhead
