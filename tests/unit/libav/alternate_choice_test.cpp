#include <gmock/gmock.h>

#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;

std::vector<std::string> list_alternates(const IndexedFilm& film) {
  std::vector<std::string> ids;
  ids.reserve(film.media.info.alternate_audio.size());
  for (const Rendition& rendition : film.media.info.alternate_audio) {
    ids.push_back(rendition.id.value);
  }
  return ids;
}

class AlternateChoiceTest : public testing::Test {
 protected:
  /// `options` follow the inputs: a picture, and a tone to which `audio_input_options` apply.
  std::filesystem::path generate_film(const std::string& file_name, double duration_s, const std::string& options,
                                      const std::string& audio_input_options = "") const {
    workspace.run_command(fmt::format(
        "ffmpeg -v error -y -f lavfi -i color=s=32x32:r=24000/1001:d={0} {1} -f lavfi -i sine=r=48000:d={0} "
        "-c:v libx264 -g 48 -strict -2 {2} {3}",
        duration_s, audio_input_options, options, file_name));
    return workspace.get_path(file_name);
  }

  FilmWorkspace workspace;
};

TEST_F(AlternateChoiceTest, TheFramesOverrideTheChannelsOfAnMp4SampleEntry) {
  for (const std::string codec : {"aac", "dca", "libvorbis"}) {
    IndexedFilm film(generate_film("film.mp4", 3, "-af 'aformat=cl=5.1(side)' -c:a " + codec));
    ASSERT_THAT(list_alternates(film), ElementsAre("audio-0-surround")) << codec;
    const RenditionId id("audio-0-surround");
    EncodeMonitor monitor;
    const RenditionBytes segment = film.open_encoder()->encode_segment(SegmentIndex(0), {id}, monitor);
    EXPECT_GT(std::ranges::max(workspace.decode_samples(film.join_segments({segment}, id))), 0.02) << codec;
  }
}

TEST_F(AlternateChoiceTest, SurroundSoundThatBeginsAfterTheProbeOfMpegTsIsOffered) {
  for (const std::string codec : {"dca", "truehd", "pcm_bluray"}) {
    const IndexedFilm film(generate_film(
        "film.m2ts", 3, "-b:v 60M -minrate 60M -maxrate 60M -bufsize 20M -x264-params nal-hrd=cbr -ac 6 -c:a " + codec,
        "-itsoffset 1.5"));
    EXPECT_THAT(list_alternates(film), ElementsAre("audio-0-surround")) << codec;
  }
}

TEST_F(AlternateChoiceTest, TheScanFindsSurroundSoundInATrackThatBeginsInStereoAndIsNotCopied) {
  generate_film("stereo.ts", 3.1, "-ac 2 -c:a ac3");
  generate_film("surround.ts", 3, "-ac 6 -c:a ac3");
  workspace.run_command("cat stereo.ts surround.ts > film.ts");
  IndexedFilm film(workspace.get_path("film.ts"));
  film.scan_and_correct();
  EXPECT_THAT(list_alternates(film), ElementsAre("audio-0-surround"));
}

TEST_F(AlternateChoiceTest, TheScanWithdrawsTheCopyOfATrackThatIsStretchedByWholeFrames) {
  generate_film("original.mkv", 32.03, "-ac 6 -c:a ac3");
  workspace.run_command("mkvmerge -q -o film.mkv --sync 1:0,1001/1000 original.mkv");
  IndexedFilm film(workspace.get_path("film.mkv"));
  ASSERT_THAT(list_alternates(film), ElementsAre("audio-0-source"));
  film.scan_and_correct();
  EXPECT_THAT(list_alternates(film), ElementsAre("audio-0-surround"));
}

}  // namespace
}  // namespace playhead
