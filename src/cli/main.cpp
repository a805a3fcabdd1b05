#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "core/error.hpp"

namespace playhead {
namespace {

/// Returns them in reverse order, as CLI11 takes them. It would read the path "[Group] Show [1080p]" as a list.
std::vector<std::string> list_arguments(int argc, char** argv) {
  std::vector<std::string> arguments(argv + std::min(argc, 1), argv + argc);
  for (std::string& argument : arguments) {
    argument.insert(0, arguments.front() == "add" && argument.starts_with('[') ? "./" : "");
  }
  std::ranges::reverse(arguments);
  return arguments;
}

int run_command(int argc, char** argv) {
  CLI::App app("An HLS proxy that plays films from BitTorrent swarms", "playhead");
  app.set_version_flag("--version", PLAYHEAD_VERSION);
  app.footer("Exit codes: 0 success, 1 failure, 2 bad input, 3 try again later, 4 not permitted, 5 not found");
  app.require_subcommand(1);
  add_host_commands(app);
  add_import_commands(app);
  add_film_commands(app);
  add_edit_command(app);
  add_link_command(app);
  add_access_commands(app);
  add_status_command(app);
  add_retire_command(app);
  add_fleet_commands(app);
  try {
    app.parse(list_arguments(argc, argv));
    return EXIT_SUCCESS;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : exit_bad_input;
  } catch (const std::exception& exception) {
    fmt::print(stderr, "playhead: {}\n", remove_control_characters(exception.what()));
    return get_exit_code(Error::from_exception(exception).get_code());
  }
}

}  // namespace
}  // namespace playhead

int main(int argc, char** argv) { return playhead::run_command(argc, argv); }
