#pragma once

#include "cli/backup/backup_directory.hpp"

namespace playhead {

/// `is_loss` is false if the damaged file has an intact counterpart.
using DamageReporter = std::function<void(const std::string& message, bool is_loss)>;

/// Writes the join of the fleet's entries and those of the previous list, which commit() then replaces.
class ListExport {
 public:
  /// Returns the join of two entries with one key. Throws Json::exception or an Error if `previous` is invalid.
  using Join = std::function<Json(const Json& current, const Json& previous)>;
  using EntryFilter = std::function<bool(const Json&)>;

  /// The member `key_name` identifies an entry.
  ListExport(const BackupDirectory& directory, const char* name, const char* key_name, DamageReporter report_damage);

  /// Calls `on_entry` with each intact previous entry that has `key`, and forgets those.
  void take_previous_entries(const std::string& key, const std::function<void(const Json&)>& on_entry);
  /// Writes the join of `entry` and the previous entries that have its key.
  void write_joined_entry(Json entry, const Join& join);
  void write_entry(const Json& entry) const;
  /// Writes the previous entries that have not been taken, and that `should_keep` accepts.
  void write_remaining_entries(const EntryFilter& should_keep);
  void commit() const { directory_.commit_list(path_, name_); }

 private:
  void read_previous_entry(std::size_t index, const std::function<void(const Json&)>& on_entry) const;

  const BackupDirectory& directory_;
  const char* name_;
  const char* key_name_;
  DamageReporter report_damage_;
  std::filesystem::path path_ = directory_.make_temporary_path();
  FileDescriptor file_;
  JsonLines previous_{MetadataFile()};
  /// By key, the indexes of the lines of `previous_` that have not been taken.
  std::map<std::string, std::vector<std::size_t>> previous_indexes_;
};

}  // namespace playhead
