#include "edge/links/source_announcements.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<ViewerKey, NoMessage> announce_source_method{"link.announce_source"};
constexpr Duration announcement_timeout = 2s;

}  // namespace

SourceAnnouncements::SourceAnnouncements(Rpc& rpc, const LinkHomes& homes) : rpc_(rpc), homes_(homes) {
  rpc.register_method(announce_source_method, [this](const ViewerKey& link, const RpcContext&) {
    links_.insert(link, {}, 1);
    return NoMessage();
  });
}

void SourceAnnouncements::announce_link(const ViewingId& id) {
  links_.insert(id.key, {}, 1);
  for (const HostId& host : homes_.list_successors(id)) {
    if (!homes_.is_local(host)) {
      start_task(rpc_.get_loop(), rpc_.call(host, announce_source_method, id.key, {announcement_timeout}));
    }
  }
}

}  // namespace playhead
