#include "owner/source_service.hpp"

#include "core/error.hpp"

namespace playhead {
namespace {

constexpr auto read_method = "owner.read_source";
constexpr auto verify_method = "owner.verify_source";
constexpr Duration call_timeout = 5s;
/// Keeps the arithmetic on `no_deadline` from overflowing.
constexpr Duration maximum_deadline_distance = std::chrono::years(10);

}  // namespace

SourceService::SourceService(EventLoop& loop, Rpc& rpc, Swarm& swarm) : loop_(loop), rpc_(rpc), swarm_(swarm) {
  rpc.register_untyped_method(read_method, std::bind_front(&SourceService::handle_read, this));
  rpc.register_untyped_method(verify_method, std::bind_front(&SourceService::handle_verify, this));
}

Task<SourceChunk> SourceService::read_range(FilmId film, SourceRoute route, ByteRange range, bool allow_unverified,
                                            std::stop_token stop) {
  const RpcMessage reply =
      co_await call_source(read_method, film, route, {{"range", range}, {"allow_unverified", allow_unverified}}, stop);
  co_return SourceChunk{reply.payload, reply.body.at("is_verified")};
}

Task<bool> SourceService::verify_reads(FilmId film, SourceRoute route, std::vector<ReadChecksum> read_checksums,
                                       std::stop_token stop) {
  const RpcMessage reply = co_await call_source(verify_method, film, route, {{"read_checksums", read_checksums}}, stop);
  co_return reply.body.at("is_verified").get<bool>();
}

Task<RpcMessage> SourceService::call_source(std::string method, const FilmId& film, const SourceRoute& route, Json body,
                                            std::stop_token stop) {
  const TimePoint now = loop_.now();
  body["film"] = film;
  body["urgency"] = route.urgency;
  body["due_in_s"] = std::clamp(route.deadline, now - maximum_deadline_distance, now + maximum_deadline_distance) - now;
  return rpc_.call_untyped(route.host, std::move(method), {.body = std::move(body)},
                           {.timeout = call_timeout, .stop = std::move(stop), .is_bulk = true});
}

Task<RpcMessage> SourceService::handle_read(RpcMessage request, RpcContext context) {
  const auto source = get_source(request.body);
  ByteDemand demand = parse_precedence(request.body);
  request.body.at("range").get_to(demand.range);
  const SourceChunk chunk = co_await source->read(demand, request.body.at("allow_unverified"), context.stop);
  co_return RpcMessage{{{"is_verified", chunk.is_verified}}, chunk.bytes};
}

Task<RpcMessage> SourceService::handle_verify(RpcMessage request, RpcContext context) {
  const auto source = get_source(request.body);
  const ByteDemand demand = parse_precedence(request.body);
  const bool is_verified =
      co_await source->verify(request.body.at("read_checksums"), demand.urgency, demand.deadline, context.stop);
  co_return RpcMessage{.body = {{"is_verified", is_verified}}};
}

std::shared_ptr<FilmSource> SourceService::get_source(const Json& body) const {
  const auto film = body.at("film").get<FilmId>();
  auto source = swarm_.find_source(film);
  if (!source) {
    throw Error(ErrorCode::not_owner,
                fmt::format("host {} has no swarm session for film {}", rpc_.get_local_host(), film));
  }
  return source;
}

ByteDemand SourceService::parse_precedence(const Json& body) const {
  return {.urgency = body.at("urgency"), .deadline = loop_.now() + body.at("due_in_s").get<Duration>()};
}

}  // namespace playhead
