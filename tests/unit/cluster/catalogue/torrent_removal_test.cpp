#include "store/file_names.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

struct TorrentRemovalTest : testing::Test, TestFleet {};

TEST_F(TorrentRemovalTest, SingleHostDeletesTheTorrentThatAnInterruptedRemovalHasLeft) {
  UnsyncedDisk disk;
  const fs::path directory = get_data_directory(0) / "torrents";
  const fs::path backup = get_data_directory(0) / "backup";
  start_single_host(0, disk);
  add_film(0, "removed");
  add_film(0, "other");
  fs::copy(directory, backup);
  purge_film(0, "removed");
  kill_host(0);
  fs::copy(backup, directory, fs::copy_options::recursive | fs::copy_options::skip_existing);
  ASSERT_EQ(list_file_names(directory).size(), 2);

  start_single_host(0, disk);
  time.advance(1s);
  EXPECT_EQ(list_file_names(directory).size(), 1);
  EXPECT_TRUE(has_torrent(0, "other"));
}

TEST_F(TorrentRemovalTest, FailedDeletionIsRepeatedUnlessTheTorrentIsAddedAgain) {
  struct UndeletingDisk : UnsyncedDisk {
    void remove(const fs::path& path) override {
      if (is_failing) {
        throw std::system_error(std::make_error_code(std::errc::io_error), path.string());
      }
      UnsyncedDisk::remove(path);
    }
    bool is_failing = true;
  } disk;
  run_task(0, hosts.try_emplace(0, *this, 0, disk, true).first->second.cluster.start());
  for (const std::string film : {"removed", "added-again"}) {
    add_film(0, film, 100'000);
    // The sweep that follows a start would delete the file too.
    time.advance(5min);
    purge_film(0, film);
  }
  add_film(0, "added-again", 100'000);
  time.advance(3s);

  disk.is_failing = false;
  time.advance(1min);

  EXPECT_EQ(list_file_names(get_data_directory(0) / "torrents").size(), 1);
  EXPECT_TRUE(has_torrent(0, "added-again", 100'000));
  hosts.clear();
}

}  // namespace
}  // namespace playhead
