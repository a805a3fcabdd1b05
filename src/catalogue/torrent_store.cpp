#include "catalogue/torrent_store.hpp"

#include <fstream>

#include "cluster/call_group.hpp"
#include "cluster/hedged_search.hpp"
#include "core/hash.hpp"
#include "store/file_names.hpp"
#include "swarm/torrent_editing.hpp"

namespace playhead {
namespace {

/// From a digest to the encoded torrent, which is empty if the callee lacks it.
constexpr RpcMethod<std::string, Bytes> read_method{"catalogue.read_torrent"};
/// Takes the latest timestamp of the film's entry and an encoded torrent, and returns once that is durable.
constexpr RpcMethod<WithPayload<Timestamp>, NoMessage> save_method{"catalogue.save_torrent"};
constexpr std::size_t confirmed_copy_count = 2;
/// How long a save waits for the other likely owners once it has `confirmed_copy_count` copies.
constexpr Duration further_copy_timeout = 1s;
/// After the hosts' addresses have changed, the copies are at any ranks.
constexpr std::size_t searched_host_count = 64;
/// 20,000 torrents of this size take a thirteenth of etcd's default quota. A magnet link may be as large.
constexpr std::size_t maximum_etcd_torrent_size = 8 * 1024;
/// That of a checksummed file.
constexpr std::streamsize file_header_size = 24;
constexpr auto directory_name = "torrents";
constexpr Duration hedge_delay = 50ms;
constexpr Duration call_timeout = 5s;
/// Release 0.1.0 stored torrents of any size in etcd, in chunks of this size.
constexpr std::size_t chunk_size = 512 * 1024;

std::string get_file_name(const std::string& digest) {
  return fmt::format("{}/{}", directory_name, check_file_name(digest));
}

std::string get_chunk_key(const std::string& digest, std::size_t offset) {
  return TorrentStore::get_etcd_range(digest).begin + std::to_string(offset);
}

std::string get_magnet_key(const std::string& digest) { return TorrentStore::get_etcd_range(digest).begin + "magnet"; }

Etcd::KeyRange get_chunk_range(const std::string& digest) { return {get_chunk_key(digest, 0), get_magnet_key(digest)}; }

/// A torrent may hold a passkey, so it is as private as the secret.
void restrict_permissions(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  fs::permissions(path, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove);
}

Bytes encode_torrent(const FilmId& film, const TorrentDescription& torrent) {
  Json header = {{"film", film}, {"magnet", torrent.magnet}, {"file_index", torrent.file_index}};
  // The digests of other torrents stay as release 0.2.0 computed them.
  if (!torrent.appended_file_indexes.empty()) {
    header["appended_file_indexes"] = torrent.appended_file_indexes;
  }
  return Bytes(fmt::format("{}\n{}", dump_json(header), torrent.metainfo.view()));
}

/// Returns the magnet link that stands in for `torrent` in etcd, or nothing if that would hold a credential too.
std::string encode_fallback(const FilmId& film, const TorrentDescription& torrent) {
  const TorrentDescription magnet = convert_to_magnet(torrent);
  return is_private_torrent(torrent) || may_hold_credentials(magnet) ? ""
                                                                     : std::string(encode_torrent(film, magnet).view());
}

}  // namespace

EncodedTorrent::EncodedTorrent(const FilmId& film, const TorrentDescription& torrent)
    : EncodedTorrent(encode_torrent(film, torrent)) {}

EncodedTorrent::EncodedTorrent(Bytes content)
    : bytes(std::move(content)), digest(encode_hex(compute_sha256(bytes.view()).substr(0, 16))) {}

TorrentDescription EncodedTorrent::decode() const {
  const std::size_t header_size = bytes.view().find('\n');
  const Json header = Json::parse(bytes.view().substr(0, header_size));
  return {bytes.slice(header_size + 1), header.at("magnet"), header.at("file_index").get<std::optional<int>>(),
          header.value("appended_file_indexes", std::vector<int>())};
}

FilmId EncodedTorrent::get_film() const {
  return Json::parse(bytes.view().substr(0, bytes.view().find('\n'))).at("film").get<FilmId>();
}

TorrentStore::TorrentStore(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Etcd* etcd, StateFiles files)
    : loop_(loop), rpc_(rpc), hosts_(hosts), etcd_(etcd), files_(std::move(files)), disk_mutex_(loop, 1) {
  rpc.register_method(read_method,
                      [this](std::string digest, const RpcContext&) { return serve_torrent(std::move(digest)); });
  rpc.register_method(save_method, [this](WithPayload<Timestamp> request, const RpcContext&) {
    return accept_torrent(std::move(request));
  });
  if (const std::filesystem::path directory = files_.get_path(directory_name); std::filesystem::exists(directory)) {
    std::vector<std::string> names = list_file_names(directory);
    names.emplace_back(".");
    for (const std::string& name : names) {
      try {
        restrict_permissions(directory / name);
      } catch (const std::system_error& error) {
        log_warning("store_operation_failed", {{"message", error.what()}});
      }
    }
  }
}

Task<> TorrentStore::save_torrent(FilmId film, EncodedTorrent torrent, Timestamp entry_timestamp, Purpose purpose) {
  if (!etcd_) {
    co_return co_await write_to_disk(std::move(torrent), entry_timestamp);
  }
  const bool is_public = co_await run_blocking(loop_, [&] { return !may_hold_credentials(torrent.decode()); });
  if (is_public && torrent.bytes.size() <= maximum_etcd_torrent_size) {
    co_await etcd_->write_key({get_chunk_key(torrent.digest, 0), std::string(torrent.bytes.view())});
    if (purpose != Purpose::write_back) {
      co_await save_on_hosts(film, torrent, entry_timestamp, 0);
    }
    co_return;
  }
  // An earlier release may have stored the whole torrent in etcd.
  Etcd::Write write{.key = get_magnet_key(torrent.digest), .deleted_range = get_chunk_range(torrent.digest)};
  write.value = co_await run_blocking(loop_, [&] { return encode_fallback(film, torrent.decode()); });
  const std::size_t lost_count =
      purpose == Purpose::new_film && write.value.empty() ? hosts_.get_fleet_size() - hosts_.get_hosts().size() : 0;
  const std::size_t host_count = hosts_.rank_storage_hosts(film.value, confirmed_copy_count).size() + lost_count;
  co_await save_on_hosts(film, torrent, entry_timestamp, std::min(host_count, confirmed_copy_count));
  co_await etcd_->write_key(std::move(write));
}

Task<> TorrentStore::save_on_hosts(FilmId film, EncodedTorrent torrent, Timestamp entry_timestamp,
                                   std::size_t required_count) {
  const CallGroup<NoMessage> saves(loop_);
  for (const HostId& host : hosts_.rank_reachable_storage_hosts(film.value, HostDirectory::likely_owner_count)) {
    saves.add_call(
        host, rpc_.call(host, save_method, {entry_timestamp, torrent.bytes}, {call_timeout, {}, TrafficClass::bulk}));
  }
  co_await saves.wait_until([&] { return saves.get_replies().size() >= required_count; });
  co_await saves.wait_until([] { return false; }, loop_.now() + further_copy_timeout);
  if (saves.get_replies().size() >= required_count) {
    co_return;
  }
  std::string failure = "too few hosts are reachable";
  if (!saves.get_failures().empty()) {
    failure = saves.get_failures().begin()->second.what();
  } else if (hosts_.get_fleet_size() > hosts_.get_hosts().size()) {
    failure += "; a lost host counts until it is replaced, or forgotten by playhead status --forget";
  }
  throw Error(ErrorCode::catalogue_unavailable,
              fmt::format("cannot store the torrent on {} hosts: {}", required_count, failure));
}

Task<NoMessage> TorrentStore::accept_torrent(WithPayload<Timestamp> request) {
  const EncodedTorrent torrent = co_await run_blocking(loop_, [&] { return EncodedTorrent(request.payload); });
  co_await write_to_disk(torrent, request.body);
  co_return NoMessage();
}

Task<std::optional<EncodedTorrent>> TorrentStore::load_torrent(FilmId film, std::string digest) {
  if (auto torrent = co_await try_read_from_disk(digest)) {
    co_return torrent;
  }
  std::vector<SearchAttempt<EncodedTorrent>> attempts;
  for (const HostId& host : hosts_.rank_possible_holders(film.value, searched_host_count)) {
    if (!hosts_.is_local(host)) {
      attempts.emplace_back(std::bind_front(&TorrentStore::read_from_host, this, host, digest));
    }
  }
  if (etcd_) {
    attempts.emplace(std::ranges::next(attempts.begin(), confirmed_copy_count, attempts.end()),
                     std::bind_front(&TorrentStore::read_from_etcd, this, digest));
  }
  const auto torrent = co_await search_with_hedging(loop_, std::move(attempts), hedge_delay);
  if (!torrent) {
    co_return std::nullopt;
  }
  try {
    co_await cache_writes_.abandon_if_hung(write_to_cache(*torrent));
  } catch (const std::exception& exception) {
    log_warning("torrent_not_cached", {{"film", film}, {"reason", exception.what()}});
  }
  co_return torrent;
}

Task<std::optional<TorrentDescription>> TorrentStore::load_magnet(std::string digest) {
  const std::string value = etcd_ ? (co_await etcd_->read_key(get_magnet_key(digest))).value : "";
  co_return value.empty() ? std::nullopt : std::optional(EncodedTorrent(Bytes(value)).decode());
}

Task<> TorrentStore::remove_files(FilmId film, std::function<bool(const std::string&)> is_obsolete,
                                  Timestamp entry_timestamp) {
  const Subscription lock = co_await disk_mutex_.acquire();
  if (!stored_torrents_.contains(film)) {
    co_return;
  }
  for (const auto& [digest, saved_at] : std::map(stored_torrents_.at(film))) {
    // A host may learn of a removal after the same torrent has been added again.
    if (saved_at < entry_timestamp && is_obsolete(digest)) {
      co_await run_blocking(loop_, [this, name = get_file_name(digest)] { files_.remove_file(name); });
      stored_torrents_.at(film).erase(digest);
    }
  }
  if (stored_torrents_.at(film).empty()) {
    stored_torrents_.erase(film);
  }
}

Task<std::int64_t> TorrentStore::hand_over_files() {
  co_await list_files();
  std::vector<HandoverTracker::Item> items;
  for (const auto& [film, torrents] : stored_torrents_) {
    for (const auto& [digest, saved_at] : torrents) {
      items.push_back(
          tracker_.make_file_item(digest, film, std::bind_front(&TorrentStore::offer_file, this, digest, saved_at)));
    }
  }
  co_return co_await tracker_.hand_over_items(std::move(items));
}

Task<std::optional<bool>> TorrentStore::offer_file(std::string digest, Timestamp entry_timestamp, HostId host) {
  if (co_await read_from_host(host, digest, {})) {
    co_return true;
  }
  const std::optional<EncodedTorrent> torrent = co_await read_from_disk(digest);
  if (!torrent) {
    co_return std::nullopt;
  }
  const WithPayload<Timestamp> request{entry_timestamp, torrent->bytes};
  co_return (co_await hosts_.try_call(host, save_method, request, {call_timeout, {}, TrafficClass::bulk})).has_value();
}

Task<> TorrentStore::read_file_headers() {
  const auto list_torrents = [directory = files_.get_path(directory_name)] {
    std::vector<std::pair<FilmId, std::string>> torrents;
    for (const std::string& digest : list_file_names(directory)) {
      std::ifstream file(directory / digest);
      std::string line;
      std::getline(file.ignore(file_header_size), line);
      if (const Json header = Json::parse(line, nullptr, false);
          header.contains("film") && header.at("film").is_string() && !digest.ends_with(temporary_file_extension)) {
        torrents.emplace_back(header.at("film"), digest);
      }
    }
    return torrents;
  };
  try {
    for (const auto& [film, digest] : co_await run_blocking(loop_, list_torrents)) {
      stored_torrents_[film].try_emplace(digest);
    }
  } catch (const std::system_error& error) {
    log_warning("store_operation_failed", {{"message", error.what()}});
  }
}

Etcd::KeyRange TorrentStore::get_etcd_range(const std::string& digest) {
  return Etcd::KeyRange::from_prefix(fmt::format("torrents/{}/", digest));
}

Task<> TorrentStore::write_to_cache(EncodedTorrent torrent) {
  const Subscription operation = cache_writes_.watch_operation();
  co_await write_to_disk(std::move(torrent), 0);
}

Task<std::optional<EncodedTorrent>> TorrentStore::read_from_disk(std::string digest) {
  const std::optional<Bytes> bytes = co_await reads_.run_read(
      digest, [this, digest](ReadRunner::Progress&) { return files_.read_file_or_throw(get_file_name(digest)); });
  co_return bytes ? co_await verify_digest(*bytes, digest) : std::nullopt;
}

Task<std::optional<EncodedTorrent>> TorrentStore::try_read_from_disk(std::string digest) {
  try {
    co_return co_await read_from_disk(std::move(digest));
  } catch (const std::system_error& error) {
    log_warning("store_operation_failed", {{"message", error.what()}});
  }
  co_return std::nullopt;
}

Task<std::optional<EncodedTorrent>> TorrentStore::read_from_host(HostId host, std::string digest,
                                                                 std::stop_token stop) {
  const auto reply = co_await hosts_.try_call(host, read_method, digest, {call_timeout, stop, TrafficClass::bulk});
  co_return reply ? co_await verify_digest(*reply, digest) : std::nullopt;
}

Task<std::optional<EncodedTorrent>> TorrentStore::read_from_etcd(std::string digest, std::stop_token stop) {
  std::string content;
  try {
    for (std::size_t offset = 0; offset == content.size() && !stop.stop_requested(); offset += chunk_size) {
      content += (co_await etcd_->read_key(get_chunk_key(digest, offset))).value;
    }
  } catch (const Error&) {
    co_return std::nullopt;
  }
  co_return co_await verify_digest(Bytes(std::move(content)), digest);
}

Task<std::optional<EncodedTorrent>> TorrentStore::verify_digest(Bytes bytes, std::string digest) {
  const EncodedTorrent torrent = co_await run_blocking(loop_, [&] { return EncodedTorrent(bytes); });
  co_return torrent.digest == digest ? std::optional(torrent) : std::nullopt;
}

Task<> TorrentStore::write_to_disk(EncodedTorrent torrent, Timestamp entry_timestamp) {
  const Subscription lock = co_await disk_mutex_.acquire();
  Timestamp& saved_at = stored_torrents_[torrent.get_film()][torrent.digest];
  saved_at = std::max(saved_at, entry_timestamp);
  co_await run_blocking(loop_, [&] {
    files_.create_directory(directory_name);
    restrict_permissions(files_.get_path(directory_name));
    files_.write_file(get_file_name(torrent.digest), torrent.bytes);
    restrict_permissions(files_.get_path(get_file_name(torrent.digest)));
  });
}

Task<Bytes> TorrentStore::serve_torrent(std::string digest) {
  const auto torrent = co_await try_read_from_disk(std::move(digest));
  co_return torrent ? torrent->bytes : Bytes();
}

}  // namespace playhead
