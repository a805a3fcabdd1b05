#include "cluster/catalogue/torrent_store.hpp"

#include "cluster/hedged_search.hpp"
#include "core/hash.hpp"
#include "store/file_names.hpp"

namespace playhead {
namespace {

/// From a digest to the encoded torrent, which is empty if the callee lacks it.
constexpr RpcMethod<std::string, Bytes> read_method{"catalogue.read_torrent"};
constexpr std::size_t likely_owner_count = 3;
constexpr Duration hedge_delay = 50ms;
constexpr Duration read_timeout = 5s;
/// Well below the 1.5 MiB that etcd accepts in one request by default.
constexpr std::size_t chunk_size = 512 * 1024;

std::string get_file_name(const std::string& digest) { return "torrents/" + check_file_name(digest); }

std::string get_chunk_key(const std::string& digest, std::size_t offset) {
  return TorrentStore::get_etcd_range(digest).begin + std::to_string(offset);
}

Bytes encode_torrent(const FilmId& film, const TorrentDescription& torrent) {
  const Json header = {{"film", film}, {"magnet", torrent.magnet}, {"file_index", torrent.file_index}};
  return Bytes(fmt::format("{}\n{}", dump_json(header), torrent.metainfo.view()));
}

}  // namespace

EncodedTorrent::EncodedTorrent(const FilmId& film, const TorrentDescription& torrent)
    : EncodedTorrent(encode_torrent(film, torrent)) {}

EncodedTorrent::EncodedTorrent(Bytes content)
    : bytes(std::move(content)), digest(encode_hex(compute_sha256(bytes.view()).substr(0, 16))) {}

TorrentDescription EncodedTorrent::decode() const {
  const std::size_t header_size = bytes.view().find('\n');
  const Json header = Json::parse(bytes.view().substr(0, header_size));
  return {bytes.slice(header_size + 1), header.at("magnet"), header.at("file_index").get<std::optional<int>>()};
}

TorrentStore::TorrentStore(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Etcd* etcd, StateFiles files)
    : loop_(loop), hosts_(hosts), etcd_(etcd), files_(std::move(files)), disk_mutex_(loop, 1) {
  rpc.register_method(read_method,
                      [this](std::string digest, const RpcContext&) { return serve_torrent(std::move(digest)); });
}

Task<> TorrentStore::save_torrent(EncodedTorrent torrent) {
  if (!etcd_) {
    co_return co_await write_to_disk(std::move(torrent));
  }
  for (std::size_t offset = 0; offset < torrent.bytes.size(); offset += chunk_size) {
    co_await etcd_->write_key(
        {get_chunk_key(torrent.digest, offset), std::string(torrent.bytes.view().substr(offset, chunk_size))});
  }
}

Task<EncodedTorrent> TorrentStore::load_torrent(FilmId film, std::string digest) {
  if (auto torrent = co_await read_from_disk(digest)) {
    co_return *torrent;
  }
  std::vector<SearchAttempt<EncodedTorrent>> attempts;
  for (const HostId& host : rank_likely_owners(film)) {
    if (!hosts_.is_local(host)) {
      attempts.emplace_back(std::bind_front(&TorrentStore::read_from_host, this, host, digest));
    }
  }
  if (etcd_) {
    attempts.emplace_back(std::bind_front(&TorrentStore::read_from_etcd, this, digest));
  }
  const auto torrent = co_await search_with_hedging(loop_, std::move(attempts), hedge_delay);
  if (!torrent) {
    throw Error(ErrorCode::catalogue_unavailable,
                fmt::format("no intact copy of the torrent of film {} is reachable; add the torrent again", film));
  }
  try {
    co_await write_to_disk(*torrent);
  } catch (const std::exception& exception) {
    log_warning("torrent_not_cached", {{"film", film}, {"reason", exception.what()}});
  }
  co_return *torrent;
}

Task<> TorrentStore::remove_file(std::string digest) {
  const Subscription lock = co_await disk_mutex_.acquire();
  co_await run_blocking(loop_, [&] { files_.remove_file(get_file_name(digest)); });
}

bool TorrentStore::is_likely_owner(const FilmId& film) const {
  return std::ranges::count(rank_likely_owners(film), hosts_.get_local_host().id) > 0;
}

Etcd::KeyRange TorrentStore::get_etcd_range(const std::string& digest) {
  return Etcd::KeyRange::from_prefix(fmt::format("torrents/{}/", digest));
}

std::vector<HostId> TorrentStore::rank_likely_owners(const FilmId& film) const {
  return hosts_.rank_storage_hosts(film.value, likely_owner_count);
}

Task<std::optional<EncodedTorrent>> TorrentStore::read_from_disk(std::string digest) {
  const auto bytes = co_await run_blocking(loop_, [&] { return files_.read_file(get_file_name(digest)); });
  co_return bytes ? co_await verify_digest(*bytes, digest) : std::nullopt;
}

Task<std::optional<EncodedTorrent>> TorrentStore::read_from_host(HostId host, std::string digest,
                                                                 std::stop_token stop) {
  const auto reply = co_await hosts_.try_call(host, read_method, digest, {read_timeout, stop, true});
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

Task<> TorrentStore::write_to_disk(EncodedTorrent torrent) {
  const Subscription lock = co_await disk_mutex_.acquire();
  co_await run_blocking(loop_, [&] { files_.write_file(get_file_name(torrent.digest), torrent.bytes); });
}

Task<Bytes> TorrentStore::serve_torrent(std::string digest) {
  const auto torrent = co_await read_from_disk(std::move(digest));
  co_return torrent ? torrent->bytes : Bytes();
}

}  // namespace playhead
