#include "store/source_store.hpp"

#include <gmock/gmock.h>

#include "core/log.hpp"
#include "store/evicting_quota.hpp"
#include "support/error_matchers.hpp"
#include "support/power_loss_disk.hpp"
#include "support/temporary_directory.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using Document = SourceStore::Document;

constexpr std::int64_t file_size = source_chunk_size + 100;

SegmentKey make_key(const CopyKey& copy, std::int64_t index) {
  return {make_source_track(copy, 0, file_size), SegmentIndex(index)};
}

ChecksummedBytes make_chunk(const SegmentKey& key, char content) {
  const ByteRange range = get_source_chunk_range({key.index, key.index + 1}, file_size);
  return attach_checksum(key, Bytes(std::string(range.size(), content)));
}

struct SourceProcess {
  explicit SourceProcess(const fs::path& directory, Disk& disk = get_system_disk(), std::int64_t quota_bytes = 0)
      : quota(loop, quota_bytes), store(loop, SourceFiles(directory, disk), quota, monitor) {
    time.run_task(loop, store.wait_until_loaded());
  }
  ~SourceProcess() { loop.shut_down(); }

  void save_copy(const CopyKey& copy, char content) {
    time.run_task(loop, store.write_document(copy, Document::manifest, Bytes(std::string(1, content))));
    for (const std::int64_t index : {0, 1}) {
      time.run_task(loop, store.save_chunk(make_key(copy, index), make_chunk(make_key(copy, index), content)));
    }
  }
  bool has_chunk(const SegmentKey& key, char content) {
    const auto chunk = time.run_task(loop, store.read_chunk(key));
    EXPECT_TRUE(!chunk || chunk->bytes == make_chunk(key, content).bytes);
    return chunk.has_value();
  }
  bool purge_source(const CopyKey& copy, bool is_allowed = true) {
    return time.run_task(loop, store.purge_source(copy, PurgeReason::commanded, [is_allowed] { return is_allowed; }));
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  EvictingQuota quota;
  DiskMonitor monitor{loop};
  SourceStore store;
};

struct SourceStoreTest : testing::Test {
  SourceStoreTest() { set_log_level("off"); }

  TemporaryDirectory temporary;
  const fs::path directory = temporary.get_path();
  const FilmId film{"film"};
  const CopyKey first{film, make_source_id(film, 0, {1})};
  const CopyKey second{film, make_source_id(film, 0, {2})};
};

TEST_F(SourceStoreTest, TwoSourcesOfOneFilmWithEqualFileNamesCoexistAndArePurgedSeparately) {
  SourceProcess(directory).save_copy(first, 'a');
  SourceProcess(directory).save_copy(second, 'b');
  SourceProcess process(directory);
  EXPECT_EQ(process.store.get_used_bytes(Retention::pinned), 2 * file_size);

  EXPECT_FALSE(process.purge_source(first, false));
  EXPECT_TRUE(process.has_chunk(make_key(first, 1), 'a'));
  EXPECT_TRUE(process.purge_source(first));

  EXPECT_FALSE(process.has_chunk(make_key(first, 1), 'a'));
  EXPECT_TRUE(process.has_chunk(make_key(second, 1), 'b'));
  EXPECT_EQ(process.store.get_used_bytes(Retention::pinned), file_size);
  process.purge_source(second);
  EXPECT_TRUE(fs::is_empty(directory / "source-replicas"));
}

TEST_F(SourceStoreTest, UnidentifiedCopyGetsItsIdWithoutARewrite) {
  SourceProcess process(directory);
  process.save_copy({film}, 'a');

  process.time.run_task(process.loop, process.store.identify_copy(first));

  EXPECT_EQ(process.store.find_copy({film}), nullptr);
  EXPECT_TRUE(process.has_chunk(make_key(first, 0), 'a'));
  EXPECT_EQ(process.time.run_task(process.loop, process.store.read_document(first, Document::manifest)), Bytes("a"));
}

TEST_F(SourceStoreTest, OnlyACachedCopyIsEvicted) {
  SourceProcess process(directory, get_system_disk(), 3 * file_size / 2);
  process.save_copy(first, 'a');
  const CopyKey other{FilmId("other"), first.source};
  for (const Retention retention : {Retention::pinned, Retention::trash, Retention::reclaimable_trash}) {
    process.store.set_retention(first, retention);
    EXPECT_THAT([&] { process.save_copy(other, 'b'); }, throws_error(ErrorCode::disk_full));
    EXPECT_TRUE(process.has_chunk(make_key(first, 0), 'a'));
  }

  process.store.set_retention(first, Retention::cached);
  process.save_copy(other, 'b');

  EXPECT_EQ(process.store.find_copy(first), nullptr);
}

TEST_F(SourceStoreTest, ChunkOfAnotherSizeIsRefused) {
  SourceProcess process(directory);
  const SegmentKey key = make_key(first, 1);
  EXPECT_THAT([&] { std::ignore = process.store.save_chunk(key, attach_checksum(key, Bytes("short"))); },
              throws_error(ErrorCode::bad_request));
}

TEST_F(SourceStoreTest, UnreadableChunkStaysOnDiskAndIsListedAgain) {
  struct : UnsyncedDisk {
    Bytes read_file(const fs::path& path) override {
      return is_unreadable ? throw std::system_error(EIO, std::generic_category()) : Disk::read_file(path);
    }
    bool is_unreadable = false;
  } disk;
  SourceProcess process(directory, disk);
  process.save_copy(first, 'a');

  disk.is_unreadable = true;
  EXPECT_FALSE(process.has_chunk(make_key(first, 1), 'a'));
  EXPECT_EQ(process.store.find_copy(first)->size_bytes, source_chunk_size);
  disk.is_unreadable = false;
  process.time.advance(1s);
  process.time.run_task(process.loop, process.store.rescan_copies());

  EXPECT_TRUE(process.has_chunk(make_key(first, 1), 'a'));
}

TEST_F(SourceStoreTest, CopyThatWasSavedSurvivesAPowerLossAfterAnyOperation) {
  bool is_saved = false;
  for (std::int64_t operation_limit = 0; !is_saved; ++operation_limit) {
    const fs::path root = directory / std::to_string(operation_limit);
    fs::create_directory(root);
    PowerLossDisk disk(root, operation_limit);
    try {
      SourceProcess(root, disk).save_copy(first, 'a');
      is_saved = true;
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the power is off.
    }
    disk.lose_power(operation_limit, 0);

    SourceProcess process(root);
    const bool has_manifest = SourceFiles(root).read_document(first, Document::manifest).has_value();
    EXPECT_TRUE(has_manifest || !process.has_chunk(make_key(first, 0), 'a'));
    EXPECT_TRUE(process.has_chunk(make_key(first, 1), 'a') || !is_saved);
  }
}

}  // namespace
}  // namespace playhead
