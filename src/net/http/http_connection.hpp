#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "net/http/connection_table.hpp"
#include "net/http/http_server.hpp"
#include "net/http/low_priority_queue.hpp"
#include "net/http/response_memory.hpp"
#include "net/http/stored_socket.hpp"

namespace playhead {

/// What the connections of one server share.
struct HttpServerState {
  EventLoop& loop;
  HttpServerOptions options;
  HttpHandlers handlers;
  ConnectionTable connections{static_cast<std::size_t>(options.max_connections)};
  std::shared_ptr<ResponseMemory> response_memory = std::make_shared<ResponseMemory>(
      loop,
      ResponseMemory::Options{options.max_unsent_response_bytes, options.max_spilled_response_bytes,
                              options.spill_directory},
      std::bind_front(&ConnectionTable::close_oldest_responses, &connections));
  std::shared_ptr<LowPriorityQueue> low_priority_queue = std::make_shared<LowPriorityQueue>(loop);
  std::atomic<bool> is_stopping = false;
  std::atomic<std::int64_t> active_request_count = 0;
  /// Requested by HttpServer::store_unresumable_responses().
  std::stop_source storing;
  std::atomic<std::int64_t> stored_byte_count = 0;
};

/// Serves requests on `socket`, on the socket's executor, until either side closes it. With `stored`, it only finishes
/// that response.
void serve_http_connection(std::shared_ptr<HttpServerState> server, boost::asio::ip::tcp::socket socket,
                           std::optional<StoredResponse> stored = {});

}  // namespace playhead
