#include "cli/backup/list_export.hpp"

#include <fcntl.h>

#include "core/error.hpp"

namespace playhead {

ListExport::ListExport(const BackupDirectory& directory, const char* name, const char* key_name,
                       DamageReporter report_damage)
    : directory_(directory),
      name_(name),
      key_name_(key_name),
      report_damage_(std::move(report_damage)),
      // It may hold passkeys and members' names.
      file_(open_file(path_, O_WRONLY | O_CREAT, 0600)) {
  const std::optional<MetadataFile> file = directory.find_metadata(name);
  if (!file && directory.has_had_list(name)) {
    report_damage_(fmt::format("the previous {} and its copy are lost", name), true);
  } else if (file && !file->damage.empty()) {
    report_damage_(file->damage, !file->is_verified);
  }
  previous_ = JsonLines(file.value_or(MetadataFile()));
  for (std::size_t index = 0; index < previous_.size(); ++index) {
    read_previous_entry(index, [&](const Json& entry) { previous_indexes_[entry.at(key_name_)].push_back(index); });
  }
}

void ListExport::read_previous_entry(std::size_t index, const std::function<void(const Json&)>& on_entry) const {
  const auto report_line = [&] {
    report_damage_(fmt::format("line {} of the previous {} was damaged, and is dropped", index + 1, name_), true);
  };
  try {
    on_entry(previous_.read_line(index));
  } catch (const Json::exception&) {
    report_line();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::conflict) {
      throw;
    }
    report_line();
  }
}

void ListExport::take_previous_entries(const std::string& key, const std::function<void(const Json&)>& on_entry) {
  if (const auto indexes = previous_indexes_.extract(key)) {
    for (const std::size_t index : indexes.mapped()) {
      read_previous_entry(index, on_entry);
    }
  }
}

void ListExport::write_joined_entry(Json entry, const Join& join) {
  take_previous_entries(entry.at(key_name_), [&](const Json& previous) { entry = join(entry, previous); });
  write_entry(entry);
}

void ListExport::write_entry(const Json& entry) const { write_all(file_.get(), dump_json(entry) + "\n"); }

void ListExport::write_remaining_entries(const EntryFilter& should_keep) {
  while (!previous_indexes_.empty()) {
    take_previous_entries(std::string(previous_indexes_.begin()->first), [&](const Json& entry) {
      if (should_keep(entry)) {
        write_entry(entry);
      }
    });
  }
}

}  // namespace playhead
