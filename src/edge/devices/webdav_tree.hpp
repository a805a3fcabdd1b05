#pragma once

#include "edge/devices/device_links.hpp"

namespace playhead {

/// The catalogue as a read-only WebDAV tree (RFC 4918) below a device's URL. Each film is a small .strm file with its
/// stable link, so a player that scans and probes the tree reads no film.
class WebDavTree {
 public:
  WebDavTree(const Catalogue& catalogue, TitleBrowser& browser) : catalogue_(catalogue), browser_(browser) {}

  static Task<HttpResponse> describe_options(const DeviceRequest& request);
  /// Answers PROPFIND with every property that the tree has, whichever the request names.
  Task<HttpResponse> list_properties(const DeviceRequest& request);
  /// A directory's content is an .m3u playlist of its entries, through which VLC browses the tree.
  Task<HttpResponse> get_content(const DeviceRequest& request);

 private:
  struct Node {
    /// Null for a directory.
    const TitleIndex::Film* film = nullptr;
    std::vector<const TitleIndex::Title*> entries;
  };

  /// Throws ErrorCode::not_found.
  Task<Node> find_node(const DeviceRequest& request, const TitleIndex& index);
  Task<HttpResponse> get_link_file(const DeviceRequest& request, const TitleIndex::Film& film);

  const Catalogue& catalogue_;
  TitleBrowser& browser_;
};

}  // namespace playhead
