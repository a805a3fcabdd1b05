#include "unit/libav/test_film.hpp"

#include <cstring>
#include <iterator>
#include <numbers>
#include <sstream>

#include <gtest/gtest.h>

#include "core/child_process.hpp"
#include "media/container/index/indexer.hpp"
#include "media/container/scan/source_scan.hpp"
#include "unit/libav/request_order.hpp"

namespace playhead {
namespace {

constexpr int barcode_bit_count = 10;
/// Damage that changes one of a bit's two macroblocks gives it the level 128, which encoding moves to either side.
constexpr int barcode_threshold = 110;

std::string format_barcode_options(const std::string& filter) {
  return fmt::format("-vf '{},crop=iw:ih/8:0:0,scale={}:1:flags=area,format=gray' -fps_mode passthrough -f rawvideo",
                     filter, barcode_bit_count);
}

std::vector<int> parse_barcodes(const std::string& pixels) {
  std::vector<int> barcodes(pixels.size() / barcode_bit_count);
  for (std::size_t index = 0; index < pixels.size(); ++index) {
    barcodes[index / barcode_bit_count] |= (static_cast<std::uint8_t>(pixels[index]) >= barcode_threshold ? 1 : 0)
                                           << index % barcode_bit_count;
  }
  return barcodes;
}

std::vector<float> parse_samples(const std::string& bytes) {
  std::vector<float> samples(bytes.size() / sizeof(float));
  std::memcpy(samples.data(), bytes.data(), bytes.size());
  return samples;
}

}  // namespace

std::string FilmWorkspace::run_command(const std::string& command) const {
  return capture_output({.arguments = {"env", "--chdir", directory_.get_path(), "sh", "-c", command}});
}

std::filesystem::path FilmWorkspace::generate_film(const FilmRecipe& recipe) const {
  const std::string video = fmt::format(
      "color=s={1}x2:r={0},format=gray,geq='255*mod(floor(N/2^X),2)',scale=320:32:flags=neighbor,setsar=1[barcode];"
      "testsrc2=s=320x148:r={0}[picture];[barcode][picture]vstack,format=yuv420p,trim=duration={2}",
      recipe.frame_rate, barcode_bit_count, recipe.duration_s);
  run_command(fmt::format(
      "ffmpeg -v error -y -f lavfi -i \"{}\" -f lavfi -i 'aevalsrc=0.4*sin(2*PI*(300+30*t)*t):s=48000:d={}' {} "
      "-vf \"{}\" -threads 2 -fflags +bitexact -aac_coder fast -aac_pns 0  {} {} {}",
      video, recipe.duration_s, recipe.extra_inputs, recipe.video_filter, recipe.video_options, recipe.audio_options,
      recipe.file_name));
  return get_path(recipe.file_name);
}

std::string FilmWorkspace::decode_output(const std::string& mp4, const std::string& options) const {
  write_file(get_path("output.mp4"), mp4);
  return run_command(fmt::format("ffmpeg -v error -xerror -err_detect explode -i output.mp4 {} -", options));
}

std::vector<int> FilmWorkspace::decode_barcodes(const std::string& mp4) const {
  return parse_barcodes(decode_output(mp4, format_barcode_options("null")));
}

std::vector<float> FilmWorkspace::decode_samples(const std::string& mp4) const {
  return parse_samples(decode_output(mp4, "-ac 1 -f f32le"));
}

std::vector<int> FilmWorkspace::decode_source_barcodes(const std::string& file_name, const std::string& filter) const {
  return parse_barcodes(
      run_command(fmt::format("ffmpeg -v fatal -threads 1 -i {} {} -", file_name, format_barcode_options(filter))));
}

std::vector<float> FilmWorkspace::decode_source_samples(const std::string& file_name, const std::string& filter) const {
  return parse_samples(run_command(fmt::format("ffmpeg -v fatal -i {} -af '{}' -f f32le -", file_name, filter)));
}

std::vector<double> FilmWorkspace::list_packet_times_s(const std::string& mp4) const {
  write_file(get_path("output.mp4"), mp4);
  std::istringstream lines(
      run_command("ffprobe -v error -show_entries packet=pts_time -of default=nw=1:nk=1 output.mp4"));
  return {std::istream_iterator<double>(lines), {}};
}

double compute_tone(double time_s) { return std::sin(2 * std::numbers::pi * (300 + 30 * time_s) * time_s); }

IndexedFilm::IndexedFilm(const std::filesystem::path& path)
    : source(path), media(parse_media_index(serialize_media_index(build_media_index(source)))) {}

ScanResult IndexedFilm::scan_and_correct() {
  ScanResult result = scan_source(source, media, "");
  media = parse_media_index(serialize_media_index(build_media_index(source, result.corrections)));
  return result;
}

RenditionBytes IndexedFilm::encode_segment(FilmEncoder& encoder, std::int64_t index) const {
  std::vector<RenditionId> renditions;
  for (const Rendition& rendition : media.info.renditions) {
    if (rendition.kind != RenditionKind::video) {
      renditions.push_back(rendition.id);
    }
  }
  renditions.push_back(video_rendition);
  EncodeMonitor monitor;
  RenditionBytes outputs = encoder.encode_segment(SegmentIndex(index), renditions, monitor);
  for (const RenditionId& id : renditions) {
    if (!outputs.contains(id)) {
      outputs.merge(encoder.encode_segment(SegmentIndex(index), {id}, monitor));
    }
  }
  return outputs;
}

std::vector<RenditionBytes> IndexedFilm::play_through() {
  const auto encoder = open_encoder();
  std::vector<RenditionBytes> segments;
  while (segments.size() < media.segments.size()) {
    segments.push_back(encode_segment(*encoder, std::ssize(segments)));
  }
  return segments;
}

std::vector<RenditionBytes> IndexedFilm::play_through_and_seek() {
  std::vector<RenditionBytes> segments = play_through();
  for (std::int64_t index = 0; const RenditionBytes& segment : segments) {
    for (const auto& [id, bytes] : encode_segment(*open_encoder(), index)) {
      EXPECT_TRUE(bytes == segment.at(id)) << "a seek changes segment " << index << " of " << id.value;
    }
    ++index;
  }
  expect_order_independence(*this, 1, segments);
  return segments;
}

std::string IndexedFilm::join_segments(const std::vector<RenditionBytes>& segments,
                                       const RenditionId& rendition) const {
  std::string joined(backend->make_init_segments(media).at(rendition).view());
  for (const RenditionBytes& segment : segments) {
    joined += segment.at(rendition).view();
  }
  return joined;
}

}  // namespace playhead
