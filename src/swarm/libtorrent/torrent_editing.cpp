#include "swarm/torrent_editing.hpp"

#include <cctype>
#include <map>

#include <boost/algorithm/string/trim.hpp>
#include <libtorrent/bdecode.hpp>
#include <libtorrent/bencode.hpp>
#include <libtorrent/magnet_uri.hpp>

#include "swarm/libtorrent/metainfo.hpp"

namespace playhead {
namespace {

using Urls = std::vector<std::string>;

/// Passkeys have 20 to 40 letters and digits, and no word in an ordinary tracker's path is this long.
constexpr std::size_t minimum_passkey_size = 16;

bool is_alphanumeric(char character) { return std::isalnum(static_cast<unsigned char>(character)) != 0; }

Urls list_new_urls(const Urls& known, Urls added) {
  std::erase_if(added, [&known](const std::string& url) { return std::ranges::count(known, url) > 0; });
  return added;
}

void append_magnet_parameters(std::string& magnet, std::string_view name, const Urls& urls) {
  for (const std::string& url : urls) {
    magnet += fmt::format("&{}=", name);
    for (const char character : url) {
      magnet += is_alphanumeric(character) ? std::string{character}
                                           : fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
}

Bytes add_to_metainfo(const lt::add_torrent_params& params, const Bytes& metainfo, const Urls& trackers,
                      Urls web_seeds) {
  std::map<int, lt::entry::list_type> tiers;
  for (const std::string& url : trackers) {
    tiers[-1].emplace_back(url);
  }
  for (std::size_t index = 0; index < params.trackers.size(); ++index) {
    tiers[params.tracker_tiers.at(index)].emplace_back(params.trackers[index]);
  }
  lt::entry root(lt::bdecode(metainfo.view()));
  // The info hash covers these exact bytes, whose keys need not be sorted.
  const auto info = params.ti->info_section();
  root["info"] = lt::entry::preformatted_type(info.begin(), info.end());
  root["announce-list"] = lt::entry::list_type();
  for (const auto& [number, tier] : tiers) {
    root["announce-list"].list().emplace_back(tier);
  }
  web_seeds.insert(web_seeds.end(), params.url_seeds.begin(), params.url_seeds.end());
  root["url-list"] = lt::entry::list_type(web_seeds.begin(), web_seeds.end());
  std::string encoded;
  lt::bencode(std::back_inserter(encoded), root);
  return Bytes(std::move(encoded));
}

TorrentDescription add_urls(TorrentDescription torrent, const lt::add_torrent_params& added) {
  const lt::add_torrent_params params = parse_torrent(torrent);
  const Urls trackers = list_new_urls(params.trackers, added.trackers);
  const Urls web_seeds = list_new_urls(params.url_seeds, added.url_seeds);
  if (trackers.empty() && web_seeds.empty()) {
    return torrent;
  }
  if (torrent.metainfo.empty()) {
    boost::trim(torrent.magnet);
    append_magnet_parameters(torrent.magnet, "tr", trackers);
    append_magnet_parameters(torrent.magnet, "ws", web_seeds);
  } else {
    torrent.metainfo = add_to_metainfo(params, torrent.metainfo, trackers, web_seeds);
  }
  return torrent;
}

bool may_hold_credential(std::string_view url) {
  const std::string_view path = url.substr(std::min(url.find('/', url.find("//") + 2), url.size()));
  const auto is_word_character = [](char character, bool) { return is_alphanumeric(character); };
  return url.find_first_of("?@") != std::string_view::npos ||
         std::search_n(path.begin(), path.end(), minimum_passkey_size, true, is_word_character) != path.end();
}

}  // namespace

TorrentDescription merge_torrents(const TorrentDescription& known, const TorrentDescription& added) {
  if (known.metainfo.empty() && !added.metainfo.empty()) {
    return add_urls({added.metainfo, known.magnet, known.file_index, known.appended_file_indexes},
                    parse_torrent(known));
  }
  return add_urls(known, parse_torrent(added));
}

TorrentDescription convert_to_magnet(const TorrentDescription& torrent) {
  const lt::add_torrent_params params = parse_torrent(torrent);
  return params.ti ? add_urls({{}, lt::make_magnet_uri(*params.ti), torrent.file_index, torrent.appended_file_indexes},
                              params)
                   : torrent;
}

bool may_hold_credentials(const TorrentDescription& torrent) {
  const lt::add_torrent_params params = parse_torrent(torrent);
  const auto has_credential = [](const Urls& urls) { return std::ranges::any_of(urls, may_hold_credential); };
  return (params.ti && params.ti->priv()) || has_credential(params.trackers) || has_credential(params.url_seeds) ||
         has_credential(params.http_seeds);
}

}  // namespace playhead
