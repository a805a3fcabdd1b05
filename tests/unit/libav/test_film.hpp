#pragma once

#include "encoder/backend.hpp"
#include "media/file_source_reader.hpp"
#include "media/scan_result.hpp"
#include "support/temporary_directory.hpp"

namespace playhead {

/// How ffmpeg generates a film. Each source frame shows its number as a barcode, and the audio is a rising tone, so
/// that a test can tell which picture and which instant the output holds.
struct FilmRecipe {
  std::string file_name = "film.mkv";
  std::string video_options = "-c:v libx264 -preset veryfast -g 48 -sc_threshold 0";
  std::string audio_options = "-c:a aac";
  std::string frame_rate = "24";
  /// Applied after the barcode.
  std::string video_filter = "null";
  double duration_s = 9;
  /// These follow the video and the audio input.
  std::string extra_inputs;
};

/// Generates films and inspects output with the ffmpeg programs, in a temporary directory.
class FilmWorkspace {
 public:
  /// Runs a shell `command` in the directory and returns its standard output.
  std::string run_command(const std::string& command) const;
  std::filesystem::path get_path(const std::string& file_name) const { return directory_.get_path() / file_name; }
  std::filesystem::path generate_film(const FilmRecipe& recipe) const;

  /// These three fail on any decoding error.
  std::string decode_output(const std::string& mp4, const std::string& options) const;
  std::vector<int> decode_barcodes(const std::string& mp4) const;
  std::vector<float> decode_samples(const std::string& mp4) const;
  /// These decode the file `file_name` as far as FFmpeg can. `filter` applies first.
  std::vector<int> decode_source_barcodes(const std::string& file_name, const std::string& filter) const;
  std::vector<float> decode_source_samples(const std::string& file_name, const std::string& filter) const;
  /// Returns the presentation times of the packets, in order.
  std::vector<double> list_packet_times_s(const std::string& mp4) const;

 private:
  TemporaryDirectory directory_;
};

/// Returns the generated audio at `time_s`, with an amplitude of 1.
double compute_tone(double time_s);

/// An indexed film and the x264 back end.
struct IndexedFilm {
  explicit IndexedFilm(const std::filesystem::path& path);

  /// Scans the source, and replaces `media` as a host would.
  ScanResult scan_and_correct();
  std::unique_ptr<FilmEncoder> open_encoder() { return backend->open_film(media, source); }
  /// Encodes the lowest video rendition with all audio and subtitle renditions, then any that this has omitted.
  RenditionBytes encode_segment(FilmEncoder& encoder, std::int64_t index) const;
  std::vector<RenditionBytes> play_through();
  /// Also expects a new encoder, as after a seek, to give the same bytes for each segment, and calls
  /// expect_order_independence().
  std::vector<RenditionBytes> play_through_and_seek();
  /// Concatenates the init segment and `segments` of a rendition.
  std::string join_segments(const std::vector<RenditionBytes>& segments, const RenditionId& rendition) const;

  FileSourceReader source;
  MediaIndex media;
  std::unique_ptr<Backend> backend = make_x264_backend();
};

inline const RenditionId video_rendition("360p");
inline const RenditionId audio_rendition("audio-0");

}  // namespace playhead
