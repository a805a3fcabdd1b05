#include "cli/backup/state_export.hpp"

#include <ranges>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "catalogue/entry_commands.hpp"
#include "catalogue/revocations.hpp"
#include "library/poster_store.hpp"
#include "members/fields.hpp"
#include "migration/catalogue_export.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

/// The films matter more than the members' state or a poster, which may be unreadable for as long as hosts are missing.
constexpr Duration secondary_data_timeout = 20s;

/// Reads the pages from `after`, which it advances. Returns the fleet's messages about the entries that it has left
/// out. `target` has a query.
std::vector<std::string> fetch_entries(const FleetClient& client, const std::string& target,
                                       std::optional<std::string>& after,
                                       const std::function<void(const Json&)>& on_entry,
                                       Duration timeout = Duration::max()) {
  std::vector<std::string> failures;
  while (after) {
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

void export_revocations(const FleetClient& client, ListExport& output) {
  const auto join = [](const Json& current, const Json& previous) {
    return previous.get<Revocation>().revoked_at_s > current.get<Revocation>().revoked_at_s ? previous : current;
  };
  std::optional<std::string> after = "";
  fetch_entries(client, "/v1/revocation-state?", after,
                [&](const Json& entry) { output.write_joined_entry(entry, join); });
  const std::string first_live_key = Revocation::make_viewing_key(std::llround(get_unix_time_s()), "");
  output.write_remaining_entries([&](const Json& entry) {
    const std::string key = entry.at("key");
    if (key.starts_with(Revocation::make_member_key(""))) {
      refuse_fleet(fmt::format("a revocation of the member {}", dump_json(entry.at("member"))));
    }
    return key >= first_live_key;
  });
}

Fields decode_shard(const Json& entry) { return decode_fields(entry.at("fields").get_ref<const std::string&>()); }

Json join_shards(const Json& current, const Json& previous) {
  Fields fields = decode_shard(current);
  join_maps(fields, decode_shard(previous));
  return {{"key", current.at("key")}, {"fields", encode_fields(fields)}};
}

void export_members(const FleetClient& client, ListExport& output, const ExportReporters& reporters) {
  const auto write_shard = [&](const Json& entry) { output.write_joined_entry(entry, join_shards); };
  std::optional<std::string> after = "";
  std::string failure;
  // The second attempt goes on past the shards that have stayed unreadable.
  for (const char* target : {"/v1/member-state?", "/v1/member-state?skip_failures=true"}) {
    try {
      const std::vector<std::string> failures =
          fetch_entries(client, target, after, write_shard, failure.empty() ? secondary_data_timeout : Duration());
      failure = failures.empty() ? "" : failures.front();
      break;
    } catch (const FleetError& error) {
      client.check_server();
      failure = error.what();
    }
  }
  if (!failure.empty()) {
    reporters.report_failure(fmt::format("the members' state is not current in the backup: {}", failure));
  }
  output.write_remaining_entries([](const Json& entry) { return !decode_shard(entry).empty(); });
}

/// Returns whether the exported film is listed and not released.
bool is_retained(const Json& entry) { return !entry.at("record").is_null() && entry.at("record").at("keep") != false; }

ExportedState export_catalogue(const FleetClient& client, ListExport& output, const ExportReporters& reporters) {
  ExportedState state;
  std::set<std::string> abandoned_films;
  const auto write_film = [&](const Json& current) {
    const std::string film = current.at("film");
    if (current.at("record").is_null() && is_abandoned_upload(current.at("entry").get<FilmEntry>())) {
      abandoned_films.insert(film);
      return;
    }
    Json entry = current;
    output.take_previous_entries(film, [&](const Json& previous) {
      entry = previous == current ? current : join_exported_films(current, previous);
      if (entry.at("record").is_null() && !previous.at("record").is_null()) {
        state.removals[film] = std::exchange(entry, previous);
      }
    });
    if (current.at("metainfo_base64").get_ref<const std::string&>().empty() && !entry.at("record").is_null()) {
      state.unreadable_films.insert(film);
    }
    if (is_retained(current) && !is_retained(entry)) {
      reporters.report_failure(
          fmt::format("film {} is not backed up, because the fleet has lost its removal or release; run `playhead "
                      "restore` to apply that, or `playhead keep` to overrule it",
                      film));
    }
    output.write_entry(entry);
  };
  // Each failure names the film whose torrent is lost.
  std::set<std::string> failure_words;
  std::optional<std::string> after = "";
  for (const std::string& failure : fetch_entries(client, "/v1/catalogue?skip_failures=true", after, write_film)) {
    reporters.report_failure(failure);
    std::set<std::string> words;
    failure_words.merge(boost::split(words, failure, boost::is_any_of(" ,:;")));
  }
  output.write_remaining_entries([&](const Json& entry) {
    const std::string film = entry.at("film");
    if (entry.at("record").is_null()) {
      return true;
    }
    if (failure_words.contains(film)) {
      state.unreadable_films.insert(film);
      return true;
    }
    if (!abandoned_films.contains(film) || entry.at("record").value("was_kept", false)) {
      refuse_fleet("the film " + film);
    }
    return false;
  });
  return state;
}

}  // namespace

ExportedState export_fleet_state(const FleetClient& client, const BackupDirectory& directory,
                                 const ExportReporters& reporters) {
  ListExport revocations(directory, BackupDirectory::revocations_name, "key", reporters.report_list_damage);
  ListExport members(directory, BackupDirectory::members_name, "key", reporters.report_list_damage);
  ListExport catalogue(directory, BackupDirectory::catalogue_name, "film", reporters.report_list_damage);
  export_revocations(client, revocations);
  ExportedState state = export_catalogue(client, catalogue, reporters);
  export_members(client, members, reporters);
  revocations.commit();
  members.commit();
  catalogue.commit();
  return state;
}

void commit_removals(const BackupDirectory& directory, const ExportedState& state) {
  if (state.removals.empty()) {
    return;
  }
  ListExport catalogue(directory, BackupDirectory::catalogue_name, "film",
                       [](const std::string& message, bool) { throw std::runtime_error(message); });
  for (const Json& removal : std::views::values(state.removals)) {
    catalogue.write_joined_entry(removal, [](const Json& current, const Json&) { return current; });
  }
  catalogue.write_remaining_entries([](const Json&) { return true; });
  catalogue.commit();
}

bool is_missing_film_error(const Error& error, const FilmId& film) {
  return error.get_code() == ErrorCode::not_found && error.what() == std::string(make_missing_film_error(film).what());
}

Bytes fetch_poster(const FleetClient& client, const FilmRecord& record) {
  try {
    const Bytes image =
        client.send_request({.target = get_film_path(record.id.value) + "/poster"}, secondary_data_timeout).body;
    return compute_poster_digest(image.view()) == record.poster_digest ? image : Bytes();
  } catch (const Error& error) {
    if (is_missing_film_error(error, record.id)) {
      throw;
    }
    client.check_server();
  }
  return {};
}

}  // namespace playhead
