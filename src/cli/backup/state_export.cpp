#include "cli/backup/state_export.hpp"

#include <set>
#include <sstream>
#include <unordered_set>

#include <fcntl.h>

#include "catalogue/film_entry.hpp"
#include "catalogue/revocations.hpp"
#include "core/hash.hpp"
#include "migration/catalogue_export.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

/// The films matter more than the members' state, which may be unreadable for as long as hosts are missing.
constexpr Duration member_state_timeout = 20s;

using EntryHandler = std::function<void(const Json&)>;

/// One list of a backup, while it is written to a temporary file.
class ListExport {
 public:
  ListExport(const BackupDirectory& directory, const char* name) : directory_(directory), name_(name) {}

  void write_entry(const Json& entry) const { write_all(file_.get(), dump_json(entry) + "\n"); }
  void commit() const { directory_.commit_metadata(path_, name_); }

  /// Calls `on_entry` with each intact entry of the list that this one replaces.
  void read_previous_entries(const EntryHandler& on_entry, const FailureReporter& report_failure) const {
    const std::optional<MetadataFile> file = directory_.find_metadata(name_);
    if (!file) {
      return;
    }
    if (!file->damage.empty()) {
      report_failure(file->damage);
    }
    const JsonLines previous(*file);
    for (std::size_t index = 0; index < previous.size(); ++index) {
      try {
        on_entry(previous.read_line(index));
      } catch (const std::exception& exception) {
        if (dynamic_cast<const Json::exception*>(&exception) == nullptr &&
            Error::from_exception(exception).get_code() != ErrorCode::source_damaged) {
          throw;
        }
        report_failure(fmt::format("line {} of the previous {} was damaged, and is dropped", index + 1, name_));
      }
    }
  }

 private:
  const BackupDirectory& directory_;
  const char* name_;
  std::filesystem::path path_ = directory_.make_temporary_path();
  /// It may hold passkeys and members' names.
  FileDescriptor file_ = open_file(path_, O_WRONLY | O_CREAT, 0600);
};

/// Returns the fleet's messages about the entries that it has left out. `target` has a query.
std::vector<std::string> fetch_entries(const FleetClient& client, const std::string& target,
                                       const EntryHandler& on_entry, Duration timeout = Duration::max()) {
  std::vector<std::string> failures;
  for (std::optional<std::string> after = ""; after;) {
    const Json page = client.call_api(
        {.target = after->empty() ? target : fmt::format("{}&after={}", target, encode_url_component(*after))},
        timeout);
    std::ranges::for_each(page.at("entries"), on_entry);
    std::ranges::copy(page.value("failures", std::vector<std::string>()), std::back_inserter(failures));
    page.at("next").get_to(after);
  }
  return failures;
}

[[noreturn]] void refuse_fleet(const std::string& description) {
  throw Error(ErrorCode::conflict,
              fmt::format("the backup has {}, which this fleet has never had; it is unchanged. Run `playhead "
                          "restore` first, or back up to another directory",
                          description));
}

void export_revocations(const FleetClient& client, const ListExport& output, const FailureReporter& report_failure) {
  std::set<std::string> keys;
  fetch_entries(client, "/v1/revocation-state?", [&](const Json& entry) {
    keys.insert(entry.at("key").get<std::string>());
    output.write_entry(entry);
  });
  const std::string first_live_key = Revocation::make_viewing_key(std::llround(get_unix_time_s()), "");
  const auto keep_missing = [&](const Json& entry) {
    const std::string key = entry.at("key");
    if (keys.contains(key) || key < first_live_key) {
      return;
    }
    if (key.starts_with(Revocation::make_member_key(""))) {
      refuse_fleet(fmt::format("a revocation of the member {}", dump_json(entry.at("member"))));
    }
    output.write_entry(entry);
  };
  output.read_previous_entries(keep_missing, report_failure);
}

void export_members(const FleetClient& client, const ListExport& output, const FailureReporter& report_failure) {
  std::unordered_set<std::uint64_t> name_checksums;
  // Each line of `fields` begins with its name and a tab. The fleet's come first.
  const auto write_new_fields = [&](const Json& entry) {
    std::istringstream lines(entry.at("fields").get<std::string>());
    std::string fields;
    for (std::string line; std::getline(lines, line);) {
      if (name_checksums.insert(compute_checksum(line.substr(0, line.find('\t')))).second) {
        fields.append(line).push_back('\n');
      }
    }
    if (!fields.empty()) {
      output.write_entry({{"key", entry.at("key")}, {"fields", fields}});
    }
  };
  try {
    fetch_entries(client, "/v1/member-state?", write_new_fields, member_state_timeout);
  } catch (const FleetError& error) {
    client.check_server();
    report_failure(fmt::format("the members' state is not current in the backup: {}", error.what()));
  }
  output.read_previous_entries(write_new_fields, report_failure);
}

std::string export_catalogue(const FleetClient& client, const ListExport& output,
                             const FailureReporter& report_failure) {
  std::set<std::string> films;
  std::set<std::string> abandoned_films;
  const auto write_film = [&](const Json& entry) {
    if (entry.at("record").is_null() && is_abandoned_upload(entry.at("entry").get<FilmEntry>())) {
      abandoned_films.insert(entry.at("film").get<std::string>());
    } else {
      films.insert(entry.at("film").get<std::string>());
      output.write_entry(entry);
    }
  };
  std::string failures;
  for (const std::string& failure : fetch_entries(client, "/v1/catalogue?skip_failures=true", write_film)) {
    report_failure(failure);
    failures += failure;
  }
  const auto check_film = [&](const Json& entry) {
    const std::string film = entry.at("film");
    if (films.contains(film) || entry.at("record").is_null()) {
      return;
    }
    if (failures.find(film) != std::string::npos) {
      // The fleet has lost the film's torrent, which this entry has.
      output.write_entry(entry);
    } else if (!abandoned_films.contains(film) || entry.at("record").value("was_kept", false)) {
      refuse_fleet("the film " + film);
    }
  };
  output.read_previous_entries(check_film, report_failure);
  return failures;
}

}  // namespace

std::string export_fleet_state(const FleetClient& client, const BackupDirectory& directory,
                               const FailureReporter& report_failure) {
  const ListExport revocations(directory, BackupDirectory::revocations_name);
  const ListExport members(directory, BackupDirectory::members_name);
  const ListExport catalogue(directory, BackupDirectory::catalogue_name);
  export_revocations(client, revocations, report_failure);
  std::string failures = export_catalogue(client, catalogue, report_failure);
  export_members(client, members, report_failure);
  revocations.commit();
  members.commit();
  catalogue.commit();
  return failures;
}

}  // namespace playhead
