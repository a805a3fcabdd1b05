#include <fstream>

#include <sys/stat.h>
#include <unistd.h>

#include "cli/api_command.hpp"
#include "cli/backup/backup_commands.hpp"
#include "cli/commands.hpp"
#include "cli/transfer/fleet_client.hpp"
#include "core/file.hpp"
#include "edge/admin/revocation_backup_api.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

/// An export holds the torrents' passkeys.
void restrict_output_file() {
  struct stat status{};
  if (::fstat(STDOUT_FILENO, &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0 &&
      ::fchmod(STDOUT_FILENO, status.st_mode & S_IRWXU) != 0) {
    fmt::print(stderr, "the output file belongs to another user and may hold passkeys; run chmod 600 on it\n");
  }
}

/// Calls `on_page` with the entries of each page of `path`, and appends the host's messages to `failures`.
void fetch_pages(const ApiCommand& command, const std::string& path, std::vector<std::string>& failures,
                 const std::function<void(const Json&)>& on_page) {
  for (std::optional<std::string> after = ""; after;) {
    const Json page = command.call_api({.target = path + "?skip_failures=true&after=" + encode_url_component(*after)});
    on_page(page.at("entries"));
    std::ranges::copy(page.value("failures", std::vector<std::string>()), std::back_inserter(failures));
    page.at("next").get_to(after);
  }
}

void export_catalogue(const ApiCommand& command) {
  restrict_output_file();
  std::vector<std::string> failures;
  // They come first, so that a restore lists no film before the revoked members are refused.
  fetch_pages(command, "/v1/revocation-state", failures, [](const Json& entries) {
    for (auto first = entries.begin(); first != entries.end();) {
      const auto last = first + std::min<std::ptrdiff_t>(max_restored_revocation_count, entries.end() - first);
      write_all(STDOUT_FILENO, dump_json({{"revocations", Json(std::exchange(first, last), last)}}) + "\n");
    }
  });
  fetch_pages(command, "/v1/catalogue", failures, [](const Json& entries) {
    for (const Json& entry : entries) {
      write_all(STDOUT_FILENO, dump_json(entry) + "\n");
    }
  });
  if (!failures.empty()) {
    throw Error(ErrorCode::catalogue_unavailable,
                fmt::format("{}\nall other films have been exported", fmt::join(failures, "\n")));
  }
}

void restore_revocation_line(const ApiCommand& command, const std::string& path, const std::string& line) {
  const Json object = Json::parse(line, nullptr, false);
  if (!object.is_object()) {
    throw Error(ErrorCode::bad_request,
                fmt::format("a line of revocations in {} is damaged, so no film after it is restored; delete the line, "
                            "and give the fleet a new secret or repeat the revocations",
                            path));
  }
  command.call_api({"POST", "/v1/revocation-state", {}, dump_json({{"entries", object.at("revocations")}})});
}

void restore_catalogue(const ApiCommand& command) {
  const std::string path = command.get_argument("FILE");
  std::ifstream file(path);
  if (!file) {
    throw_errno("cannot open " + path);
  }
  int entry_count = 0;
  int restored_count = 0;
  std::vector<std::string> removed_films;
  std::vector<std::string> failures;
  for (std::string entry; std::getline(file >> std::ws, entry);) {
    if (entry.starts_with(R"({"revocations")")) {
      restore_revocation_line(command, path, entry);
      continue;
    }
    ++entry_count;
    try {
      const Json reply = command.call_api({"POST", "/v1/catalogue", {}, entry});
      if (reply.at("is_removed").get<bool>()) {
        removed_films.push_back(reply.at("film_id"));
      } else if (reply.at("restored").get<bool>()) {
        ++restored_count;
      }
    } catch (const Error& error) {
      failures.push_back(fmt::format("{}, entry {}: {}", path, entry_count, error.what()));
      if (error.get_code() != ErrorCode::bad_request) {
        throw Error(error.get_code(), fmt::format("{}", fmt::join(failures, "\n")));
      }
    }
  }
  if (!failures.empty()) {
    throw Error(ErrorCode::bad_request,
                fmt::format("{}\nrestored {} of {} entries; {} invalid", fmt::join(failures, "\n"), restored_count,
                            entry_count, failures.size()));
  }
  if (command.has_argument("--json")) {
    Json result = {{"entry_count", entry_count}, {"restored_count", restored_count}};
    if (!removed_films.empty()) {
      result["removed_films"] = removed_films;
    }
    fmt::print("{}\n", dump_json(result));
    return;
  }
  for (const std::string& film : removed_films) {
    fmt::print("{} skipped: removed\n", film);
  }
  const std::int64_t skipped_count = std::ssize(removed_films);
  fmt::print("restored {} of {} entries; {} present, {} skipped\n", restored_count, entry_count,
             entry_count - restored_count - skipped_count, skipped_count);
}

}  // namespace

void add_fleet_commands(CLI::App& app) {
  CLI::App& catalogue =
      *app.add_subcommand("catalogue", "Back up or restore the film catalogue")->require_subcommand(1);
  add_json_flag(ApiCommand::add_to(
      catalogue, "export", "Write the revocations and the catalogue to stdout as JSON lines", export_catalogue));
  add_json_flag(
      ApiCommand::add_to(catalogue, "restore", "Add the entries of an export that are missing", restore_catalogue))
      .add_option("FILE")
      ->description("The output of `playhead catalogue export`")
      ->check(CLI::ExistingFile)
      ->required();

  CLI::App& backup = ApiCommand::add_to(
      app, "backup", "Copy the films, the catalogue and the members' state to a directory", back_up_fleet);
  backup.add_option("DIRECTORY")->description("A new or empty directory, or an earlier backup")->required();
  backup.add_flag("--verify")->description("Also read the unchanged files, and copy a damaged one again");
  FleetClient::add_options(backup);

  CLI::App& restore = ApiCommand::add_to(app, "restore", "Add to the fleet what it lacks of a backup", restore_fleet);
  restore.add_option("DIRECTORY")
      ->description("The output of `playhead backup`")
      ->check(CLI::ExistingDirectory)
      ->required();
  FleetClient::add_options(restore);
}

}  // namespace playhead
