#include "catalogue/film_entry.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "catalogue/entry_commands.hpp"

namespace playhead {
namespace {

const FilmId film("film");

int draw(int count) { return *rc::gen::resize(100, rc::gen::inRange(0, count)); }

/// Few keys and timestamps, so that entries collide in every member.
FilmEntry generate_entry() {
  const auto draw_key = [] { return std::string(draw(3), 'k'); };
  const auto draw_mark = [] { return Mark{static_cast<PinStatus>(draw(5)), draw(3)}; };
  const auto draw_register = [] { return Register<Json>{draw(3), {{"title", std::to_string(draw(3))}}}; };
  FilmEntry entry{"fleet"};
  for (int count = draw(4); count > 0; --count) {
    Addition& addition = entry.additions[draw_key()] = {draw(3), draw(3), draw(3), draw(2) == 0};
    for (int member_count = draw(3); member_count > 0; --member_count) {
      addition.requests[draw_key()] = draw_mark();
      addition.pins[draw_key()] = {draw_mark(), draw(2) == 0};
      addition.torrents[draw_key()] = {draw(3), draw(2) == 0};
      addition.indexes[draw_key()] = {draw(3), draw_register()};
      addition.groups[draw_key()] = draw_register();
    }
  }
  return entry;
}

RC_GTEST_PROP(JoinTest, IsCommutativeAssociativeAndIdempotent, ()) {
  for (int round = 0; round < 20; ++round) {
    const FilmEntry first = generate_entry();
    const FilmEntry second = generate_entry();
    const FilmEntry third = generate_entry();
    RC_ASSERT(dump_json(join_entries(first, second)) == dump_json(join_entries(second, first)));
    RC_ASSERT(dump_json(join_entries(join_entries(first, second), third)) ==
              dump_json(join_entries(first, join_entries(second, third))));
    RC_ASSERT(dump_json(join_entries(first, first)) == dump_json(first));
    RC_ASSERT(dump_json(Json(first).get<FilmEntry>()) == dump_json(first));
  }
}

RC_GTEST_PROP(JoinTest, ImportChangesNoNativePinAndNoCurrentFilm, ()) {
  FilmEntry native = generate_entry();
  apply_addition(native, {{.id = film}}, {"token", 10});
  FilmEntry foreign = generate_entry();
  foreign.fleet_id = "other";
  const FilmEntry joined = join_entries(native, import_entry(foreign, "fleet"));
  RC_ASSERT(list_live_pins(joined) == list_live_pins(native));
  RC_ASSERT(dump_json(derive_record(film, *joined.find_current_addition())) ==
            dump_json(derive_record(film, *native.find_current_addition())));
}

class FilmEntryTest : public testing::Test {
 protected:
  CommandId make_command() {
    ++timestamp_;
    return {std::to_string(timestamp_), timestamp_};
  }
  FilmEntry add(FilmEntry entry, const std::string& title = "Title") {
    apply_addition(entry, {{.id = film, .title = title}}, make_command());
    return entry;
  }
  FilmEntry remove(FilmEntry entry, PinStatus status = PinStatus::withdrawn) {
    apply_removal(entry, status, make_command());
    return entry;
  }
  FilmEntry modify(FilmEntry entry, const std::function<void(FilmRecord&)>& change) {
    FilmRecord record = *derive_record(film, entry);
    change(record);
    apply_modification(entry, record, make_command());
    return entry;
  }
  FilmEntry set_keep(const FilmEntry& entry, bool should_keep) {
    return modify(entry, [should_keep](FilmRecord& record) { record.set_keep(should_keep); });
  }

 private:
  Timestamp timestamp_ = 0;

 protected:
  const FilmEntry added = add({"fleet"});
  const std::set<PinId> pins = list_live_pins(added);
};

RC_GTEST_FIXTURE_PROP(FilmEntryTest, EveryCommandIsAnInflation, ()) {
  FilmEntry entry = added;
  for (int step = 0; step < 12; ++step) {
    FilmEntry next = entry;
    const int command = draw(5);
    if (command == 0) {
      next = add(entry);
    } else if (command == 1) {
      next = remove(entry, draw(2) == 0 ? PinStatus::withdrawn : PinStatus::purged);
    } else if (entry.find_current_addition() != nullptr) {
      next = modify(entry, [&](FilmRecord& record) {
        command == 2 ? record.set_keep(draw(2) == 0) : record.set_custom_title(std::to_string(draw(2)));
        record.source = record.source.value_or(SourceChoice{draw(2)});
      });
    } else if (entry.find_restorable_addition() != nullptr) {
      apply_undeletion(next, make_command());
    }
    RC_ASSERT(dump_json(join_entries(entry, next)) == dump_json(next));
    entry = next;
  }
}

TEST_F(FilmEntryTest, RemovalWithdrawsOnlyTheRequestsThatItHasRead) {
  const FilmEntry removed = remove(added);
  EXPECT_EQ(derive_record(film, join_entries(removed, set_keep(added, false))), nullptr);
  EXPECT_EQ(get_pin_status(removed, pins), PinStatus::withdrawn);
  EXPECT_EQ(get_pin_status(join_entries(removed, add(added)), pins), PinStatus::live);
  EXPECT_EQ(derive_record(film, join_entries(removed, add({"fleet"}, "Second")))->title, "Second");
}

TEST_F(FilmEntryTest, ReleaseLeavesAConcurrentPin) {
  const FilmEntry kept = set_keep(added, true);
  const FilmEntry released = set_keep(added, false);
  EXPECT_EQ(derive_record(film, added)->keep, std::nullopt);
  EXPECT_EQ(derive_record(film, released)->keep, false);
  EXPECT_EQ(get_pin_status(released, pins), PinStatus::withdrawn);
  EXPECT_EQ(derive_record(film, join_entries(kept, released))->keep, true);
  EXPECT_EQ(get_pin_status(join_entries(kept, released), list_live_pins(kept)), PinStatus::live);
}

TEST_F(FilmEntryTest, RemovalLeavesAConcurrentPin) {
  const FilmEntry original = add({"fleet"});
  const FilmEntry kept = modify(original, [](FilmRecord& record) { record.set_keep(true); });

  EXPECT_EQ(get_pin_status(join_entries(kept, remove(original)), list_live_pins(kept)), PinStatus::live);
}

TEST_F(FilmEntryTest, UndeletionRestoresTheTitleAndTheFilesUnlessTheFilmIsPurged) {
  FilmEntry entry = remove(modify(added, [](FilmRecord& record) {
    record.set_custom_title("Custom");
    record.source = {.file_index = 3};
  }));
  EXPECT_EQ(remove(entry, PinStatus::purged).find_restorable_addition(), nullptr);
  EXPECT_EQ(get_pin_status(remove(entry, PinStatus::purged), pins), PinStatus::purged);
  apply_undeletion(entry, make_command());
  EXPECT_EQ(derive_record(film, entry)->title, "Custom");
  EXPECT_EQ(derive_record(film, entry)->source->file_index, 3);
  EXPECT_EQ(get_pin_status(entry, pins), PinStatus::live);
}

TEST_F(FilmEntryTest, EarliestChoiceOfFilesWinsWithItsOwnIndex) {
  const auto choose_file = [&](int file_index) {
    return modify(added, [file_index](FilmRecord& record) {
      record.source = {.file_index = file_index};
      record.profile = ProfileId(std::to_string(file_index));
    });
  };
  const FilmEntry first = choose_file(1);
  const auto record = derive_record(film, join_entries(choose_file(2), first));
  EXPECT_EQ(record->source->file_index, 1);
  EXPECT_EQ(record->profile.value, "1");
}

TEST_F(FilmEntryTest, RemovalInACopyOfTheFleetNamesNoPinOfTheOriginal) {
  const FilmEntry returned = import_entry(remove(import_entry(added, "trial"), PinStatus::purged), "fleet");
  EXPECT_EQ(get_pin_status(join_entries(added, returned), pins), PinStatus::live);
  const auto& [addition_id, addition] = *returned.additions.begin();
  const PinId pin(fmt::format("{}/{}", addition_id, addition.pins.begin()->first));
  EXPECT_EQ(get_pin_status(returned, {pin}), PinStatus::withdrawn_elsewhere);
}

TEST_F(FilmEntryTest, PurgedAdditionIsNotRestorableAfterAnImport) {
  const FilmEntry purged = import_entry(remove(added, PinStatus::purged), "second");
  EXPECT_EQ(purged.find_restorable_addition(), nullptr);
  EXPECT_EQ(import_entry(purged, "third").find_restorable_addition(), nullptr);
  EXPECT_NE(import_entry(remove(added), "second").find_restorable_addition(), nullptr);

  // The purge has not read this request.
  const FilmEntry concurrent = join_entries(purged, import_entry(add(added), "second"));
  EXPECT_NE(remove(concurrent).find_restorable_addition(), nullptr);
}

TEST_F(FilmEntryTest, NativeRemovalHidesAnImportedFilmAndLeavesItPinned) {
  const FilmEntry imported = import_entry(add({"other"}), "fleet");
  const FilmEntry joined = join_entries(remove(added), imported);
  EXPECT_EQ(derive_record(film, joined), nullptr);
  EXPECT_EQ(get_pin_status(joined, list_live_pins(imported)), PinStatus::live);
}

TEST_F(FilmEntryTest, ForeignRemovalLeavesAnImportedFilmListedInAFleetWithAConfiguredId) {
  const FilmEntry imported = import_entry(added, "second");
  const FilmEntry joined = join_entries(imported, import_entry(remove(added, PinStatus::purged), "second"));
  EXPECT_NE(derive_record(film, joined), nullptr);
  EXPECT_EQ(get_pin_status(joined, list_live_pins(imported)), PinStatus::live);
  EXPECT_EQ(get_pin_status(join_entries(remove(joined), imported), list_live_pins(imported)), PinStatus::withdrawn);
}

TEST_F(FilmEntryTest, ForeignRemovalOnlySuspendsAnImportedFilmInAFleetWithAGeneratedId) {
  const std::string fleet_id = "0123456789abcdef";
  const FilmEntry imported = import_entry(added, fleet_id);
  const std::set<PinId> imported_pins = list_live_pins(imported);
  const FilmEntry removed = import_entry(remove(added, PinStatus::purged), fleet_id);
  const FilmEntry joined = join_entries(imported, removed);
  EXPECT_EQ(derive_record(film, joined), nullptr);
  EXPECT_NE(joined.find_restorable_addition(), nullptr);
  EXPECT_EQ(get_pin_status(joined, imported_pins), PinStatus::suspended);
  EXPECT_EQ(get_pin_status(join_entries(joined, removed), imported_pins), PinStatus::suspended);
  EXPECT_EQ(get_pin_status(remove(joined, PinStatus::purged), imported_pins), PinStatus::purged);
  // A copy that was in the trash before the import still expires.
  EXPECT_EQ(get_pin_status(join_entries(removed, removed), imported_pins), PinStatus::withdrawn_elsewhere);
}

TEST_F(FilmEntryTest, ForeignReleaseLeavesAnImportedPinLive) {
  const FilmEntry imported = import_entry(added, "second");
  const FilmEntry joined = join_entries(imported, import_entry(set_keep(added, false), "second"));
  EXPECT_EQ(get_pin_status(joined, list_live_pins(imported)), PinStatus::live);
  EXPECT_EQ(get_pin_status(join_entries(set_keep(joined, false), imported), list_live_pins(imported)),
            PinStatus::withdrawn);
}

TEST_F(FilmEntryTest, MissingEntryWithdrawsNoPin) { EXPECT_EQ(get_pin_status({"fleet"}, pins), PinStatus::suspended); }

}  // namespace
}  // namespace playhead
