#include "sim/swarm/swarm_network.hpp"

#include <thread>

#include <gtest/gtest.h>

#include "core/future.hpp"
#include "net/http/http_client.hpp"
#include "sim/swarm/tracker.hpp"
#include "sim/swarm/wire.hpp"
#include "unit/sim_swarm/test_torrent.hpp"

namespace playhead::sim {
namespace {

class SwarmNetworkTest : public testing::Test {
 protected:
  ~SwarmNetworkTest() override { loop.shut_down(); }

  SwarmIndex add_swarm() {
    torrents.push_back(make_test_torrent(TorrentVersion::v1, torrents.size()));
    return network.add_swarm(torrents.back(), test_duration_s, {.peer_count = 100, .throughput_ratio = 2}, 1);
  }

  std::size_t count_announced_peers(SwarmIndex index, std::string_view parameters = "") {
    const std::string metainfo = network.make_metainfo(index);
    const std::string url = fmt::format(
        "{}?info_hash=%{:02x}&peer_id={}&{}", lt::bdecode(metainfo).dict_find_string_value("announce").to_string(),
        fmt::join(std::as_bytes(std::span(torrents[index]->get_info_hashes()[0])), "%"), ++announce_count, parameters);
    const HttpResponse response = run_until_complete(loop, client.send({.target = url}, 60s));
    return lt::bdecode(response.body.view()).dict_find_string_value("peers").size() / 6;
  }

  static std::ptrdiff_t count_descriptors() {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  }

  int announce_count = 0;
  EventLoop loop;
  HttpClient client{loop};
  SwarmNetwork network{{.thread_count = 1, .max_listener_count = 150}};
  std::vector<std::shared_ptr<const Torrent>> torrents;
};

TEST_F(SwarmNetworkTest, TrackerHonoursNumwant) {
  const SwarmIndex index = add_swarm();
  EXPECT_EQ(count_announced_peers(index), 50);
  EXPECT_EQ(count_announced_peers(index, "numwant=7"), 7);
  EXPECT_EQ(count_announced_peers(index, "numwant=500"), 100);
}

TEST_F(SwarmNetworkTest, TrackerAcceptsAnInfoHashWithAZeroByte) {
  SwarmIndex index = add_swarm();
  while (torrents[index]->get_info_hashes()[0].find('\0') == std::string::npos) {
    index = add_swarm();
  }
  EXPECT_EQ(count_announced_peers(index), 50);
}

TEST_F(SwarmNetworkTest, OfflineSwarmHasNoPeersUntilItReturns) {
  const SwarmIndex index = add_swarm();
  EXPECT_EQ(count_announced_peers(index), 50);
  network.set_online(index, false);
  EXPECT_EQ(count_announced_peers(index), 0);
  EXPECT_TRUE(std::isinf(network.compute_download_floor_s(index, {0, 1})));
  network.set_online(index, true);
  EXPECT_EQ(count_announced_peers(index), 50);
  EXPECT_LT(network.compute_download_floor_s(index, {0, 1}), 1);
}

TEST_F(SwarmNetworkTest, IdleSwarmsReleaseTheirDescriptorsAboveTheListenerLimit) {
  const std::ptrdiff_t initial_count = count_descriptors();
  const SwarmIndex first = add_swarm();
  const SwarmIndex second = add_swarm();
  EXPECT_NEAR(count_descriptors(), initial_count, 10);
  EXPECT_EQ(count_announced_peers(first), 50);
  std::this_thread::sleep_for(Tracker::min_listening_time);
  EXPECT_EQ(count_announced_peers(second), 50);
  EXPECT_NEAR(count_descriptors(), initial_count + 100, 10);
  EXPECT_EQ(count_announced_peers(first), 50);
}

}  // namespace
}  // namespace playhead::sim
