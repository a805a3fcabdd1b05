#include "swarm/libtorrent/metainfo.hpp"

#include <libtorrent/magnet_uri.hpp>

#include "support/error_matchers.hpp"
#include "swarm/torrent_contents.hpp"
#include "unit/swarm/seeder.hpp"

namespace playhead {
namespace {

const std::string hash(40, 'a');

TEST(IdentifyTorrent, GivesAMagnetLinkAndItsFileTheSameFilm) {
  for (const char* version : {"v1", "v2", "hybrid"}) {
    const TorrentDescription file{
        TestTorrent({{"film.mkv", "content"}, {"notes", "text"}}, version, block_size).get_metainfo()};
    const std::string magnet = lt::make_magnet_uri(*parse_torrent(file).ti);

    EXPECT_EQ(identify_torrent({.magnet = magnet}), identify_torrent(file)) << version;
    EXPECT_EQ(inspect_torrent(file).name, "release");
  }
}

TEST(IdentifyTorrent, AcceptsAPastedLinkAndAppendsTheFileIndex) {
  EXPECT_EQ(identify_torrent({.magnet = " magnet:?xt=urn:btih:" + hash + "\r\n", .file_index = 2}).value, hash + "-2");
}

TEST(InspectTorrent, ReadsTheFilesThatAMagnetLinkSelects) {
  EXPECT_THAT(inspect_torrent({.magnet = "magnet:?xt=urn:btih:" + hash + "&so=0,3-4"}).selected_indexes,
              testing::ElementsAre(0, 3, 4));
}

TEST(IdentifyTorrent, NamesTheCauseOfARefusal) {
  const Bytes metainfo = TestTorrent({{"film.mkv", "content"}}, "v1", block_size).get_metainfo();
  const std::vector<std::pair<TorrentDescription, std::string>> cases{
      {{}, "empty"},
      {{metainfo.slice(0, 40)}, "invalid .torrent file"},
      {{Bytes(std::string(100'000, 'l'))}, "invalid .torrent file"},
      {{.magnet = "magnet:?dn=film"}, "invalid magnet link"},
      {{.metainfo = metainfo, .file_index = 1}, "file_index 1"},
      {{.magnet = "magnet:?xt=urn:btih:" + hash, .file_index = -1}, "file_index -1"},
      {{TestTorrent({{"film.mkv", "content"}}, "v1", 64 << 20).get_metainfo()}, "piece length"}};

  for (const auto& [torrent, cause] : cases) {
    const auto identify = [&torrent] { identify_torrent(torrent); };
    EXPECT_THAT(identify, throws_error(ErrorCode::invalid_torrent));
    EXPECT_THAT(identify, testing::ThrowsMessage<Error>(testing::HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace playhead
