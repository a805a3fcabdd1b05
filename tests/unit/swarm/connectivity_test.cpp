#include <gtest/gtest.h>
#include <libtorrent/magnet_uri.hpp>
#include <libtorrent/peer_info.hpp>
#include <libtorrent/torrent_status.hpp>

#include "core/byte_order.hpp"
#include "free_port.hpp"
#include "seeder.hpp"
#include "swarm/libtorrent/bencoding.hpp"
#include "swarm_host.hpp"

namespace playhead {
namespace {

using Pack = lt::settings_pack;

constexpr ByteRange connectivity_film_range{0, 1'000'003};

std::string format_address(const lt::udp::socket& socket) {
  return fmt::format("{}:{}", socket.local_endpoint().address().to_string(), socket.local_endpoint().port());
}

class ConnectivityTest : public testing::Test {
 protected:
  static lt::peer_info get_only_peer(const LibtorrentPeer& client) {
    std::vector<lt::peer_info> peers;
    client.get_torrent().get_peer_info(peers);
    return peers.at(0);
  }

  /// Returns whether the film arrives. The host stays in the swarm.
  bool fetch_film(const std::string& magnet) {
    source = host.emplace(data.get_path(), options).open_source({.magnet = magnet});
    return host->read_range(*source, connectivity_film_range) == film;
  }

  bool fetch_film_from_incoming_peer(const LibtorrentPeer& seeder) {
    const std::uint16_t port = find_free_port();
    options.listen_port = port;
    source = host.emplace(data.get_path(), options).open_source({torrent.get_metainfo()});
    host->wait_for_metadata(*source);
    seeder.get_torrent().connect_peer({lt::address_v4::loopback(), port});
    return host->read_range(*source, connectivity_film_range) == film;
  }

  /// Has a client without the film connect to a host that is the only peer with it.
  LibtorrentPeer connect_leecher() {
    const std::uint16_t port = find_free_port();
    options.listen_port = port;
    EXPECT_TRUE(fetch_film(LibtorrentPeer(torrent, torrent.get_directory()).get_magnet()));
    LibtorrentPeer leecher(torrent, leecher_directory.get_path(), settings);
    leecher.get_torrent().connect_peer({lt::address_v4::loopback(), port});
    return leecher;
  }

  const std::string film = generate_content(connectivity_film_range.end);
  const TestTorrent torrent{{{"film.mkv", film}}, "v1", 64 << 10};
  const TemporaryDirectory data;
  const TemporaryDirectory leecher_directory;
  Pack settings;
  SwarmOptions options;
  std::optional<SwarmHost> host;
  std::shared_ptr<FilmSource> source;
};

TEST_F(ConnectivityTest, FetchesFromAPeerThatAcceptsOnlyUtp) {
  settings.set_bool(Pack::enable_incoming_tcp, false);
  const LibtorrentPeer seeder(torrent, torrent.get_directory(), settings);

  EXPECT_TRUE(fetch_film(seeder.get_magnet()));
  EXPECT_TRUE(get_only_peer(seeder).flags & lt::peer_info::utp_socket);
}

TEST_F(ConnectivityTest, FetchesFromAPeerThatRequiresEncryption) {
  settings.set_int(Pack::in_enc_policy, Pack::pe_forced);
  settings.set_int(Pack::allowed_enc_level, Pack::pe_rc4);
  const LibtorrentPeer seeder(torrent, torrent.get_directory(), settings);

  EXPECT_TRUE(fetch_film(seeder.get_magnet()));
}

TEST_F(ConnectivityTest, EncryptsWhenTheHostRequiresIt) {
  options.require_encryption = true;
  const LibtorrentPeer seeder(torrent, torrent.get_directory());

  EXPECT_TRUE(fetch_film(seeder.get_magnet()));
  EXPECT_TRUE(get_only_peer(seeder).flags & lt::peer_info::rc4_encrypted);
}

TEST_F(ConnectivityTest, FindsASeederThroughTheDht) {
  settings.set_bool(Pack::enable_dht, true);
  const TestTorrent other_torrent({{"other", "content"}}, "v1", 64 << 10);
  LibtorrentPeer node(other_torrent, other_torrent.get_directory(), settings);
  settings.set_int(Pack::dht_announce_interval, 1);
  LibtorrentPeer seeder(torrent, torrent.get_directory(), settings);
  seeder.get_session().add_dht_node({"127.0.0.1", node.get_session().listen_port()});
  options.dht_bootstrap_nodes = {fmt::format("127.0.0.1:{}", node.get_session().listen_port())};

  EXPECT_TRUE(fetch_film(lt::make_magnet_uri(seeder.get_torrent())));
}

TEST_F(ConnectivityTest, FindsASeederThroughPeerExchange) {
  settings.set_bool(Pack::seeding_outgoing_connections, false);
  settings.set_bool(Pack::close_redundant_connections, false);
  LibtorrentPeer seeder(torrent, torrent.get_directory(), settings);
  settings.set_bool(Pack::seeding_outgoing_connections, true);
  const LibtorrentPeer introducer(torrent, leecher_directory.get_path(), settings);
  introducer.get_torrent().set_flags(lt::torrent_flags::upload_mode);
  introducer.get_torrent().connect_peer({lt::address_v4::loopback(), seeder.get_session().listen_port()});

  EXPECT_TRUE(fetch_film(introducer.get_magnet()));
  EXPECT_EQ(introducer.get_torrent().status().num_pieces, 0);
}

TEST_F(ConnectivityTest, RemembersThePeersOfASwarmThatItLeft) {
  const LibtorrentPeer seeder(torrent, torrent.get_directory());
  host.emplace(data.get_path(), options);
  host->wait_for_metadata(*host->open_source({.magnet = seeder.get_magnet()}));

  EXPECT_TRUE(host->read_range(*host->open_source({torrent.get_metainfo()}), connectivity_film_range) == film);
}

TEST_F(ConnectivityTest, FetchesFromAPeerThatConnectsToTheHost) {
  settings.set_bool(Pack::enable_outgoing_utp, false);
  settings.set_int(Pack::out_enc_policy, Pack::pe_forced);
  settings.set_int(Pack::allowed_enc_level, Pack::pe_rc4);

  EXPECT_TRUE(fetch_film_from_incoming_peer(LibtorrentPeer(torrent, torrent.get_directory(), settings)));
}

TEST_F(ConnectivityTest, FetchesOverUtpWithEncryptionFromAPeerThatConnectsToTheHost) {
  options.require_encryption = true;
  settings.set_bool(Pack::enable_outgoing_tcp, false);
  settings.set_int(Pack::out_enc_policy, Pack::pe_forced);
  const LibtorrentPeer seeder(torrent, torrent.get_directory(), settings);

  EXPECT_TRUE(fetch_film_from_incoming_peer(seeder));
  EXPECT_TRUE(get_only_peer(seeder).flags & lt::peer_info::utp_socket);
  EXPECT_TRUE(get_only_peer(seeder).flags & lt::peer_info::rc4_encrypted);
}

TEST_F(ConnectivityTest, ConnectsAgainToAPeerThatClosedTheConnection) {
  const LibtorrentPeer seeder(torrent, torrent.get_directory());
  source = host.emplace(data.get_path(), options).open_source({.magnet = seeder.get_magnet()});
  host->wait_for_metadata(*source);

  seeder.get_torrent().pause();
  host->wait_until([&] { return seeder.get_torrent().status().num_peers == 0; });
  seeder.get_torrent().resume();

  EXPECT_TRUE(host->read_range(*source, connectivity_film_range) == film);
}

TEST_F(ConnectivityTest, TakesAFreePortIfTheConfiguredOneIsInUse) {
  LibtorrentPeer seeder(torrent, torrent.get_directory());
  options.listen_port = seeder.get_session().listen_port();

  EXPECT_TRUE(fetch_film(seeder.get_magnet()));
}

TEST_F(ConnectivityTest, SendsNothingToARefusedNodeThatTheDhtNames) {
  lt::io_context context;
  lt::udp::socket node(context, {get_process_loopback_address(), 0});
  lt::udp::socket refused_node(context, {get_process_loopback_address(), 0});
  lt::udp::socket allowed_node(context, {get_process_loopback_address(), 0});
  options.dht_bootstrap_nodes = {format_address(node)};
  host.emplace(data.get_path(), options);
  host->get_swarm().set_fleet_addresses({format_address(refused_node)});
  source = host->open_source({torrent.get_metainfo()});
  source->set_demands({{connectivity_film_range, Urgency::waiting}}, 400'000);
  host->wait_until([&] { return node.available() > 0; });
  std::string query(1500, 0);
  lt::udp::endpoint sender;
  node.receive_from(boost::asio::buffer(query), sender);

  lt::entry reply;
  reply["t"] = std::string(find_string(bdecode_dictionary(query), "t"));
  reply["r"]["id"] = std::string(20, 'a');
  for (const lt::udp::socket* other : {&refused_node, &allowed_node}) {
    reply["r"]["nodes"].string() += std::string(20, 'b') + encode_integer<4>(get_process_loopback_address().to_uint()) +
                                    encode_integer<2>(other->local_endpoint().port());
  }
  node.send_to(boost::asio::buffer(bencode(reply)), sender);

  host->wait_until([&] { return allowed_node.available() > 0 && source->get_status().is_unavailable; });
  EXPECT_EQ(refused_node.available(), 0);
}

TEST_F(ConnectivityTest, APrivateTorrentDoesNotUseTheDht) {
  lt::io_context context;
  const lt::udp::socket node(context, {get_process_loopback_address(), 0});
  options.dht_bootstrap_nodes = {format_address(node)};
  lt::entry metainfo(bdecode_dictionary(torrent.get_metainfo().view()));
  metainfo["info"]["private"] = 1;

  source = host.emplace(data.get_path(), options).open_source({Bytes(bencode(metainfo))});
  source->set_demands({{connectivity_film_range, Urgency::waiting}}, 400'000);

  host->wait_until([&] { return source->get_status().state == SwarmState::no_peers; });
  EXPECT_EQ(node.available(), 0);
}

TEST_F(ConnectivityTest, GoesOnAfterEachPeriodicTaskHasFailed) {
  const LibtorrentPeer seeder(torrent, torrent.get_directory());
  std::map<std::string, std::atomic<int>> resume_counts;
  for (const char* task : {"swarm.update_session", "swarm.update_torrent"}) {
    resume_counts[task] = 0;
  }
  host.emplace(data.get_path(), options, StoreOptions(), [&resume_counts](const std::string& task) {
    if (++resume_counts.at(task) == 1) {
      throw std::runtime_error("injected failure");
    }
  });

  source = host->open_source({.magnet = seeder.get_magnet()});

  host->wait_until([&] { return resume_counts.at("swarm.update_session") > 1; });
  EXPECT_NO_THROW(host->wait_until([&] { return source->get_status().peer_count == 1; }));
  source.reset();
  host.reset();
}

TEST_F(ConnectivityTest, UploadsOverTcp) {
  settings.set_bool(Pack::enable_outgoing_utp, false);
  const LibtorrentPeer leecher = connect_leecher();

  host->wait_until([&] { return leecher.get_torrent().status().is_seeding; });

  EXPECT_EQ(leecher.get_torrent().status().total_failed_bytes, 0);
}

TEST_F(ConnectivityTest, UploadsNoFasterThanTheLimit) {
  options.upload_limit_bytes_per_s = 200'000;
  const LibtorrentPeer leecher = connect_leecher();
  const TimePoint start = host->get_loop().now();

  host->wait_until([&] { return leecher.get_torrent().status().is_seeding; });

  EXPECT_GT(host->get_loop().now() - start, 4.9s);
  EXPECT_EQ(leecher.get_torrent().status().total_failed_bytes, 0);
}

}  // namespace
}  // namespace playhead
