#pragma once

#include <map>

#include <libtorrent/create_torrent.hpp>
#include <libtorrent/session.hpp>

#include "support/temporary_directory.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead {

/// Returns `size` pseudo-random bytes that depend only on `size`.
std::string generate_content(std::size_t size);

/// Returns a loopback address that no other process uses, so that no stray datagram arrives and every port is free.
lt::address_v4 get_process_loopback_address();

/// Files on disk with their .torrent file.
class TestTorrent {
 public:
  /// `version` is "v1", "v2" or "hybrid".
  TestTorrent(const std::map<std::string, std::string>& files, const std::string& version, int piece_size);

  const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  const Bytes& get_metainfo() const { return metainfo_; }
  int find_file_index(const std::string& name) const;

 private:
  TemporaryDirectory directory_;
  Bytes metainfo_;
};

/// A stock libtorrent client on loopback. If its settings enable the DHT, it is the only node.
class LibtorrentPeer {
 public:
  /// Returns once it has checked the files in `directory`. With the torrent's own directory it is a seeder.
  LibtorrentPeer(const TestTorrent& torrent, const std::filesystem::path& directory, lt::settings_pack settings = {});

  /// Returns a magnet link that names this client as a peer.
  std::string get_magnet() const;
  lt::session& get_session() { return session_; }
  const lt::torrent_handle& get_torrent() const { return torrent_; }

 private:
  lt::session session_;
  lt::torrent_handle torrent_;
};

}  // namespace playhead
