#include "sim/check/reference_binary.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <sys/mman.h>

#include "core/child_process.hpp"
#include "core/segment_key.hpp"

namespace playhead::sim {
namespace {

/// The proxy reads no further than this from a segment, its keyframe, or the film's ends.
constexpr double margin_s = 12;
constexpr int film_descriptor = 3;

FileDescriptor write_sparse_copy(SyntheticFilm& film, double position_s) {
  FileDescriptor file(check_system_call(::memfd_create("film", MFD_CLOEXEC), "memfd_create"));
  const Timeline& timeline = film.get_timeline();
  const auto find_range = [&](double time_s) {
    const auto find_frame = [&](double offset_s) {
      return std::clamp(std::lround((time_s + offset_s) / timeline.get_frame_time_s(1)), 0L, timeline.frame_count);
    };
    return film.get_frame_source({find_frame(-margin_s), find_frame(margin_s)}).range;
  };
  for (const ByteRange range : {ByteRange{0, find_range(0).end}, find_range(position_s),
                                ByteRange{find_range(timeline.get_duration_s()).begin, film.get_size()}}) {
    std::string bytes(range.size(), '\0');
    film.read(range.begin, bytes);
    check_system_call(::lseek(file.get(), range.begin, SEEK_SET), "lseek");
    write_all(file.get(), bytes);
  }
  return file;
}

}  // namespace

ReferenceBinary::ReferenceBinary(std::filesystem::path path, std::int64_t byte_divisor)
    : path_(std::move(path)),
      byte_divisor_(byte_divisor),
      profile_(boost::trim_copy(capture_output({make_command(path_.parent_path() / "playhead-worker", "profile")}))) {}

std::vector<std::string> ReferenceBinary::make_command(const std::filesystem::path& program,
                                                       const std::string& subcommand) const {
  return {program, subcommand, "--encoder=simulated", "--simulated-cost=skip",
          fmt::format("--simulated-byte-divisor={}", byte_divisor_)};
}

Bytes ReferenceBinary::make_segment(SyntheticFilm& film, double position_s, const RenditionId& rendition,
                                    SegmentIndex index) const {
  const FileDescriptor file = write_sparse_copy(film, position_s);
  std::vector<std::string> command = make_command(path_, "reference");
  command.insert(command.end(), {fmt::format("/proc/self/fd/{}", film_descriptor), "--rendition", rendition.value,
                                 index == init_segment_index ? "--init" : fmt::format("--index={}", index)});
  return Bytes(capture_output({.arguments = command, .descriptors = {{film_descriptor, file.get()}}}));
}

bool ReferenceBinary::detect_uniform_timeline() const {
  // Cut at its keyframes, this film has 4 or 8 segments.
  SyntheticFilm film({.duration_s = 12, .size_bytes = 100'000, .keyframe_interval_s = {3, 3}});
  const auto has_segment = [&](int index) {
    try {
      return !make_segment(film, 0, RenditionId("360p"), SegmentIndex(index)).empty();
    } catch (const Error&) {
      return false;
    }
  };
  return has_segment(5) && !has_segment(6);
}

}  // namespace playhead::sim
