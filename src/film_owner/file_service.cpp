#include "film_owner/file_service.hpp"

#include "coordination/file_protocol.hpp"

namespace playhead {
namespace {

Task<Bytes> handle_read(EventLoop& loop, Catalogue& catalogue, FilmSourceManager& source_manager,
                        const YieldQuery& is_yielding, OwnerRequest<FileRead> request, RpcContext context) {
  const auto& [file_index, range, requested_urgency, due_in, source_tag, may_yield] = request.body;
  std::shared_ptr<FilmSource> source = file_index ? nullptr : source_manager.find_source(request.film);
  if (!source) {
    co_await fetch_ready_film(catalogue, request.film);
    const TorrentDescription torrent = co_await catalogue.load_torrent(request.film);
    source = file_index ? source_manager.open_file(request.film, torrent, *file_index)
                        : source_manager.open_source(request.film, torrent);
  }
  catalogue.require_source_tag(request.film, source_tag);
  const Urgency urgency =
      may_yield && !file_index && is_yielding(request.film, range.begin) ? Urgency::speculative : requested_urgency;
  // The pieces of one demand all finish together, so a demand for the whole range would delay its first byte.
  const TimePoint deadline = loop.now() + due_in;
  co_await source->read({{range.begin, range.begin + 1}, urgency, deadline}, false, context.stop);
  co_return (co_await source->read({range, urgency, deadline}, false, context.stop)).bytes;
}

}  // namespace

void register_file_service(Rpc& rpc, Catalogue& catalogue, FilmSourceManager& source_manager,
                           const YieldQuery& is_yielding) {
  rpc.register_method(read_file_method, std::bind_front(handle_read, std::ref(rpc.get_loop()), std::ref(catalogue),
                                                        std::ref(source_manager), std::cref(is_yielding)));
}

}  // namespace playhead
