#include <gmock/gmock.h>

#include "core/file.hpp"
#include "media/ladder.hpp"
#include "unit/libav/film_mutations.hpp"

namespace playhead {
namespace {

struct FragmentRecorder : EncodeMonitor {
  void report_fragment(const RenditionId& rendition, const Bytes& fragment) override {
    EXPECT_EQ(rendition, video_rendition);
    fragments.push_back(fragment);
    if (fragments.size() == cancelled_fragment_count) {
      throw Error(ErrorCode::cancelled, "the job is cancelled");
    }
  }

  std::vector<Bytes> fragments;
  std::size_t cancelled_fragment_count = 0;
};

/// Encodes the first segment, which has 48 frames, and expects the reported fragments to be exactly its bytes.
std::vector<Bytes> encode_fragments(const std::filesystem::path& path) {
  IndexedFilm film(path);
  FragmentRecorder recorder;
  const Bytes segment =
      film.open_encoder()->encode_segment(SegmentIndex(0), {video_rendition}, recorder).at(video_rendition);
  std::string joined;
  for (const Bytes& fragment : recorder.fragments) {
    joined += fragment.view();
  }
  EXPECT_TRUE(joined == segment.view());
  EXPECT_EQ(recorder.fragments.size(), 16);
  EXPECT_LE(8.0 * static_cast<double>(segment.size()) / 2,
            peak_bit_rate_factor * static_cast<double>(film.media.info.get_rendition(video_rendition).bits_per_second));
  return recorder.fragments;
}

TEST(FinalFragmentsTest, AFurtherPassContinuesTheReportedFragments) {
  const FilmWorkspace workspace;
  const auto generate_clip = [&](const std::string& file_name, const std::string& filter) {
    return workspace.generate_film({file_name, "-c:v libx264 -qp 0 -preset ultrafast -g 48 -sc_threshold 0", "-an",
                                    "24", "scale=640:360," + filter, 2});
  };
  const std::vector<Bytes> clean = encode_fragments(generate_clip("clean.mkv", "null"));
  // The noise begins too late for the rate controller.
  const std::filesystem::path noisy_path = generate_clip("noisy.mkv", "noise=alls=100:allf=t:enable='gte(n,38)'");
  const std::vector<Bytes> noisy = encode_fragments(noisy_path);
  EXPECT_TRUE(std::equal(clean.begin(), clean.begin() + 10, noisy.begin()));

  std::string output(IndexedFilm(noisy_path).join_segments({}, video_rendition));
  for (const Bytes& fragment : noisy) {
    output += fragment.view();
  }
  // A pass whose reference frames differed from the reported ones would corrupt the barcodes or the bitstream.
  const std::vector<int> barcodes = workspace.decode_barcodes(output);
  ASSERT_EQ(barcodes.size(), 48);
  EXPECT_EQ(barcodes[37], 37);
}

TEST(FinalFragmentsTest, AFurtherPassRepeatsTheRateControllersDecisions) {
  const FilmWorkspace workspace;
  // The grain keeps the controller above the base rate factor. The encoder throws if a final frame changes its size.
  for (const int grain : {10, 14, 20}) {
    encode_fragments(workspace.generate_film(
        {"film.mkv", "-c:v libx264 -qp 0 -preset ultrafast -g 48 -sc_threshold 0", "-an", "24",
         fmt::format("scale=640:360,noise=alls={}:allf=t,noise=alls=100:allf=t:enable='gte(n,40)'", grain), 2}));
  }
}

TEST(FinalFragmentsTest, DamageReplacesNoReportedFragment) {
  const FilmWorkspace workspace;
  const std::filesystem::path path = workspace.generate_film({.duration_s = 2});
  const std::vector<Bytes> intact = encode_fragments(path);
  std::string content = read_file(path);
  const ByteRange packet = list_packets(workspace, "film.mkv", "v").at(40);
  content.replace(packet.begin + packet.size() / 2, packet.size() / 2, packet.size() / 2, '\0');
  write_file(path, content);

  const std::vector<Bytes> damaged = encode_fragments(path);
  EXPECT_TRUE(std::equal(intact.begin(), intact.begin() + 8, damaged.begin()));
  EXPECT_FALSE(damaged == intact);
}

TEST(FinalFragmentsTest, TheDefaultAudioIsReportedAndNoOutputChanges) {
  struct Recorder : EncodeMonitor {
    bool needs_fragments() const override { return true; }
    void report_fragment(const RenditionId& rendition, const Bytes& fragment) override {
      const std::scoped_lock lock(mutex);
      reported[rendition] += fragment.view();
    }

    std::mutex mutex;
    std::map<RenditionId, std::string> reported;
  };
  const FilmWorkspace workspace;
  for (const char* file_name : {"film.mkv", "film.mp4", "film.ts"}) {
    IndexedFilm film(workspace.generate_film({.file_name = file_name, .duration_s = 6}));
    const std::vector renditions{RenditionId("audio-0"), video_rendition};
    const auto encoder = film.open_encoder();
    for (const SegmentIndex index : {SegmentIndex(1), SegmentIndex(2)}) {
      Recorder recorder;
      EncodeMonitor monitor;
      const RenditionBytes outputs = encoder->encode_segment(index, renditions, recorder);
      EXPECT_TRUE(outputs == film.open_encoder()->encode_segment(index, renditions, monitor)) << file_name;
      for (const RenditionId& id : renditions) {
        EXPECT_TRUE(recorder.reported[id] == outputs.at(id).view()) << file_name << " " << id.value;
      }
    }
  }
}

TEST(FinalFragmentsTest, TheMonitorCanCancelTheJobAtAFragment) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film({.duration_s = 2}));
  FragmentRecorder recorder;
  recorder.cancelled_fragment_count = 1;
  EXPECT_THROW(film.open_encoder()->encode_segment(SegmentIndex(0), {video_rendition}, recorder), Error);
  EXPECT_EQ(recorder.fragments.size(), 1);
}

}  // namespace
}  // namespace playhead
