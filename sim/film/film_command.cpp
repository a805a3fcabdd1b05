#include "sim/film/film_command.hpp"

#include <fcntl.h>

#include "core/file.hpp"
#include "sim/film/synthetic_film.hpp"

namespace playhead::sim {
namespace {

struct FilmArguments {
  std::filesystem::path output_file;
  Json content;
};

void write_film(const FilmArguments& arguments) {
  SyntheticFilm film(parse_content(arguments.content));
  const FileDescriptor output = open_file(arguments.output_file, O_WRONLY | O_CREAT | O_TRUNC);
  std::vector<char> buffer(1 << 18);
  for (std::int64_t offset = 0; offset < film.get_size(); offset += std::ssize(buffer)) {
    write_all(output.get(), {buffer.data(), film.read(offset, buffer)});
  }
}

}  // namespace

void add_content_options(CLI::App& command, Json& document) {
  document["seed"] = 1;
  add_json_option<std::uint64_t>(command, "--seed", document, "seed", "Seed of every random choice");
  add_json_option<double>(command, "--duration-s", document, "duration_s", "Duration of the film");
  add_json_option<std::int64_t>(command, "--size-bytes", document, "size_bytes", "Size of the synthetic film");
  add_json_option<std::string>(command, "--container", document, "container", "mkv, mp4 or mp4-tail");
  add_json_option<std::string>(command, "--codec", document, "codec", "h264 or hevc");
  add_json_option<int>(command, "--height", document, "height", "720, 1080 or 2160");
  add_json_option<bool>(command, "--is-hdr", document, "is_hdr", "true or false; HDR10 needs hevc");
  add_json_option<std::array<double, 2>>(command, "--keyframe-interval-s", document, "keyframe_interval_s",
                                         "Minimum and maximum keyframe spacing");
  add_json_option<double>(command, "--bitrate-variation", document, "bitrate_variation",
                          "Sigma of the lognormal factor on the size of each keyframe interval");
  add_json_option<std::vector<double>>(command, "--chapters-s", document, "chapters_s", "Chapter start times");
}

void add_film_command(CLI::App& app) {
  const auto arguments = std::make_shared<FilmArguments>();
  CLI::App& command = *app.add_subcommand("film", "Write a synthetic film; the defaults are a workload's (2 h, 3 GB)");
  command.add_option("OUTPUT_FILE", arguments->output_file, "The file to write")->required();
  add_content_options(command, arguments->content);
  command.callback([arguments] { write_film(*arguments); });
}

}  // namespace playhead::sim
