#include "source/source_service.hpp"

namespace playhead {
namespace {

constexpr Duration call_timeout = 5s;
/// Keeps the arithmetic on `no_deadline` from overflowing.
constexpr Duration maximum_deadline_distance = std::chrono::years(10);

/// The members that all requests have.
struct SourceCall {
  FilmId film;
  Urgency urgency = Urgency::playback;
  Duration due_in{};
  std::optional<std::string> source_tag;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceCall, film, urgency, due_in, source_tag)

struct ReadRequest {
  SourceCall call;
  ByteRange range;
  bool allow_unverified = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadRequest, call, range, allow_unverified)

struct VerifyRequest {
  SourceCall call;
  std::vector<ReadChecksum> read_checksums;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VerifyRequest, call, read_checksums)

/// The body of each reply says whether the bytes are verified.
constexpr RpcMethod<ReadRequest, WithPayload<bool>> read_method{"owner.read_source"};
constexpr RpcMethod<VerifyRequest, bool> verify_method{"owner.verify_source"};

SourceCall make_call(FilmId film, const SourceRoute& route, TimePoint now) {
  return {std::move(film), route.urgency,
          std::clamp(route.deadline, now - maximum_deadline_distance, now + maximum_deadline_distance) - now,
          route.source_tag};
}

std::shared_ptr<FilmSource> get_source(FilmSourceManager& source_manager, const SourceCall& call) {
  const FilmId& film = call.film;
  source_manager.require_source_tag(film, call.source_tag);
  auto source = source_manager.find_source(film);
  if (!source) {
    throw Error(ErrorCode::not_owner, fmt::format("the source host has no swarm session for film {}", film));
  }
  return source;
}

Task<WithPayload<bool>> handle_read(EventLoop& loop, FilmSourceManager& source_manager, ReadRequest request,
                                    RpcContext context) {
  const auto source = get_source(source_manager, request.call);
  const ByteDemand demand{request.range, request.call.urgency, loop.now() + request.call.due_in};
  const SourceChunk chunk = co_await source->read(demand, request.allow_unverified, context.stop);
  co_return WithPayload<bool>{chunk.is_verified, chunk.bytes};
}

Task<bool> handle_verify(EventLoop& loop, FilmSourceManager& source_manager, VerifyRequest request,
                         RpcContext context) {
  const auto source = get_source(source_manager, request.call);
  co_return co_await source->verify(std::move(request.read_checksums), request.call.urgency,
                                    loop.now() + request.call.due_in, context.stop);
}

}  // namespace

SourceService::SourceService(Rpc& rpc, FilmSourceManager& source_manager) : rpc_(rpc), source_manager_(source_manager) {
  rpc.register_method(read_method, std::bind_front(handle_read, std::ref(rpc.get_loop()), std::ref(source_manager)));
  rpc.register_method(verify_method,
                      std::bind_front(handle_verify, std::ref(rpc.get_loop()), std::ref(source_manager)));
}

Task<SourceChunk> SourceService::read_range(FilmId film, SourceRoute route, ByteRange range, bool allow_unverified,
                                            std::stop_token stop) {
  if (route.host != rpc_.get_local_host()) {
    if (Bytes bytes = co_await source_manager_.read_stored(film, range, stop); !bytes.empty()) {
      source_manager_.require_source_tag(film, route.source_tag);
      co_return SourceChunk{std::move(bytes)};
    }
  }
  if (route.host.value.empty()) {
    throw Error(ErrorCode::not_found, fmt::format("the library lacks offset {} of film {}", range.begin, film));
  }
  const ReadRequest request{make_call(std::move(film), route, rpc_.get_loop().now()), range, allow_unverified};
  const auto reply =
      co_await rpc_.call(route.host, read_method, request, {call_timeout, std::move(stop), TrafficClass::bulk});
  co_return SourceChunk{reply.payload, reply.body};
}

Task<bool> SourceService::verify_reads(FilmId film, const SourceRoute& route, std::vector<ReadChecksum> read_checksums,
                                       std::stop_token stop) {
  VerifyRequest request{make_call(std::move(film), route, rpc_.get_loop().now()), std::move(read_checksums)};
  return rpc_.call(route.host, verify_method, std::move(request), {call_timeout, std::move(stop), TrafficClass::bulk});
}

}  // namespace playhead
