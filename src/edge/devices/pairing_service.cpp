#include "edge/devices/pairing_service.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/unicode.hpp"
#include "edge/parallel_calls.hpp"

namespace playhead {
namespace {

/// Consonants form no words, and none looks like a digit. There are 20^8, or 2.6e10, codes.
constexpr std::string_view code_alphabet = "BCDFGHJKLMNPQRSTVWXZ";
constexpr std::size_t code_length = 8;
constexpr std::size_t max_pairing_count = 5000;
/// Within a code's lifetime. A given code is then guessed with a probability of 4 in 100 million.
constexpr std::size_t max_failure_count = 1000;
constexpr std::int64_t max_member_failure_count = 10;
/// A browser whose reply is lost can fetch its token again for this long.
constexpr Duration token_retention = 1min;
constexpr auto ranking_key = "pairings";
/// A code is found unless more hosts than this have joined ahead of its own.
constexpr std::size_t searched_host_count = 32;
constexpr Duration pairing_call_timeout = 8s;
constexpr std::size_t max_pairing_name_size = 100;

std::string generate_code() {
  std::string code;
  while (code.size() < code_length) {
    // The values beyond the alphabet are discarded, which keeps its characters equally likely.
    if (const std::size_t index = generate_random_bytes(1)[0] & 31; index < code_alphabet.size()) {
      code += code_alphabet[index];
    }
  }
  return code;
}

std::string normalize_code(std::string_view text) {
  std::string code;
  for (const unsigned char character : text) {
    if (std::isalnum(character) != 0 && code.size() <= code_length) {
      code += static_cast<char>(std::toupper(character));
    }
  }
  return code;
}

}  // namespace

PairingService::PairingService(Rpc& rpc, Membership& membership, DeviceRegistry& devices)
    : rpc_(rpc), membership_(membership), devices_(devices), call_permits_(rpc.get_loop(), 16) {
  rpc.register_method(begin_method, [this](const std::pair<std::string, std::string>& request, const RpcContext&) {
    return serve_begin(request.first, request.second);
  });
  rpc.register_method(poll_method, [this](const std::string& secret, const RpcContext&) { return serve_poll(secret); });
  rpc.register_method(has_code_method,
                      [this](const std::string& code, const RpcContext&) { return find_pairing(code) != nullptr; });
  rpc.register_method(approve_method,
                      [this](Approval approval, const RpcContext&) { return serve_approval(std::move(approval)); });
}

template <typename Request>
Task<Json> PairingService::call_first_host(RpcMethod<Request, Json> method, std::type_identity_t<Request> request) {
  const Subscription permit = co_await call_permits_.acquire();
  const auto can_pair = [](const HostInfo& host) { return host.fleet_version >= current_fleet_version; };
  const std::vector<HostId> hosts = membership_.rank_eligible_hosts(ranking_key, 1, can_pair);
  const HostId host = hosts.empty() ? rpc_.get_local_host() : hosts.front();
  const std::stop_source unreachable;
  const Subscription monitor = membership_.monitor_host(host);
  const Subscription on_failure = membership_.stop_when_unreachable(host, unreachable);
  const RpcCallOptions options{pairing_call_timeout, unreachable.get_token()};
  co_return co_await rpc_.call(host, method, std::move(request), options);
}

Task<Json> PairingService::begin_pairing(const std::string& name, std::string address) {
  return call_first_host(begin_method, {make_label(name, max_pairing_name_size), std::move(address)});
}

Task<Json> PairingService::poll_pairing(const std::string& secret) {
  return call_first_host(poll_method, make_label(secret, max_pairing_name_size));
}

Task<Json> PairingService::approve_pairing(TokenClaims owner, const std::string& code, const std::string& name,
                                           std::string request_id) {
  return call_first_host(approve_method, {normalize_code(code), make_label(name, max_pairing_name_size), *owner.subject,
                                          owner.issued_at_s, std::move(request_id)});
}

Json PairingService::serve_begin(const std::string& name, const std::string& address) {
  if (pairings_.size() >= max_pairing_count) {
    make_room();
  }
  std::string code = generate_code();
  while (pairings_.contains(code)) {
    code = generate_code();
  }
  const std::string secret = code + encode_hex(generate_random_bytes(16));
  pairings_[code] = std::make_shared<Pairing>(secret, name, address, rpc_.get_loop().now() + code_lifetime);
  return {{"code", code.insert(code_length / 2, "-")}, {"secret", secret}, {"expires_in_s", code_lifetime}};
}

Task<Json> PairingService::serve_poll(std::string secret) {
  const std::string code = secret.substr(0, code_length);
  const std::shared_ptr<Pairing> pairing = find_pairing(code);
  if (const std::optional<HostId> host = pairing ? std::nullopt : co_await find_earlier_host(code)) {
    co_return co_await rpc_.call(*host, poll_method, secret, {pairing_call_timeout});
  }
  if (!pairing || !compare_in_constant_time(secret, pairing->secret)) {
    throw Error(ErrorCode::not_found, "the pairing has expired; begin a new one");
  }
  co_return pairing->state;
}

Task<Json> PairingService::serve_approval(Approval approval) {
  const TimePoint now = rpc_.get_loop().now();
  while (!failures_.empty() && failures_.front().first + code_lifetime <= now) {
    failures_.pop_front();
  }
  if (failures_.size() >= max_failure_count ||
      std::ranges::count(std::views::values(failures_), approval.member) >= max_member_failure_count) {
    throw Error(ErrorCode::limit_exceeded, "too many wrong codes have been entered; try again in ten minutes",
                {{"reason", "too_many_wrong_codes"}});
  }
  const std::shared_ptr<Pairing> pairing = find_pairing(approval.code);
  const std::pair approver(approval.member, approval.request_id);
  if (pairing && !pairing->device) {
    pairing->approved_by = approver;
    pairing->device = start_task(rpc_.get_loop(), add_browser(pairing, approval));
  } else if (!pairing || approval.request_id.empty() || pairing->approved_by != approver) {
    // It counts during the search, so parallel guesses cannot pass the limits.
    const std::pair failure = failures_.emplace_back(now, approval.member);
    const std::optional<HostId> host = pairing ? std::nullopt : co_await find_earlier_host(approval.code);
    if (!host) {
      throw Error(ErrorCode::not_found, "the code is wrong, has expired, or has been used");
    }
    if (const auto counted = std::ranges::find(failures_, failure); counted != failures_.end()) {
      failures_.erase(counted);
    }
    co_return co_await rpc_.call(*host, approve_method, approval, {pairing_call_timeout});
  }
  const Future<Json> device = *pairing->device;
  try {
    co_return co_await device.get();
  } catch (const Error&) {
    // The code is unused again.
    pairing->device.reset();
    throw;
  }
}

Task<Json> PairingService::add_browser(std::shared_ptr<Pairing> pairing, Approval approval) {
  const TokenClaims owner{.role = Role::viewer, .subject = approval.member, .issued_at_s = approval.token_issued_at_s};
  const std::string name = approval.name.empty() ? pairing->name : approval.name;
  const auto [device, token] = co_await devices_.add_browser(owner, name);
  pairing->state = {{"state", "approved"}, {"token", token}, {"device_id", device.id}};
  pairing->expires_at = rpc_.get_loop().now() + token_retention;
  co_return device.describe();
}

Task<std::optional<HostId>> PairingService::find_earlier_host(std::string code) {
  std::vector<HostId> hosts = membership_.rank_hosts(ranking_key, searched_host_count);
  std::erase(hosts, rpc_.get_local_host());
  const ParallelCalls<bool> calls(rpc_, membership_);
  calls.start_calls(hosts, has_code_method, code);
  const auto find_host = [&calls]() -> std::optional<HostId> {
    const auto reply = std::ranges::find_if(calls.get_replies(), [](const auto& entry) { return entry.second; });
    return reply != calls.get_replies().end() ? std::optional(reply->first) : std::nullopt;
  };
  co_await calls.wait_until([&] { return find_host().has_value(); });
  co_return find_host();
}

std::shared_ptr<PairingService::Pairing> PairingService::find_pairing(const std::string& code) const {
  const auto found = pairings_.find(code);
  return found != pairings_.end() && rpc_.get_loop().now() < found->second->expires_at ? found->second : nullptr;
}

/// Drops the expired pairings, and then a tenth of the rest: those of the addresses that have the most, the oldest
/// first. So a flood from one address ends only its own.
void PairingService::make_room() {
  std::erase_if(pairings_, [this](const auto& entry) { return !find_pairing(entry.first); });
  std::map<std::string_view, std::int64_t> counts;
  for (const auto& pairing : std::views::values(pairings_)) {
    ++counts[pairing->address];
  }
  std::vector<std::tuple<std::int64_t, TimePoint, std::string>> ranking;
  ranking.reserve(pairings_.size());
  for (const auto& [code, pairing] : pairings_) {
    ranking.emplace_back(-counts.at(pairing->address), pairing->expires_at, code);
  }
  std::ranges::sort(ranking);
  for (auto next = ranking.begin(); pairings_.size() > max_pairing_count * 9 / 10; ++next) {
    pairings_.erase(std::get<2>(*next));
  }
}

}  // namespace playhead
