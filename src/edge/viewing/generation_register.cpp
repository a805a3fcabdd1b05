#include "edge/viewing/generation_register.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"
#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "edge/viewing/serving_hosts.hpp"
#include "media/link_variants.hpp"

namespace playhead {
namespace {

struct ExchangeRequest {
  /// ViewingId::text.
  std::string id;
  RegisterValue value;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExchangeRequest, id, value)

constexpr RpcMethod<ExchangeRequest, RegisterValue> exchange_method{"edge.exchange_statement", Forwarding::allowed};

/// Returns when the viewing's generation is no longer the given one, or after `watch_duration`.
constexpr RpcMethod<std::pair<ViewerKey, Generation>, NoMessage> watch_method{"edge.wait_for_generation_end"};
constexpr Duration watch_duration = 1s;

/// How long a read that no viewer waits for gives one peer, before it asks all.
constexpr Duration confirmation_timeout = 100ms;

/// Longer than the interval of a player's heartbeats.
constexpr Duration silence_threshold = 11s;
constexpr Duration silence_check_interval = 3s;
/// The default time after which a viewing expires anyway.
constexpr Duration close_repetition_time = 60s;

bool is_vote(const RegisterValue& reply) { return reply.restate_token.empty(); }

/// Without these tokens, a restarted host that always replies last would never get its replica back.
std::string join_late_tokens(const ParallelCalls<RegisterValue>& previous,
                             const ParallelCalls<RegisterValue>& current) {
  std::string tokens;
  for (const auto& [host, reply] : previous.get_replies()) {
    tokens += current.get_replies().contains(host) ? "" : reply.restate_token;
  }
  return tokens;
}

Error make_quorum_error(const ParallelCalls<RegisterValue>& calls, const std::vector<HostId>& peers) {
  const auto has_replied = [&](const HostId& host) { return calls.get_replies().contains(host); };
  const Error cause = calls.get_failure(*std::ranges::find_if_not(peers, has_replied));
  return cause.get_code() == ErrorCode::limit_exceeded
             ? cause
             : Error(ErrorCode::no_quorum,
                     fmt::format("a majority of the viewing's hosts is unavailable: {}", cause.what()));
}

}  // namespace

GenerationRegister::GenerationRegister(Rpc& rpc, Membership& membership, ViewingTable& viewings)
    : loop_(rpc.get_loop()), rpc_(rpc), membership_(membership), viewings_(viewings) {
  rpc.register_method(exchange_method, [this](const ExchangeRequest& request, const RpcContext& /*call*/) {
    const auto viewing = viewings_.find_viewing(compute_viewer_key(request.id));
    return viewing ? answer_exchange(viewing->id, request.value)
                   : answer_exchange(decode_viewing_id(request.id), request.value);
  });
  rpc.register_method(confirm_method, [this](const Version& version, const RpcContext& /*call*/) {
    return find_version(std::get<ViewerKey>(version)) == version;
  });
  rpc.register_method(watch_method, std::bind_front(&GenerationRegister::wait_for_generation_end, this));
  loop_.supervise("edge.refresh_silent_viewings", [this] { return refresh_silent_viewings(); });
}

Task<> GenerationRegister::open(ViewingId id, Statement statement, std::string restate_token, bool was_established) {
  try {
    co_await exchange_values(id,
                             {.statement = std::move(statement),
                              .restate_token = std::move(restate_token),
                              .attached_host = id.claims.hosts.front(),
                              .was_established = was_established,
                              .date = {0, was_established}},
                             true);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::limit_exceeded) {
      loop_.spawn(repeat_close(id));
    }
    throw;
  }
}

Task<std::string> GenerationRegister::write(ViewingId id, Statement statement, Timestamp received_at,
                                            std::string restate_token) {
  const RegisterValue local = get_local_value(id);
  const PositionDate date = local.date.make_successor(local.statement.value_or(Statement()), statement, received_at);
  std::string next_token = co_await exchange_values(id, {.statement = std::move(statement),
                                                         .is_closed = viewings_.is_closed(id.key),
                                                         .restate_token = std::move(restate_token),
                                                         .attached_host = select_attached_host(id),
                                                         .date = date});
  viewings_.require_open(id.key);
  co_return next_token;
}

Task<std::shared_ptr<Viewing>> GenerationRegister::read(ViewingId id) {
  const auto viewing = viewings_.find_viewing(id.key);
  if (id.claims.is_link()) {
    viewings_.require_open(id.key);
    if (!viewing) {
      throw Error(ErrorCode::restate_required, "the link is not in use");
    }
    co_return viewing;
  }
  const bool is_buffering =
      viewing && viewing->playhead.statement.state == PlaybackState::playing && !viewing->unserved_since;
  // Asking all peers gives the quickest majority. Asking one halves the messages, of which most are these reads.
  if (!is_buffering || !co_await confirm_version(id)) {
    co_await exchange_values(id, get_local_value(id));
  }
  viewings_.require_open(id.key);
  co_return viewings_.find_viewing(id.key);
}

Subscription GenerationRegister::watch_generation(const std::shared_ptr<Viewing>& viewing) {
  if (viewing->id.claims.is_link() || is_member(viewing->id)) {
    return {};
  }
  const std::stop_source released;
  loop_.spawn(read_when_generation_ends(viewing, released.get_token()));
  return Subscription([released] { released.request_stop(); });
}

Task<> GenerationRegister::read_when_generation_ends(std::shared_ptr<Viewing> viewing, std::stop_token stop) {
  const std::pair known(viewing->id.key, viewing->playhead.statement.generation);
  for (ExponentialBackoff backoff(50ms, 400ms); !stop.stop_requested(); co_await backoff.wait(loop_)) {
    try {
      co_await rpc_.call(select_attached_host(viewing->id), watch_method, known,
                         {watch_duration + parallel_call_timeout, stop});
      backoff.reset();
    } catch (const Error& error) {
      log_debug("generation_not_watched", {{"viewer", known.first}, {"cause", error.to_json()}});
    }
    if (!stop.stop_requested()) {
      co_await refresh_viewing(viewing);
    }
  }
}

Task<NoMessage> GenerationRegister::wait_for_generation_end(std::pair<ViewerKey, Generation> known,
                                                            RpcContext call) const {
  const auto viewing = viewings_.find_viewing(known.first);
  if (viewing && !viewing->is_closed && viewing->playhead.statement.generation <= known.second) {
    const LinkedStopSource stop(call.stop, viewing->generation_ended.get_token());
    try {
      co_await loop_.sleep_for(watch_duration, stop.get_token());
    } catch (const Error&) {
      co_return NoMessage();
    }
  }
  co_return NoMessage();
}

bool GenerationRegister::is_member(const ViewingId& id) const {
  return std::ranges::count(id.claims.hosts, rpc_.get_local_host()) > 0;
}

HostId GenerationRegister::select_attached_host(const ViewingId& id) const {
  return std::ranges::min(id.claims.hosts, {}, [this](const HostId& host) {
    return std::tuple(!membership_.is_reachable(host), !is_serving_viewers(membership_, host),
                      host != rpc_.get_local_host());
  });
}

Task<> GenerationRegister::close(ViewingId id) {
  if (id.claims.is_link()) {
    // The link's revocation closes it on the other hosts.
    viewings_.close_viewing(id);
    viewings_.forward_close(id);
    co_return;
  }
  try {
    co_await exchange_values(id, {.is_closed = true});
  } catch (const Error&) {
    loop_.spawn(repeat_close(id));
    throw;
  }
}

/// Nobody else would end the viewing, which would steer encoders until its expiry.
Task<> GenerationRegister::repeat_close(ViewingId id) {
  if (!repeated_closes_.insert(id.key).second) {
    co_return;
  }
  const ScopeExit on_exit([&] { repeated_closes_.erase(id.key); });
  viewings_.forward_close(id);
  const TimePoint deadline = loop_.now() + close_repetition_time;
  for (ExponentialBackoff backoff(500ms, 4s); loop_.now() < deadline; co_await backoff.wait(loop_)) {
    try {
      co_await exchange_values(id, {.is_closed = true});
      co_return;
    } catch (const Error& error) {
      log_debug("close_not_confirmed", {{"viewer", id.key}, {"cause", error.to_json()}});
    }
  }
}

/// A replica that was cut off when its viewing closed would otherwise renew the playhead until the expiry.
Task<> GenerationRegister::refresh_silent_viewings() {
  while (true) {
    co_await loop_.sleep_for(silence_check_interval);
    for (const auto& [key, viewing] : viewings_.get_viewings()) {
      if (viewing->is_forwarded && !viewing->is_closed &&
          viewing->playhead.stated_at + silence_threshold < loop_.now()) {
        loop_.spawn(refresh_viewing(viewing));
      }
    }
  }
}

/// Without a majority this host can serve the viewer nothing, and its playhead may be out of date.
Task<> GenerationRegister::refresh_viewing(std::shared_ptr<Viewing> viewing) {
  const TimePoint stated_at = viewing->playhead.stated_at;
  try {
    co_await read(viewing->id);
  } catch (const Error&) {
    if (!viewing->is_closed && viewing->playhead.stated_at == stated_at && viewing->held_request_count == 0) {
      viewings_.stop_forwarding(*viewing);
    }
  }
}

RegisterValue GenerationRegister::get_local_value(const ViewingId& id) const {
  RegisterValue value{.is_closed = viewings_.is_closed(id.key),
                      .is_closed_by_minority = viewings_.is_closed_by_minority(id.key)};
  if (const auto viewing = viewings_.find_viewing(id.key)) {
    value.statement = viewing->playhead.statement;
    value.was_established = viewing->playhead.was_established;
    value.date = viewing->date;
    value.age_s = loop_.now() - viewing->playhead.stated_at;
  }
  return value;
}

std::shared_ptr<Viewing> GenerationRegister::merge_value(const ViewingId& id, const RegisterValue& value) {
  if (value.is_closed) {
    viewings_.close_viewing(id, value.is_closed_by_minority);
  }
  if (!value.statement || viewings_.is_closed(id.key)) {
    return nullptr;
  }
  const auto known = viewings_.find_viewing(id.key);
  const Statement previous = known ? known->playhead.statement : Statement();
  auto viewing = viewings_.merge_statement(
      id,
      {.statement = *value.statement, .stated_at = loop_.now() - value.age_s, .was_established = value.was_established},
      value.restate_token);
  if (viewing) {
    // A host of release 0.4.0 neither dates the statement that it writes, nor records it unless it is attached.
    const bool is_undated_write = value.attached_host && !value.date.timestamp;
    const Timestamp now = std::lround(get_unix_time_s() * 1000);
    viewing->date.merge(previous, *value.statement,
                        is_undated_write ? viewing->date.make_successor(previous, *value.statement, now) : value.date);
    viewing->has_unrecorded_statement |= is_undated_write && value.attached_host == rpc_.get_local_host();
  }
  if (viewing && value.attached_host && viewing->playhead.statement == value.statement) {
    viewing->is_attached = value.attached_host == rpc_.get_local_host();
    if (!viewing->is_attached) {
      viewing->unserved_since.reset();
    } else if (id.claims.plain_rendition != auto_rendition) {
      // An adaptive link has no rendition until its player has chosen one.
      viewings_.forward_statements(*viewing);
    }
  }
  return viewing;
}

std::optional<GenerationRegister::Version> GenerationRegister::find_version(const ViewerKey& key) const {
  const auto viewing = viewings_.find_viewing(key);
  if (!viewing || viewings_.is_closed(key)) {
    return std::nullopt;
  }
  return Version(key, viewing->playhead.statement.generation, viewing->playhead.statement.sequence);
}

Task<bool> GenerationRegister::confirm_version(const ViewingId& id) {
  const std::optional<Version> version = find_version(id.key);
  const std::vector<HostId> hosts = membership_.sort_by_proximity(id.claims.hosts);
  const HostId& local_host = rpc_.get_local_host();
  const auto peer = std::ranges::find_if(
      hosts, [&](const HostId& host) { return host != local_host && membership_.is_reachable(host); });
  if (!version || peer == hosts.end() || hosts.size() > 3 || !is_member(id)) {
    co_return false;
  }
  const TimePoint deadline = loop_.now() + confirmation_timeout;
  try {
    const bool is_confirmed = co_await rpc_.call(*peer, confirm_method, *version, {confirmation_timeout});
    // Meanwhile this host may have been paused, or its replica may have expired.
    co_return loop_.now() <= deadline && is_confirmed && find_version(id.key).has_value();
  } catch (const Error&) {
    co_return false;
  }
}

/// Returns the restate tokens of the hosts that replied without a replica.
Task<std::string> GenerationRegister::exchange_values(const ViewingId& id, RegisterValue proposal, bool is_opening) {
  std::vector<HostId> peers = id.claims.hosts;
  const bool is_member = std::erase(peers, rpc_.get_local_host()) > 0;
  const auto needed_count = std::ssize(id.claims.hosts) / 2 + (is_member ? 0 : 1);
  const auto is_lost_here = [&] {
    return is_member && !viewings_.find_viewing(id.key) && !viewings_.is_closed(id.key);
  };
  if (is_member) {
    merge_value(id, proposal);
  }
  if (peers.empty() && !is_lost_here()) {
    co_return "";
  }

  const TimePoint deadline = loop_.now() + parallel_call_timeout;
  const ParallelCalls<RegisterValue> calls(rpc_, membership_);
  calls.start_calls(peers, exchange_method, {id.text, std::move(proposal)});
  const auto replies = calls.get_replies() | std::views::values;
  const auto has_majority = [&] { return std::ranges::count_if(replies, is_vote) >= needed_count; };
  co_await calls.wait_until([&] { return is_lost_here() ? std::ssize(replies) >= needed_count : has_majority(); });

  std::string restate_token = is_lost_here() ? viewings_.issue_restate_token() : "";
  for (RegisterValue reply : replies) {
    restate_token += reply.restate_token;
    if (!is_member && !is_opening) {
      // A copy has no vote, so it needs no statement that echoes a token.
      reply.restate_token = viewings_.issue_restate_token();
    }
    merge_value(id, reply);
  }
  if (const auto viewing = viewings_.find_viewing(id.key)) {
    if (!is_member && viewing->playhead.statement.state != PlaybackState::waiting) {
      viewing->unserved_since.reset();
    }
    restate_token += viewing->last_exchange ? join_late_tokens(*viewing->last_exchange, calls) : "";
    viewing->last_exchange.emplace(calls);
  }
  if (std::ssize(replies) < needed_count) {
    throw make_quorum_error(calls, peers);
  }
  if (has_majority() && loop_.now() > deadline) {
    throw Error(ErrorCode::no_quorum, "this host was paused, so the replies of the viewing's hosts are out of date");
  }
  if (is_lost_here() || !has_majority()) {
    throw Error(ErrorCode::restate_required,
                "the viewing has expired or its host has restarted; send a new statement with restate_token",
                {{"restate_token", restate_token}});
  }
  co_return restate_token;
}

RegisterValue GenerationRegister::answer_exchange(const ViewingId& id, const RegisterValue& proposal) {
  merge_value(id, proposal);
  RegisterValue reply = get_local_value(id);
  if (!reply.statement && !reply.is_closed) {
    reply.restate_token = viewings_.issue_restate_token();
  }
  return reply;
}

}  // namespace playhead
