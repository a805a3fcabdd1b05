#pragma once

#include "core/lru_cache.hpp"
#include "edge/viewing/link_homes.hpp"

namespace playhead {

/// Tells the successors of a link's home that its player has sustained `source`. A player takes a silent host for a
/// slow connection and falls to the lowest variant, and only this shows a successor that the connection carries more.
class SourceAnnouncements {
 public:
  SourceAnnouncements(Rpc& rpc, const LinkHomes& homes);

  /// Also applies to this host. Nobody waits for the successors.
  void announce_link(const ViewingId& id);
  bool is_announced(const ViewerKey& link) { return links_.find(link).has_value(); }

 private:
  Rpc& rpc_;
  const LinkHomes& homes_;
  LruCache<ViewerKey, NoMessage> links_{20'000};
};

}  // namespace playhead
