#include "seeder.hpp"

#include <random>
#include <thread>

#include <libtorrent/bencode.hpp>
#include <libtorrent/load_torrent.hpp>
#include <libtorrent/magnet_uri.hpp>
#include <libtorrent/posix_disk_io.hpp>
#include <libtorrent/session_params.hpp>
#include <libtorrent/torrent_info.hpp>
#include <libtorrent/torrent_status.hpp>

#include "core/file.hpp"
#include "core/time.hpp"

namespace playhead {
namespace {

lt::session_params confine_settings(lt::settings_pack settings) {
  using Pack = lt::settings_pack;
  settings.set_str(Pack::listen_interfaces, "127.0.0.1:0");
  settings.set_bool(Pack::enable_dht, settings.has_val(Pack::enable_dht));
  settings.set_str(Pack::dht_bootstrap_nodes, "");
  for (const int key : {Pack::enable_lsd, Pack::enable_upnp, Pack::enable_natpmp}) {
    settings.set_bool(key, false);
  }
  settings.set_bool(Pack::allow_multiple_connections_per_ip, true);
  lt::session_params params(std::move(settings));
  // It has no threads, whose synchronization inside the uninstrumented library ThreadSanitizer cannot see.
  params.disk_io_constructor = lt::posix_disk_io_constructor;
  return params;
}

}  // namespace

std::string generate_content(std::size_t size) {
  std::string content(size, 0);
  std::ranges::generate(content, [generator = std::mt19937(size)]() mutable { return static_cast<char>(generator()); });
  return content;
}

lt::address_v4 get_process_loopback_address() { return lt::address_v4(0x7f800000 + ::getpid()); }

TestTorrent::TestTorrent(const std::map<std::string, std::string>& files, const std::string& version, int piece_size) {
  std::filesystem::create_directory(get_directory() / "release");
  lt::file_storage storage;
  for (const auto& [name, content] : files) {
    write_file(get_directory() / "release" / name, content);
    storage.add_file("release/" + name, std::ssize(content));
  }
  const std::map<std::string, lt::create_flags_t> flags{
      {"v1", lt::create_torrent::v1_only}, {"v2", lt::create_torrent::v2_only}, {"hybrid", {}}};
  lt::create_torrent creator(storage, piece_size, flags.at(version));
  lt::error_code error;
  lt::set_piece_hashes(
      creator, get_directory(), lt::settings_pack(), lt::posix_disk_io_constructor, [](lt::piece_index_t) {}, error);
  if (error) {
    throw lt::system_error(error);
  }
  std::string metainfo;
  lt::bencode(std::back_inserter(metainfo), creator.generate());
  metainfo_ = Bytes(metainfo);
}

int TestTorrent::find_file_index(const std::string& name) const {
  const lt::torrent_info info(metainfo_.view(), lt::from_span);
  int index = 0;
  while (info.files().file_name(index) != name) {
    ++index;
  }
  return index;
}

LibtorrentPeer::LibtorrentPeer(const TestTorrent& torrent, const std::filesystem::path& directory,
                               lt::settings_pack settings)
    : session_(confine_settings(std::move(settings))) {
  lt::add_torrent_params params = lt::load_torrent_buffer(torrent.get_metainfo().view());
  params.save_path = directory;
  params.flags = {};
  torrent_ = session_.add_torrent(params);
  const auto is_checking = [](auto state) {
    return state != lt::torrent_status::seeding && state != lt::torrent_status::downloading;
  };
  while (is_checking(torrent_.status().state) || session_.listen_port() == 0) {
    std::this_thread::sleep_for(5ms);
  }
}

std::string LibtorrentPeer::get_magnet() const {
  return fmt::format("{}&x.pe=127.0.0.1:{}", lt::make_magnet_uri(torrent_), session_.listen_port());
}

}  // namespace playhead
