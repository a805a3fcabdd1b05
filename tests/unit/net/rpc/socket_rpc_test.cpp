#include "net/rpc/socket_rpc.hpp"

#include <thread>

#include <linux/filter.h>
#include <sys/socket.h>

#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "net/http/http_server.hpp"
#include "net/rpc/rpc_channel.hpp"
#include "support/error_matchers.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

class SocketRpcTest : public testing::Test {
 protected:
  SocketRpcTest() {
    server.start({.handle_request = std::bind_front(&SocketRpcTest::handle_request, this),
                  .accept_upgrade = [this](const HttpRequest& request, FileDescriptor socket) {
                    accepted_descriptors.push_back(socket.get());
                    callee.accept_upgrade(request, std::move(socket));
                  }});
    callee.register_untyped_method("test.echo", &echo_payload);
    callee.register_untyped_method("test.hold", std::bind_front(&SocketRpcTest::hold_call, this));
  }

  ~SocketRpcTest() override {
    server.stop();
    loop.shut_down();
  }

  Task<HttpResponse> handle_request(HttpRequest request, std::stop_token /*disconnected*/) {
    co_return callee.refuse_plain_request(request);
  }

  static Task<RpcMessage> echo_payload(RpcMessage request, RpcContext context) {
    co_return RpcMessage{context.caller, request.payload};
  }

  Task<RpcMessage> hold_call(RpcMessage request, RpcContext context) {
    const ScopeExit on_exit([this] { hold_ended.set_value(); });
    caller_stop.request_stop();
    co_await loop.sleep_for(1h, context.stop);
    co_return request;
  }

  RpcMessage call(const std::string& method, const Bytes& payload = {}) {
    return run_until_complete(loop, caller.call_untyped(callee.get_local_host(), method, {nullptr, payload},
                                                        {.timeout = 1min, .stop = caller_stop.get_token()}));
  }

  void expect_timeout(const std::string& method) {
    EXPECT_THAT([&] { run_until_complete(loop, caller.call_untyped(callee.get_local_host(), method, {}, {1100ms})); },
                throws_error(ErrorCode::timeout));
  }

  void drop_packets_to_callee() {
    sock_filter drop_packet{.code = BPF_RET | BPF_K, .k = 0};
    const sock_fprog filter{.len = 1, .filter = &drop_packet};
    ASSERT_EQ(::setsockopt(accepted_descriptors.at(0), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  }

  Future<RpcMessage> start_call(const std::string& method, RpcCallOptions options) {
    return start_task(loop, caller.call_untyped(callee.get_local_host(), method, {}, std::move(options)));
  }

  /// `on_call` is called before each reply.
  void register_read_method(std::size_t payload_size, const std::function<void()>& on_call = [] {}) {
    callee.register_untyped_method("test.read", [payload = Bytes(std::string(payload_size, 'x')), on_call](
                                                    const RpcMessage&, const RpcContext& context) {
      on_call();
      return echo_payload({.payload = payload}, context);
    });
  }

  std::vector<int> accepted_descriptors;
  EventLoop loop;
  Secrets caller_secrets{{"old"}};
  Secrets callee_secrets{{"old"}};
  HttpServer server{loop, {"127.0.0.1", 0}, {}};
  /// The site of every host but the caller.
  std::string remote_site = "east";
  SocketRpc caller{loop, HostId("caller:1"), caller_secrets, [this](const HostId&) { return remote_site; }};
  SocketRpc callee{loop, HostId(server.get_address().to_string()), callee_secrets};
  std::stop_source caller_stop;
  Future<> hold_ended{loop};
};

TEST_F(SocketRpcTest, CarriesBodyAndPayload) {
  const Bytes payload(generate_random_bytes(5'000'000));
  const RpcMessage reply = call("test.echo", payload);
  EXPECT_EQ(reply.body, "caller:1");
  EXPECT_TRUE(reply.payload == payload);
}

TEST_F(SocketRpcTest, ReplyOvertakesTheRepliesToEarlierBackgroundCalls) {
  const Bytes payload(generate_random_bytes(4'000'000));
  const Future<> released(loop);
  callee.register_untyped_method("test.read", [&](const RpcMessage& request, const RpcContext&) {
    if (request.body == "last") {
      released.set_value();
    }
    return [](Future<> gate, Bytes bytes) -> Task<RpcMessage> {
      co_await gate.get();
      co_return RpcMessage{.payload = bytes};
    }(released, payload);
  });
  const auto start_read = [&](const char* name, bool is_background) {
    return start_task(loop,
                      caller.call_untyped(
                          callee.get_local_host(), "test.read", {name},
                          {.timeout = 1min, .traffic = is_background ? TrafficClass::background : TrafficClass::bulk}));
  };
  std::vector<Future<RpcMessage>> background;
  std::generate_n(std::back_inserter(background), 10, [&] { return start_read("earlier", true); });
  const Future<RpcMessage> urgent = start_read("last", false);
  run_until_complete(loop, urgent.get());
  EXPECT_FALSE(background.back().is_ready());
  for (const Future<RpcMessage>& reply : background) {
    EXPECT_TRUE(run_until_complete(loop, reply.get()).payload == payload);
  }
}

TEST_F(SocketRpcTest, BackgroundPayloadsKeepToTheirRateInBothDirections) {
  const auto measure_echo = [this] {
    const TimePoint start_time = loop.now();
    run_until_complete(
        loop, caller.call_untyped(callee.get_local_host(), "test.echo", {.payload = Bytes(std::string(4'000'000, 'x'))},
                                  {.timeout = 1min, .traffic = TrafficClass::background}));
    return loop.now() - start_time;
  };
  measure_echo();
  for (SocketRpc* sender : {&caller, &callee}) {
    sender->limit_background_rate([] { return 8'000'000; });
    EXPECT_GT(measure_echo(), 300ms);
    sender->limit_background_rate([] { return std::nullopt; });
  }
}

TEST_F(SocketRpcTest, QueuedCallsDoNotEachWaitForTheOtherWorkOfABusyLoop) {
  call("test.echo");
  std::vector<Future<RpcMessage>> replies;
  std::generate_n(std::back_inserter(replies), 300, [&] {
    return start_task(loop, caller.call_untyped(callee.get_local_host(), "test.echo", {}, {.timeout = 1min}));
  });
  const auto count_yields = [](EventLoop& busy_loop, Future<RpcMessage> reply) -> Task<int> {
    int count = 0;
    for (; !reply.is_ready(); ++count) {
      co_await busy_loop.sleep_for({});
      // Otherwise the count would depend on how soon the kernel delivers the bytes.
      std::this_thread::sleep_for(2ms);
    }
    co_return count;
  };
  EXPECT_LT(run_until_complete(loop, count_yields(loop, replies.back())), 200);
}

/// A host in the callee's site. It completes no handshake with "caller:1" until accept_caller() is called.
struct DistantHost {
  DistantHost(EventLoop& loop, const Secrets& secrets)
      : server(loop, {"127.0.0.1", 0}, {}), rpc(loop, HostId(server.get_address().to_string()), secrets) {
    server.start({.accept_upgrade = [this](const HttpRequest& request, FileDescriptor socket) {
      if (RpcHandshake::get_caller(request.headers) == HostId("caller:1")) {
        held_upgrade.emplace(request, std::move(socket));
        upgrade_held.set_value();
      } else {
        rpc.accept_upgrade(request, std::move(socket));
      }
    }});
    rpc.register_untyped_method("test.count", [this](const RpcMessage& request, const RpcContext& context) {
      return [](RpcMessage reply) -> Task<RpcMessage> {
        co_return reply;
      }({{context.caller, ++call_count}, request.payload});
    });
  }

  void accept_caller() {
    run_until_complete(rpc.get_loop(), upgrade_held.get());
    rpc.accept_upgrade(held_upgrade->first, std::move(held_upgrade->second));
  }

  HttpServer server;
  SocketRpc rpc;
  Future<> upgrade_held{rpc.get_loop()};
  std::optional<std::pair<HttpRequest, FileDescriptor>> held_upgrade;
  int call_count = 0;
};

class ForwardedCallTest : public SocketRpcTest {
 protected:
  ForwardedCallTest() { call("test.echo"); }
  ~ForwardedCallTest() override {
    distant.server.stop();
    server.stop();
    loop.shut_down();
  }

  Future<RpcMessage> start_call(RpcCallOptions options = {.timeout = 1min}) {
    options.forwarding = Forwarding::allowed;
    return start_task(loop, caller.call_untyped(distant.rpc.get_local_host(), "test.count", {nullptr, Bytes("payload")},
                                                std::move(options)));
  }

  DistantHost distant{loop, callee_secrets};
};

TEST_F(ForwardedCallTest, CallDoesNotWaitForTheHandshakeAndIsNotRepeatedAfterIt) {
  const RpcMessage reply = run_until_complete(loop, start_call().get());
  EXPECT_EQ(reply.body, Json({"caller:1", 1}));
  EXPECT_EQ(reply.payload.view(), "payload");

  callee_secrets = {{"new"}};
  callee.on_secrets_changed();
  callee_secrets = caller_secrets;
  distant.accept_caller();
  EXPECT_EQ(run_until_complete(loop, start_call().get()).body, Json({"caller:1", 2}));
}

TEST_F(ForwardedCallTest, FailureOfTheForwardingHostDoesNotFailTheCall) {
  const Future<> failed(loop);
  callee.register_untyped_method("rpc.forward_call", [&](const RpcMessage&, const RpcContext&) -> Task<RpcMessage> {
    failed.set_value();
    throw Error(ErrorCode::host_unreachable, "the callee is unreachable");
  });
  const Future<RpcMessage> reply = start_call();
  run_until_complete(loop, failed.get());
  call("test.echo");
  EXPECT_FALSE(reply.is_ready());
  distant.accept_caller();
  EXPECT_EQ(run_until_complete(loop, reply.get()).body, Json({"caller:1", 1}));
}

TEST_F(ForwardedCallTest, CallIsNotForwardedByDefault) {
  distant.rpc.register_untyped_method("test.echo", &echo_payload);
  EXPECT_THAT(
      [&] { run_until_complete(loop, caller.call_untyped(distant.rpc.get_local_host(), "test.echo", {}, {300ms})); },
      throws_error(ErrorCode::timeout));
}

TEST_F(ForwardedCallTest, MethodDecidesWhetherItsCallsAreForwarded) {
  const auto call_method = [&](Forwarding forwarding, Duration timeout) {
    const RpcMethod<NoMessage, Bytes> method{"test.count", forwarding};
    run_until_complete(loop, caller.call(distant.rpc.get_local_host(), method, {}, {timeout}));
  };
  EXPECT_THAT([&] { call_method(Forwarding::never, 300ms); }, throws_error(ErrorCode::timeout));
  call_method(Forwarding::allowed, 1min);
  EXPECT_EQ(distant.call_count, 1);
}

TEST_F(ForwardedCallTest, CallWithinTheSiteIsNotForwarded) {
  remote_site.clear();
  EXPECT_THAT([&] { run_until_complete(loop, start_call({.timeout = 300ms}).get()); },
              throws_error(ErrorCode::timeout));
  EXPECT_EQ(distant.call_count, 0);
}

TEST_F(SocketRpcTest, RethrowsTheRemoteError) {
  EXPECT_THAT([&] { call("test.unknown"); }, throws_error(ErrorCode::protocol_mismatch));
}

TEST_F(SocketRpcTest, CancellationReachesTheHandler) {
  EXPECT_THAT([&] { call("test.hold"); }, throws_error(ErrorCode::cancelled));
  EXPECT_NO_THROW(run_until_complete(loop, hold_ended.get(loop.now() + 1min)));
}

TEST_F(SocketRpcTest, TimeoutOfASlowCalleeOpensNoConnection) {
  call("test.echo");
  expect_timeout("test.hold");
  caller_stop = {};
  call("test.echo");
  EXPECT_EQ(accepted_descriptors.size(), 1);
}

TEST_F(SocketRpcTest, ConnectionThatLosesAllPacketsIsReplacedAfterATimeout) {
  call("test.echo");
  drop_packets_to_callee();
  expect_timeout("test.echo");
  call("test.echo");
  EXPECT_EQ(accepted_descriptors.size(), 2);
}

TEST_F(SocketRpcTest, ConnectionThatLosesAllPacketsIsReplacedAfterACancellation) {
  call("test.echo");
  drop_packets_to_callee();
  const std::stop_source stop;
  start_call("test.echo", {1min, stop.get_token()});
  run_until_complete(loop, loop.sleep_for(50ms));
  stop.request_stop();
  const auto is_backing_off = [this] {
    const std::stop_source probe_stop;
    const Future<RpcMessage> reply = start_call("test.echo", {1min, probe_stop.get_token()});
    run_until_complete(loop, loop.sleep_for(500ms));
    probe_stop.request_stop();
    return accepted_descriptors.size() == 1;
  };
  for (const TimePoint deadline = loop.now() + 20s; is_backing_off();) {
    ASSERT_LT(loop.now(), deadline);
  }
  call("test.echo");
}

TEST_F(SocketRpcTest, RequestThatArrivesWithItsCancellationIsNotDispatched) {
  int call_count = 0;
  register_read_method(1, [&] { ++call_count; });
  const std::stop_source stop;
  stop.request_stop();
  EXPECT_THAT(
      [&] { run_until_complete(loop, callee.dispatch("test.read", {}, {HostId("caller:1"), stop.get_token()})); },
      throws_error(ErrorCode::cancelled));
  EXPECT_EQ(call_count, 0);
}

TEST_F(SocketRpcTest, CancellationWithdrawsAQueuedReply) {
  constexpr std::size_t payload_size = 10'000'000;
  constexpr int cancelled_count = 5;
  const std::stop_source stop;
  int call_count = 0;
  register_read_method(payload_size, [&] {
    if (++call_count == 1 + cancelled_count) {
      loop.post([stop] { stop.request_stop(); });
    }
  });
  call("test.echo");
  const auto& byte_counter = get_counter("playhead_rpc_sent_bytes_total", "Bytes sent to other hosts.");
  const double initial_size = byte_counter.Value();
  const Future<RpcMessage> first = start_call("test.read", {1min});
  for (int index = 0; index < cancelled_count; ++index) {
    start_call("test.read", {1min, stop.get_token()});
  }
  EXPECT_EQ(run_until_complete(loop, first.get()).payload.size(), payload_size);
  call("test.echo");
  EXPECT_LT(byte_counter.Value() - initial_size, 2.5 * payload_size);
}

TEST_F(SocketRpcTest, ReplyThatKeepsArrivingOutlastsTheTimeoutOfItsCall) {
  register_read_method(4'000'000);
  callee.limit_background_rate([] { return 8'000'000; });
  run_until_complete(loop, start_call("test.echo", {.timeout = 1min, .traffic = TrafficClass::background}).get());
  const RpcCallOptions options{.timeout = 100ms, .traffic = TrafficClass::background, .transfer_timeout = 1h};
  EXPECT_EQ(run_until_complete(loop, start_call("test.read", options).get()).payload.size(), 4'000'000);
  EXPECT_THAT([&] { run_until_complete(loop, start_call("test.hold", options).get()); },
              throws_error(ErrorCode::timeout));
}

TEST_F(SocketRpcTest, CallerLosesAccessWhenItsSecretIsRemoved) {
  call("test.echo");
  callee_secrets.values = {"new"};
  callee.on_secrets_changed();
  EXPECT_THAT([&] { call("test.echo"); }, throws_error(ErrorCode::host_unreachable));
  EXPECT_THAT([&] { call("test.echo"); }, testing::ThrowsMessage<Error>(testing::HasSubstr("cluster secret")));
  caller_secrets.values = {"new"};
  EXPECT_EQ(call("test.echo").body, "caller:1");
}

TEST_F(SocketRpcTest, CallerNeedsOnlyOneOfTheSecretsOfTheCallee) {
  callee_secrets.values = {"new", "old"};
  EXPECT_EQ(call("test.echo").body, "caller:1");
}

/// Its host accepts every upgrade as `acceptance` says, whatever the request proves.
class ImpostorTest : public SocketRpcTest {
 protected:
  ImpostorTest() {
    impostor.start({.accept_upgrade = [this](const HttpRequest& request, FileDescriptor socket) {
      if (acceptance.tls_key.empty() && !request.headers.contains("playhead-challenge")) {
        throw Error(ErrorCode::unauthorized, "the host token is missing", {{"challenge", "1"}});
      }
      channel.emplace(loop, std::move(socket), request, acceptance,
                      RpcChannel::Callbacks{[this](const RpcFrame& frame) {
                                              ++frame_count;
                                              channel->send({RpcFrame::Type::reply, frame.call_id});
                                            },
                                            [](const Error&) {}});
    }});
  }

  ~ImpostorTest() override { impostor.stop(); }

  void call_impostor() { run_until_complete(loop, caller.call_untyped(impostor_id, "test.echo", {}, {1min})); }

  HttpServer impostor{loop, {"127.0.0.1", 0}, {}};
  HostId impostor_id{impostor.get_address().to_string()};
  RpcHandshake::Acceptance acceptance{{{"playhead-host", impostor_id.value}}};
  std::optional<RpcChannel> channel;
  int frame_count = 0;
};

TEST_F(ImpostorTest, CallerSendsNothingToACalleeWithAnotherTlsKey) {
  const Secrets unknown_secrets{{"unknown"}};
  acceptance.tls_key = RpcHandshake(loop, caller.get_local_host(), unknown_secrets).derive_tls_key(impostor_id);
  EXPECT_THAT([&] { call_impostor(); }, throws_error(ErrorCode::host_unreachable));
  EXPECT_EQ(frame_count, 0);
  acceptance.tls_key = RpcHandshake(loop, caller.get_local_host(), caller_secrets).derive_tls_key(impostor_id);
  call_impostor();
  EXPECT_EQ(frame_count, 1);
}

TEST_F(ImpostorTest, CallerSendsNothingInPlaintextToACalleeThatDoesNotSignItsReply) {
  caller.allow_plaintext([](const HostId&) { return true; });
  EXPECT_THAT([&] { call_impostor(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("reply is not signed")));
  EXPECT_EQ(frame_count, 0);
}

TEST_F(ImpostorTest, CallerAnswersNoChallengeOfAHostThatShouldHaveTls) {
  EXPECT_THAT([&] { call_impostor(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("uses no TLS")));
  EXPECT_FALSE(channel.has_value());
}

TEST_F(SocketRpcTest, HostDoesNotAnswerForAnotherAddressThatReachesIt) {
  constexpr RpcMethod<NoMessage, NoMessage> method{"test.answer"};
  callee.register_method(method, [](NoMessage, const RpcContext&) { return NoMessage(); });
  const HostId alias(fmt::format("localhost:{}", server.get_address().port));
  EXPECT_THAT([&] { run_until_complete(loop, caller.call(alias, method, {}, {30s})); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("answers at the address of host localhost")));
}

class RpcHandshakeTest : public testing::Test {
 protected:
  HttpHeaders make_signed_request(bool has_offered_tls = false) const {
    try {
      return handshake.accept_request({}).reply_headers;
    } catch (const Error& error) {
      return handshake.answer_challenge(error.get_details().at("challenge"), has_offered_tls);
    }
  }

  VirtualTime time;
  Secrets secrets{{"secret"}};
  RpcHandshake handshake{time.add_loop(), HostId("host:1"), secrets};
};

TEST_F(RpcHandshakeTest, AcceptsPlaintextOnlyFromAHostThatLacksTls) {
  const HttpHeaders request = make_signed_request();
  EXPECT_THAT([&] { handshake.accept_request(request); }, throws_error(ErrorCode::unauthorized));
  handshake.allow_plaintext([](const HostId& host) { return host.value == "host:1"; });
  EXPECT_NO_THROW(handshake.accept_request(request));
}

TEST_F(RpcHandshakeTest, TokenExpires) {
  handshake.allow_plaintext([](const HostId&) { return true; });
  const HttpHeaders request = make_signed_request();
  time.advance(5s);
  EXPECT_NO_THROW(handshake.accept_request(request));
  time.advance(5s);
  EXPECT_THAT([&] { handshake.accept_request(request); }, throws_error(ErrorCode::unauthorized));
}

TEST_F(RpcHandshakeTest, RefusesPlaintextFromACallerThatHasOfferedTls) {
  handshake.allow_plaintext([](const HostId&) { return true; });
  HttpHeaders request = make_signed_request(true);
  EXPECT_THAT([&] { handshake.accept_request(request); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("offer of TLS was removed")));
  request["playhead-nonce"].erase(0, 4);
  EXPECT_THAT([&] { handshake.accept_request(request); }, throws_error(ErrorCode::unauthorized));
}

TEST_F(RpcHandshakeTest, TlsKeyIsBoundToBothNames) {
  const RpcHandshake caller(time.add_loop(), HostId("host:2"), secrets);
  const RpcHandshake other_caller(time.add_loop(), HostId("host:3"), secrets);
  HttpHeaders offer = caller.make_tls_offer();
  const std::string key = handshake.accept_request(offer).tls_key;
  EXPECT_EQ(key, caller.derive_tls_key(HostId("host:1")));
  EXPECT_NE(key, caller.derive_tls_key(HostId("host:3")));
  EXPECT_NE(key, other_caller.derive_tls_key(HostId("host:1")));
  offer["playhead-host"] = "host:3";
  EXPECT_THAT([&] { handshake.accept_request(offer); }, throws_error(ErrorCode::unauthorized));
}

TEST_F(RpcHandshakeTest, NamesAProtocolMismatch) {
  HttpHeaders request = make_signed_request();
  request["playhead-protocol"] = "99";
  EXPECT_THAT([&] { handshake.accept_request(request); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("version 4, but the caller speaks version 99")));
}

}  // namespace
}  // namespace playhead
