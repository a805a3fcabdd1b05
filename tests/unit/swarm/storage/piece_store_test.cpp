#include "swarm/storage/piece_store.hpp"

#include <fstream>

#include <gmock/gmock.h>

#include "store/evicting_quota.hpp"
#include "support/temporary_directory.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

constexpr std::int64_t stored_piece_size = 1 << 20;
/// The checksum header takes another block.
constexpr std::int64_t used_bytes_per_piece = stored_piece_size + 4096;

/// The quota holds three pieces.
class PieceStoreTest : public testing::Test {
 protected:
  void TearDown() override { loop.shut_down(); }

  FilmPieces& add_pieces(const std::string& film, std::int64_t count) {
    FilmPieces& pieces = *opened.emplace_back(store.open_film(FilmId(film)));
    time.run_task(loop, pieces.load());
    for (PieceIndex piece; piece.value < count; ++piece) {
      pieces.add_piece(piece, content);
      time.advance(1ms);
    }
    return pieces;
  }

  Subscription protect_pieces(const std::string& film, std::int64_t count) {
    return opened.emplace_back(store.open_film(FilmId(film)))->protect_pieces([count](ProtectedPieces& pieces) {
      pieces.needed.insert({{}, PieceIndex(count)});
    });
  }

  const Bytes content{std::string(stored_piece_size, 'x')};
  const TemporaryDirectory directory;
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  EvictingQuota quota{loop, stored_piece_size * 7 / 2};
  PieceStore store{loop, quota, directory.get_path()};
  std::vector<std::shared_ptr<FilmPieces>> opened;
};

TEST_F(PieceStoreTest, EvictsTheLeastRecentlyUsedFilm) {
  FilmPieces& reread = add_pieces("a", 1);
  const FilmPieces& unused = add_pieces("b", 1);
  time.run_task(loop, reread.read_piece(PieceIndex(0)));

  add_pieces("c", 2);

  EXPECT_FALSE(reread.get_pieces().empty());
  EXPECT_TRUE(unused.get_pieces().empty());
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path() / "b"));
}

TEST_F(PieceStoreTest, EvictsThePiecesAheadOfAViewerLastAndFromTheirFarEnd) {
  FilmPieces& watched = add_pieces("a", 3);
  const Subscription protection =
      watched.protect_pieces([](ProtectedPieces& pieces) { pieces.ahead.insert({PieceIndex(1), PieceIndex(3)}); });

  add_pieces("b", 3);
  EXPECT_TRUE(watched.get_pieces().contains({PieceIndex(1), PieceIndex(3)}));

  const Subscription needed = protect_pieces("c", 2);
  add_pieces("c", 2);
  EXPECT_EQ(watched.get_pieces().find_first_missing(PieceIndex(1)), PieceIndex(2));
}

TEST_F(PieceStoreTest, NoPieceOfAnUnwatchedFilmIsAheadOfAViewer) {
  store.set_use_query([](const FilmId&) { return PieceUse{.is_watched = false}; });
  FilmPieces& unwatched = add_pieces("a", 2);
  const Subscription protection =
      unwatched.protect_pieces([](ProtectedPieces& pieces) { pieces.ahead.insert({{}, PieceIndex(2)}); });

  add_pieces("b", 3);
  EXPECT_TRUE(unwatched.get_pieces().empty());
  EXPECT_TRUE(unwatched.is_under_eviction());
  store.set_use_query([](const FilmId&) { return PieceUse{.is_awaited_by_library = true}; });
  EXPECT_FALSE(unwatched.is_under_eviction());
}

TEST_F(PieceStoreTest, EvictsThePiecesThatTheLibraryAwaitsLast) {
  store.set_use_query([](const FilmId& film) { return PieceUse{.is_awaited_by_library = film.value == "a"}; });
  const FilmPieces& awaited = add_pieces("a", 2);

  add_pieces("b", 3);
  EXPECT_TRUE(awaited.get_pieces().contains({{}, PieceIndex(2)}));
}

TEST_F(PieceStoreTest, EvictionKeepsAFileOfALaterVersion) {
  add_pieces("a", 1);
  const auto path = directory.get_path() / "a/0.piece";
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(4).put(2);

  const FilmPieces& pieces = add_pieces("b", 3);

  EXPECT_TRUE(std::filesystem::exists(directory.get_path() / "b/2.piece"));
  EXPECT_TRUE(pieces.get_pieces().contains(PieceIndex(0)));
  EXPECT_TRUE(std::filesystem::exists(path));
}

TEST_F(PieceStoreTest, ScanRemovesEmptyPieceFiles) {
  const auto path = directory.get_path() / "a/0.piece";
  std::filesystem::create_directory(path.parent_path());
  std::ofstream(path).close();

  EXPECT_TRUE(add_pieces("a", 0).get_pieces().empty());
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_EQ(time.run_task(loop, store.evict(Content::source_pieces, 1)), 0);
}

TEST_F(PieceStoreTest, EvictionUnlistsAPieceWhoseFileCannotBeRemoved) {
  const FilmPieces& pieces = add_pieces("a", 2);
  const auto path = directory.get_path() / "a/0.piece";
  std::filesystem::remove(path);
  std::filesystem::create_directories(path / "child");

  time.run_task(loop, store.evict(Content::source_pieces, 2 * stored_piece_size));

  EXPECT_TRUE(pieces.get_pieces().empty());
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "a/1.piece"));
}

TEST_F(PieceStoreTest, CountsThePiecesOfUnopenedFilmsAfterARestart) {
  add_pieces("a", 2);
  EvictingQuota restarted_quota(loop, 0);

  PieceStore restarted_store(loop, restarted_quota, directory.get_path());
  time.advance(1ms);

  EXPECT_EQ(restarted_store.get_used_bytes(Content::source_pieces), 2 * used_bytes_per_piece);
}

TEST_F(PieceStoreTest, UsedBytesFollowEvictionAndRemoval) {
  add_pieces("a", 2);
  FilmPieces& removed = add_pieces("b", 2);
  EXPECT_EQ(store.get_used_bytes(Content::source_pieces), 3 * used_bytes_per_piece);

  time.run_task(loop, removed.remove_all());
  EXPECT_EQ(store.get_used_bytes(Content::source_pieces), used_bytes_per_piece);
}

TEST_F(PieceStoreTest, BoundsItsMemoryWhileNothingCanBeWritten) {
  const Subscription protection = protect_pieces("a", 10);

  FilmPieces& pieces = add_pieces("a", 100);

  EXPECT_TRUE(pieces.is_backlogged());
  EXPECT_TRUE(time.run_task(loop, pieces.read_piece(PieceIndex(9))) == content);
  EXPECT_FALSE(pieces.get_pieces().contains(PieceIndex(10)));

  time.advance(2min);

  EXPECT_FALSE(pieces.is_backlogged());
  EXPECT_EQ(pieces.get_pieces().find_first_missing({}), PieceIndex(3));
}

TEST_F(PieceStoreTest, FailedRemovalIsRepeated) {
  add_pieces("a", 2);
  const TemporaryDirectory other_directory;
  std::filesystem::rename(directory.get_path(), other_directory.get_path() / "moved");
  // Each access now fails with ELOOP.
  std::filesystem::create_symlink(directory.get_path(), directory.get_path());
  loop.spawn(store.remove_film(FilmId("a")));
  time.advance(3s);
  std::filesystem::remove(directory.get_path());
  std::filesystem::rename(other_directory.get_path() / "moved", directory.get_path());

  time.advance(1min);

  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "a"));
}

}  // namespace
}  // namespace playhead
