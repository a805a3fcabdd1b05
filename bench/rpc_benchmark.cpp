// Prints the CPU time that both ends of a host-to-host connection spend on a connection, a small call and a segment.

#include "core/cpu_time.hpp"
#include "core/future.hpp"
#include "core/hash.hpp"
#include "net/http/http_server.hpp"
#include "net/rpc/socket_rpc.hpp"

namespace playhead {
namespace {

constexpr std::size_t segment_size = 1'000'000;

Task<HttpResponse> refuse_request(const SocketRpc& rpc, HttpRequest request, std::stop_token /*disconnected*/) {
  co_return rpc.refuse_plain_request(request);
}

Task<RpcMessage> return_prefix(Bytes payload, RpcMessage request, RpcContext /*context*/) {
  co_return RpcMessage{.payload = payload.slice(0, request.body.get<std::size_t>())};
}

Task<> measure_calls(SocketRpc& caller, HostId callee) {
  for (const auto& [name, count, size, reconnects] : {std::tuple("connection", 300, 0UL, true),
                                                      {"small call", 20'000, 100UL, false},
                                                      {"1 MB reply", 2'000, segment_size, false}}) {
    const Duration initial_cpu_time = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    for (int index = 0; index < count; ++index) {
      if (reconnects) {
        caller.on_secrets_changed();
      }
      co_await caller.call_untyped(callee, "bench.read", {size}, {.timeout = 10s});
    }
    fmt::print("{}: {:.1f} us of CPU time (mean of {})\n", name,
               to_seconds(get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time) * 1e6 / count, count);
  }
}

void run_benchmark() {
  EventLoop loop;
  const Secrets secrets{{"secret"}};
  HttpServer server(loop, {"127.0.0.1", 0}, {});
  SocketRpc caller(loop, HostId("caller:1"), secrets);
  SocketRpc callee(loop, HostId(server.get_address().to_string()), secrets);
  server.start({.handle_request = std::bind_front(&refuse_request, std::cref(callee)),
                .accept_upgrade = std::bind_front(&SocketRpc::accept_upgrade, &callee)});
  callee.register_untyped_method("bench.read",
                                 std::bind_front(&return_prefix, Bytes(generate_random_bytes(segment_size))));
  run_until_complete(loop, measure_calls(caller, callee.get_local_host()));
  server.stop();
  loop.shut_down();
}

}  // namespace
}  // namespace playhead

int main() { playhead::run_benchmark(); }
