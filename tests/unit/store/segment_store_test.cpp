#include "store/segment_store.hpp"

#include "core/log.hpp"
#include "store/file_names.hpp"
#include "store/storage.hpp"
#include "support/error_matchers.hpp"
#include "support/power_loss_disk.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_segments.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t segment_file_size = 1024;

Task<> save_test_segment(SegmentStore& store, const SegmentKey& key) {
  return store.save_segment(key, attach_checksum(key, make_test_bytes(key)), SegmentStore::Origin::encoded);
}

/// One process's use of a data directory.
struct StoreProcess {
  explicit StoreProcess(const TemporaryDirectory& directory, std::int64_t quota_bytes = 0,
                        Disk& disk = get_system_disk())
      : storage(loop, directory.get_path(), {.quota_bytes = quota_bytes, .block_size = segment_file_size}, disk) {}
  ~StoreProcess() { loop.shut_down(); }

  void save_segment(const SegmentKey& key) { time.run_task(loop, save_test_segment(store, key)); }

  void save_segments(std::initializer_list<std::int64_t> indexes) {
    for (const std::int64_t index : indexes) {
      save_segment(make_test_key(index));
    }
  }

  std::optional<Bytes> read_segment(const SegmentKey& key) {
    const auto segment = time.run_task(loop, store.read_segment(key));
    return segment ? std::optional(segment->bytes) : std::nullopt;
  }

  std::vector<std::int64_t> list_indexes() {
    std::vector<std::int64_t> indexes;
    for (const auto& range :
         time.run_task(loop, store.list_segments(make_test_key(0).track, make_segment_range(-1, 99)))) {
      for (SegmentIndex index = range.begin; index < range.end; ++index) {
        indexes.push_back(index.value);
      }
    }
    return indexes;
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  Storage storage;
  SegmentStore& store = storage.get_segment_store();
};

struct SourcePieces : QuotaConsumer {
  std::int64_t get_used_bytes(Content /*content*/) const override { return used_bytes; }
  Task<std::int64_t> evict(Content /*content*/, std::int64_t size) override {
    size = std::min(size, used_bytes);
    used_bytes -= size;
    co_return size;
  }

  std::int64_t used_bytes = 0;
};

struct SegmentStoreTest : testing::Test {
  SegmentStoreTest() { set_log_level("error"); }

  TemporaryDirectory directory;
  SegmentFiles files{directory.get_path()};
  SegmentKey key = make_test_key(0);
};

TEST_F(SegmentStoreTest, ServesSavedAndPresavedSegmentsAfterRestart) {
  StoreProcess(directory).save_segments({-1, 0});
  presave_segment(directory.get_path(), make_test_key(7), make_test_bytes(make_test_key(7)));

  StoreProcess process(directory);
  EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
  EXPECT_EQ(process.read_segment(make_test_key(7)), make_test_bytes(make_test_key(7)));
  EXPECT_EQ(process.read_segment(make_test_key(1)), std::nullopt);
  EXPECT_THAT(process.list_indexes(), ElementsAre(-1, 0, 7));
  EXPECT_EQ(process.store.get_table().get_segment_bytes(), 3 * segment_file_size);
}

TEST_F(SegmentStoreTest, DetectsAFlippedByteInTheMagicSizeChecksumAndContent) {
  StoreProcess process(directory);
  std::size_t damage_count = 0;
  const Subscription subscription = process.store.subscribe([&](const SegmentKey&) { ++damage_count; });
  const std::vector<std::size_t> offsets{0, 8, 16, 24, segment_file_size - 1};
  for (const std::size_t offset : offsets) {
    process.save_segment(key);
    flip_file_byte(files.get_path(key), offset);
    EXPECT_EQ(process.read_segment(key), std::nullopt) << offset;
    EXPECT_FALSE(fs::exists(files.get_path(key)));
  }
  EXPECT_EQ(damage_count, offsets.size());
}

TEST_F(SegmentStoreTest, RejectsTruncatedMisplacedAndDeletedFiles) {
  StoreProcess process(directory);
  process.save_segments({0, 1, 2, 3});
  fs::resize_file(files.get_path(key), 10);
  fs::rename(files.get_path(make_test_key(2)), files.get_path(make_test_key(1)));

  const StoreVerification verification = files.verify_segments();
  EXPECT_EQ(verification.segment_count, 3);
  EXPECT_THAT(verification.damaged, ElementsAre(key, make_test_key(1)));
  for (const std::int64_t index : {0, 1, 2}) {
    EXPECT_EQ(process.read_segment(make_test_key(index)), std::nullopt);
  }
  EXPECT_THAT(process.list_indexes(), ElementsAre(3));
}

TEST_F(SegmentStoreTest, SavingAgainReplacesUndetectedDamage) {
  StoreProcess process(directory);
  process.save_segment(key);
  flip_file_byte(files.get_path(key), 500);
  process.save_segment(key);
  EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
  EXPECT_EQ(process.store.get_table().get_segment_bytes(), segment_file_size);
}

TEST_F(SegmentStoreTest, DamageAfterAReadDoesNotChangeTheReturnedBytes) {
  StoreProcess process(directory);
  process.save_segment(key);
  const auto bytes = process.read_segment(key);
  flip_file_byte(files.get_path(key), 500);
  EXPECT_EQ(bytes, make_test_bytes(key));
}

TEST_F(SegmentStoreTest, RefusesKeysThatLeaveTheDirectory) {
  for (const char* film : {"..", "a/b", ""}) {
    EXPECT_THAT([&] { files.get_path(make_test_key(0, film)); }, throws_error(ErrorCode::bad_request));
  }
}

TEST_F(SegmentStoreTest, RemovesOnlyTheNamedFilm) {
  StoreProcess process(directory);
  const SegmentKey other_key = make_test_key(0, "film-1");
  process.save_segments({-1, 0});
  process.save_segment(other_key);
  process.time.run_task(process.loop, process.store.remove_film(key.track.film));
  EXPECT_THAT(process.list_indexes(), IsEmpty());
  SegmentFiles::ListingErrors errors;
  EXPECT_THAT(files.list_films(errors), ElementsAre(other_key.track.film));
  EXPECT_EQ(process.store.get_table().get_segment_bytes(), segment_file_size);
}

TEST_F(SegmentStoreTest, EvictsTheLeastRecentlyUsedUnprotectedSegment) {
  StoreProcess process(directory, 5 * segment_file_size);
  process.save_segments({-1, 0, 1, 2, 3});
  const Subscription protection = process.store.protect_range(key.track, make_segment_range(0, 1));
  process.read_segment(make_test_key(1));
  process.save_segments({4});
  EXPECT_THAT(process.list_indexes(), ElementsAre(-1, 0, 1, 3, 4));
  EXPECT_EQ(files.verify_segments().size_bytes, 5 * segment_file_size);
}

TEST_F(SegmentStoreTest, SegmentThatIsEncodedAgainCountsAsUsed) {
  StoreProcess process(directory, 2 * segment_file_size);
  process.save_segments({0, 1, 0, 2});
  EXPECT_THAT(process.list_indexes(), ElementsAre(0, 2));
}

TEST_F(SegmentStoreTest, RefusesWhileEverythingIsProtected) {
  StoreProcess process(directory, 2 * segment_file_size);
  process.save_segments({0, 1});
  Subscription protection = process.store.protect_range(key.track, make_segment_range(0, 2));
  EXPECT_THAT([&] { process.save_segments({2}); }, throws_error(ErrorCode::disk_full));
  protection = {};
  process.save_segments({2});
  EXPECT_THAT(process.list_indexes(), ElementsAre(1, 2));
}

TEST_F(SegmentStoreTest, ConcurrentSavesStayWithinTheQuota) {
  StoreProcess process(directory, 10 * segment_file_size);
  std::vector<Future<>> saves;
  saves.reserve(60);
  for (std::int64_t index = 0; index < 60; ++index) {
    saves.push_back(start_task(process.loop, save_test_segment(process.store, make_test_key(index % 40))));
  }
  process.time.advance(1s);
  for (const Future<>& save : saves) {
    EXPECT_NO_THROW(save.get_result());
  }
  EXPECT_EQ(files.verify_segments().size_bytes, 10 * segment_file_size);
  EXPECT_EQ(process.store.get_table().get_segment_bytes(), 10 * segment_file_size);
}

TEST_F(SegmentStoreTest, EvictsSourcePiecesDownToTheirShareBeforeEncodedSegments) {
  StoreProcess process(directory, 5 * segment_file_size);
  SourcePieces pieces;
  pieces.used_bytes = 3 * segment_file_size;
  const Subscription registration = process.storage.get_quota().add_consumer({Content::source_pieces}, pieces);
  process.save_segments({0, 1, 2, 3, 4});
  EXPECT_EQ(pieces.used_bytes, segment_file_size);
  EXPECT_THAT(process.list_indexes(), ElementsAre(1, 2, 3, 4));
}

TEST_F(SegmentStoreTest, EvictsRemuxedThenEncodedThenPreparedSegments) {
  StoreProcess process(directory, 40 * segment_file_size);
  const SegmentTable& table = process.store.get_table();
  const auto save_track = [&](const TrackKey& track, std::int64_t begin, std::int64_t end) {
    for (SegmentKey saved{track, SegmentIndex(begin)}; saved.index.value < end; ++saved.index) {
      const ChecksummedBytes content = attach_checksum(saved, make_test_bytes(key));
      process.time.run_task(process.loop, process.store.save_segment(saved, content, SegmentStore::Origin::copy));
    }
  };
  const auto count_files = [&] {
    std::vector<std::size_t> counts;
    for (const Content content : {Content::remuxed_segments, Content::encoded_segments, Content::prepared_segments}) {
      counts.push_back(table.get_count(content));
    }
    return counts;
  };
  const TrackKey prepared{FilmId("premiere"), key.track.profile, key.track.rendition};
  // The most valuable data is the least recently used.
  save_track(prepared, 0, 10);
  save_track(key.track, 0, 10);
  save_track({key.track.film, key.track.profile, RenditionId("source")}, 0, 10);
  process.store.set_prepared_tracks(prepared.film, {prepared});

  save_track(key.track, 10, 20);
  EXPECT_THAT(count_files(), ElementsAre(10, 20, 10));
  save_track(key.track, 20, 200);
  EXPECT_THAT(count_files(), ElementsAre(3, 27, 10));
  save_track(prepared, 10, 100);
  EXPECT_THAT(count_files(), ElementsAre(1, 1, 38));
}

TEST_F(SegmentStoreTest, IndexesOfALargeCatalogueLeaveHalfOfTheCacheToSegments) {
  StoreProcess process(directory, 10 * segment_file_size);
  process.save_segments({-1, 9});
  for (int film = 0; film < 30; ++film) {
    const SegmentKey index_key = make_media_index_key(FilmId(std::to_string(film)), key.track.profile);
    process.time.run_task(process.loop,
                          process.store.save_segment(index_key, attach_checksum(index_key, make_test_bytes(key)),
                                                     SegmentStore::Origin::encoded));
  }
  process.save_segments({0, 1, 2, 3, 4, 5, 6, 7});

  EXPECT_THAT(process.list_indexes(), ElementsAre(-1, 2, 3, 4, 5, 6, 7));
}

TEST_F(SegmentStoreTest, EachFlippedBitOfTheVersionIsDamageThatTheScrubMends) {
  StoreProcess process(directory);
  process.save_segment(key);
  const std::string intact = read_file(files.get_path(key));
  process.loop.spawn(process.store.scrub_files(1'000'000, 10s));
  for (int bit = 0; bit < 32; ++bit) {
    std::string damaged = intact;
    damaged.at(4 + bit / 8) = static_cast<char>(intact.at(4 + bit / 8) ^ (1 << (bit % 8)));
    get_system_disk().write_file(files.get_path(key), {damaged});
    EXPECT_THAT(files.verify_segments().damaged, ElementsAre(key));
    EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
    process.time.advance(21s);
    EXPECT_EQ(read_file(files.get_path(key)), intact);
  }
}

TEST_F(SegmentStoreTest, ScrubRemovesDamagedAndMissingFilesAtItsRate) {
  StoreProcess process(directory);
  for (std::int64_t index = 0; index < 40; ++index) {
    process.save_segment(make_test_key(index));
  }
  std::vector<SegmentKey> damaged;
  const Subscription subscription = process.store.subscribe([&](const SegmentKey& lost) { damaged.push_back(lost); });
  fs::resize_file(files.get_path(make_test_key(20)), segment_file_size - 1);
  fs::remove(files.get_path(make_test_key(39)));
  process.loop.spawn(process.store.scrub_files(4 << 10, 1h));

  process.time.advance(19s);
  EXPECT_THAT(damaged, IsEmpty());
  process.time.advance(3s);
  EXPECT_THAT(damaged, ElementsAre(make_test_key(20), make_test_key(39)));
}

TEST_F(SegmentStoreTest, ScrubKeepsItsRateOnSmallFiles) {
  StoreProcess process(directory);
  const Bytes audio(std::string(32'000, 'a'));
  for (std::int64_t index = 0; index < 60; ++index) {
    const SegmentKey saved_key = make_test_key(index);
    process.time.run_task(process.loop, process.store.save_segment(saved_key, attach_checksum(saved_key, audio),
                                                                   SegmentStore::Origin::encoded));
  }
  flip_file_byte(files.get_path(make_test_key(59)), 100);
  process.loop.spawn(process.store.scrub_files(2'000'000, 1h));

  process.time.advance(900ms);
  EXPECT_EQ(process.list_indexes().size(), 60);
  process.time.advance(100ms);
  EXPECT_EQ(process.list_indexes().size(), 59);
}

TEST_F(SegmentStoreTest, FileWithAnotherHeaderIsOfALaterVersionAndItsErrorHasNoPath) {
  StoreProcess process(directory);
  process.save_segment(key);
  set_file_version(files.get_path(key), 3);
  fs::resize_file(files.get_path(key), segment_file_size + 8);

  EXPECT_THAT([&] { process.save_segment(key); },
              testing::ThrowsMessage<Error>(testing::StartsWith("720p/0.seg has format version 3")));
  EXPECT_EQ(fs::file_size(files.get_path(key)), segment_file_size + 8);
}

TEST_F(SegmentStoreTest, FileOfALaterVersionIsNeitherReadNorReplacedNorEvicted) {
  StoreProcess process(directory, 2 * segment_file_size);
  process.save_segments({0, 1});
  const SegmentKey unread_key = make_test_key(1);
  set_file_version(files.get_path(key), 2);
  set_file_version(files.get_path(unread_key), 2);
  const std::string content = read_file(files.get_path(key));

  EXPECT_EQ(process.read_segment(key), std::nullopt);
  EXPECT_THAT([&] { process.save_segment(key); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("0.seg has format version 2")));
  process.save_segments({2, 3, 4});

  EXPECT_EQ(read_file(files.get_path(key)), content);
  EXPECT_TRUE(fs::exists(files.get_path(unread_key)));
  EXPECT_THAT(process.list_indexes(), ElementsAre(3, 4));
  const StoreVerification verification = files.verify_segments();
  EXPECT_THAT(verification.damaged, IsEmpty());
  EXPECT_EQ(verification.unknown_version.size(), 2);
}

/// A file system of `size` bytes that holds nothing but the files below its directory.
struct SmallDisk : UnsyncedDisk {
  std::int64_t get_available_bytes(const fs::path& directory) override {
    std::int64_t available_bytes = size;
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      available_bytes -= entry.is_regular_file() ? static_cast<std::int64_t>(entry.file_size()) : 0;
    }
    return available_bytes;
  }

  std::int64_t size = 40 * segment_file_size;
};

TEST_F(SegmentStoreTest, QuotaFollowsTheFileSystemAndLeavesAReserve) {
  SmallDisk disk;
  StoreProcess process(directory, StoreOptions().quota_bytes, disk);
  const auto save_range = [&](std::int64_t begin, std::int64_t end) {
    process.time.advance(2s);
    for (std::int64_t index = begin; index < end; ++index) {
      process.save_segment(make_test_key(index));
    }
  };
  save_range(0, 50);
  EXPECT_EQ(process.list_indexes().size(), 38);

  disk.size = 20 * segment_file_size;
  save_range(50, 51);
  EXPECT_EQ(process.list_indexes().size(), 19);

  const Subscription protection = process.store.protect_range(key.track, make_segment_range(0, 99));
  EXPECT_THAT([&] { save_range(51, 52); }, testing::ThrowsMessage<Error>(testing::HasSubstr("file system")));
  disk.size = 80 * segment_file_size;
  save_range(51, 61);
  EXPECT_EQ(process.list_indexes().size(), 29);
}

TEST_F(SegmentStoreTest, DiskCheckTellsAFullDiskFromAFailingOne) {
  FillableDisk disk;
  StoreProcess process(directory, 0, disk);
  const auto check_disk = [&] { process.time.run_task(process.loop, process.storage.check_disk()); };
  disk.set_full(true);
  EXPECT_THAT(check_disk, throws_error(ErrorCode::disk_full));
  EXPECT_EQ(process.storage.describe_store().at("state"), "full");
  disk.set_full(false);
  check_disk();
  EXPECT_EQ(process.storage.describe_store().at("state"), "ok");
  EXPECT_THAT(list_file_names(directory.get_path()), IsEmpty());

  PowerLossDisk failing_disk(directory.get_path(), 0);
  StoreProcess other(directory, 0, failing_disk);
  EXPECT_THROW(other.time.run_task(other.loop, other.storage.check_disk()), std::system_error);
  EXPECT_EQ(other.storage.describe_store().at("state"), "failing");
}

TEST_F(SegmentStoreTest, FullDiskRefusesAndLosesNothing) {
  FillableDisk disk;
  StoreProcess process(directory, 0, disk);
  process.save_segment(key);
  disk.set_full(true);
  EXPECT_THAT([&] { process.save_segments({1}); }, throws_error(ErrorCode::disk_full));
  EXPECT_THAT(list_file_names(files.get_path(key).parent_path()), ElementsAre("0.seg"));
  EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
  disk.set_full(false);
  process.save_segments({1});
  EXPECT_THAT(process.list_indexes(), ElementsAre(0, 1));
}

/// Returns the number of confirmed segments that a power loss at any operation loses.
template <typename TestDisk>
std::int64_t count_segments_lost_to_power_loss(std::uint64_t seed, double survival_probability) {
  const std::vector keys{make_test_key(0), make_test_key(1), make_test_key(0, "other"), make_test_key(2)};
  std::int64_t lost_count = 0;
  for (std::int64_t operation_limit = 0;; ++operation_limit) {
    const TemporaryDirectory directory;
    TestDisk disk(directory.get_path(), operation_limit);
    std::size_t saved_count = 0;
    try {
      for (StoreProcess process(directory, 0, disk); saved_count < keys.size(); ++saved_count) {
        process.save_segment(keys[saved_count]);
      }
    } catch (const std::system_error&) {
      EXPECT_TRUE(disk.has_reached_limit());
    }
    disk.lose_power(seed, survival_probability);

    const SegmentFiles files(directory.get_path());
    lost_count += std::ssize(files.verify_segments().damaged);
    StoreProcess process(directory);
    for (const SegmentKey& key : std::span(keys).first(saved_count)) {
      lost_count += process.read_segment(key) == make_test_bytes(key) ? 0 : 1;
      EXPECT_THAT(list_file_names(files.get_path(key).parent_path()), testing::Each(testing::EndsWith(".seg")));
    }
    if (!disk.has_reached_limit()) {
      return lost_count;
    }
  }
}

TEST_F(SegmentStoreTest, PowerLossAtAnyOperationLosesNoSavedSegmentAndExposesNoPartialOne) {
  for (std::uint64_t seed = 0; seed <= 4; ++seed) {
    EXPECT_EQ(count_segments_lost_to_power_loss<PowerLossDisk>(seed, static_cast<double>(seed) / 4), 0) << seed;
  }
}

template <fs::file_type SkippedType>
struct SyncSkippingDisk : PowerLossDisk {
  using PowerLossDisk::PowerLossDisk;

  void sync(const Path& path) override {
    if (fs::status(path).type() != SkippedType) {
      PowerLossDisk::sync(path);
    }
  }
};

TEST_F(SegmentStoreTest, PowerLossTestDetectsAMissingSync) {
  EXPECT_GT(count_segments_lost_to_power_loss<SyncSkippingDisk<fs::file_type::regular>>(1, 0), 0);
  EXPECT_GT(count_segments_lost_to_power_loss<SyncSkippingDisk<fs::file_type::directory>>(1, 0), 0);
}

struct UnreadableDisk : Disk {
  Bytes read_file(const fs::path& path) override {
    if (read_error) {
      throw std::system_error(std::make_error_code(*read_error));
    }
    return Disk::read_file(path);
  }

  std::optional<std::errc> read_error;
};

TEST_F(SegmentStoreTest, RecoversASegmentAfterDifferentReadErrors) {
  UnreadableDisk disk;
  StoreProcess process(directory, 0, disk);
  process.save_segment(key);
  disk.read_error = std::errc::io_error;
  EXPECT_EQ(process.read_segment(key), std::nullopt);

  disk.read_error = std::errc::too_many_files_open;
  EXPECT_NO_THROW(process.time.run_task(process.loop, process.store.rescan_files()));
  disk.read_error.reset();
  process.time.run_task(process.loop, process.store.rescan_files());

  EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
}

TEST_F(SegmentStoreTest, UnreadableSegmentIsAMissUntilItCanBeReadAgain) {
  UnreadableDisk disk;
  StoreProcess process(directory, 0, disk);
  process.save_segment(key);
  for (const std::errc error : {std::errc::io_error, std::errc::permission_denied, std::errc::bad_message}) {
    disk.read_error = error;
    EXPECT_EQ(process.read_segment(key), std::nullopt);
    EXPECT_THAT(process.list_indexes(), IsEmpty());
    disk.read_error.reset();
    process.time.run_task(process.loop, process.store.rescan_files());
    EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
  }
}

struct ImmutableDisk : UnsyncedDisk {
  void remove(const fs::path& /*path*/) override { throw std::system_error(EROFS, std::generic_category()); }
};

TEST_F(SegmentStoreTest, SegmentWhoseEvictionFailsStaysListed) {
  ImmutableDisk disk;
  StoreProcess process(directory, 2 * segment_file_size, disk);
  process.save_segments({0, 1});
  set_log_level("off");
  EXPECT_THAT([&] { process.save_segments({2}); }, throws_error(ErrorCode::disk_full));
  EXPECT_THAT(process.list_indexes(), ElementsAre(0, 1));
}

struct DescriptorShortageDisk : UnsyncedDisk {
  void remove(const fs::path& path) override {
    if (has_shortage) {
      throw std::system_error(EMFILE, std::generic_category());
    }
    UnsyncedDisk::remove(path);
  }

  bool has_shortage = true;
};

TEST_F(SegmentStoreTest, RemovalOfAFilmIsRepeatedAfterAShortageOfDescriptors) {
  DescriptorShortageDisk disk;
  StoreProcess process(directory, 0, disk);
  process.save_segment(key);
  process.loop.spawn(process.store.remove_film(key.track.film));
  process.time.advance(1s);
  process.time.run_task(process.loop, process.store.rescan_files());
  EXPECT_THAT(process.list_indexes(), IsEmpty());

  disk.has_shortage = false;
  process.time.run_task(process.loop, process.store.rescan_files());
  EXPECT_FALSE(fs::exists(files.get_path(key)));
}

TEST_F(SegmentStoreTest, SmallerQuotaEvictsWithoutAWrite) {
  StoreProcess(directory).save_segments({0, 1, 2, 3});
  StoreProcess process(directory, 2 * segment_file_size);
  process.time.advance(15s);
  EXPECT_EQ(files.verify_segments().size_bytes, 2 * segment_file_size);
}

TEST_F(SegmentStoreTest, PauseOfTheProcessIsNoHangButASlowOperationFailsLaterWrites) {
  StoreProcess process(directory);
  process.save_segment(key);
  Subscription operation = process.store.get_disk_monitor().get_operations().watch_operation();
  process.time.set_paused(process.loop, true);
  process.time.advance(1min);
  process.time.set_paused(process.loop, false);
  process.save_segments({1});

  process.time.advance(6s);
  EXPECT_THROW(process.save_segments({2}), std::system_error);
  EXPECT_EQ(process.read_segment(key), make_test_bytes(key));
  operation = {};
  process.save_segments({2});
}

struct StalledDisk : Disk {
  void sync(const fs::path& /*path*/) override { is_stalled.wait(true); }

  std::atomic<bool> is_stalled = true;
};

TEST_F(SegmentStoreTest, ReadsProceedWhileEveryWriteIsStalledInFsync) {
  presave_segment(directory.get_path(), key, make_test_bytes(key));
  StalledDisk disk;
  EventLoop loop(4);
  Storage storage(loop, directory.get_path(), {}, disk);
  for (std::int64_t index = 1; index <= 16; ++index) {
    loop.spawn(save_test_segment(storage.get_segment_store(), make_test_key(index)));
  }
  run_until_complete(loop, loop.sleep_for(100ms));
  const auto read = start_task(loop, storage.get_segment_store().read_segment(key));
  EXPECT_NO_THROW(run_until_complete(loop, read.get(loop.now() + 30s)));
  disk.is_stalled = false;
  disk.is_stalled.notify_all();
  loop.shut_down();
}

struct ShrinkingDisk : UnsyncedDisk {
  std::int64_t get_available_bytes(const fs::path& /*directory*/) override { return available_bytes; }

  std::int64_t available_bytes = 100 * segment_file_size;
};

TEST_F(SegmentStoreTest, ReportsOnceThatSpaceHasReturnedAfterAnEviction) {
  ShrinkingDisk disk;
  StoreProcess process(directory, 0, disk);
  int report_count = 0;
  const Subscription subscription = process.storage.subscribe_regained_space([&report_count] { ++report_count; });
  process.save_segments({0, 1, 2});
  disk.available_bytes = 0;
  process.time.advance(15s);
  EXPECT_EQ(report_count, 0);

  disk.available_bytes = 100 * segment_file_size;
  process.time.advance(1min);
  EXPECT_EQ(report_count, 1);
}

}  // namespace
}  // namespace playhead
