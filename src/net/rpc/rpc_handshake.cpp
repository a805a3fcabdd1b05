#include "net/rpc/rpc_handshake.hpp"

#include "core/hash.hpp"

namespace playhead {
namespace {

/// A challenge is accepted in the period in which it was issued and in the next.
constexpr Duration challenge_period = 5s;

constexpr auto host_header = "playhead-host";
constexpr auto protocol_header = "playhead-protocol";
constexpr auto challenge_header = "playhead-challenge";
constexpr auto nonce_header = "playhead-nonce";
constexpr auto token_header = "playhead-token";
constexpr auto tls_offer_header = "playhead-tls-offer";

/// Begins the nonce, which every release signs, of a caller that has offered TLS.
constexpr std::string_view fallback_nonce_prefix = "tls-";

constexpr std::string_view caller_purpose = "host-caller";
constexpr std::string_view callee_purpose = "host-callee";
constexpr std::string_view tls_offer_purpose = "host-tls-offer";

std::string get_signed_text(const HttpHeaders& request) {
  return fmt::format("{}\n{}\n{}", get_header(request, host_header), get_header(request, challenge_header),
                     get_header(request, nonce_header));
}

std::string derive_connection_key(const Secrets& secrets, const HostId& caller, const HostId& callee) {
  return secrets.derive_keys(fmt::format("host-tls-key\n{}\n{}", caller, callee)).at(0);
}

}  // namespace

RpcHandshake::RpcHandshake(const EventLoop& loop, HostId local_host, const Secrets& secrets)
    : loop_(loop), local_host_(std::move(local_host)), secrets_(secrets), challenge_key_(generate_random_bytes(16)) {}

void RpcHandshake::require_plaintext_host(const HostId& host) const {
  if (!lacks_tls_(host)) {
    throw Error(ErrorCode::unauthorized,
                fmt::format("host {} uses no TLS, and is not registered with a release that lacks it", host));
  }
}

HttpHeaders RpcHandshake::make_tls_offer() const {
  return {{host_header, local_host_.value},
          {protocol_header, std::string(rpc_protocol_version)},
          {tls_offer_header, secrets_.sign(tls_offer_purpose, local_host_.value)}};
}

std::string RpcHandshake::derive_tls_key(const HostId& callee) const {
  return derive_connection_key(secrets_, local_host_, callee);
}

HttpHeaders RpcHandshake::answer_challenge(const std::string& challenge, bool has_offered_tls) const {
  HttpHeaders headers{{host_header, local_host_.value},
                      {protocol_header, std::string(rpc_protocol_version)},
                      {challenge_header, challenge},
                      {nonce_header, std::string(has_offered_tls ? fallback_nonce_prefix : "") +
                                         encode_hex(generate_random_bytes(16))}};
  headers[token_header] = secrets_.sign(caller_purpose, get_signed_text(headers));
  return headers;
}

void RpcHandshake::check_reply(const HttpHeaders& request, const HttpHeaders& reply) const {
  if (!secrets_.verify(callee_purpose, get_signed_text(request), get_header(reply, token_header))) {
    throw Error(ErrorCode::unauthorized, "the reply is not signed with the cluster secret");
  }
}

void RpcHandshake::check_callee(const HostId& expected, const HttpHeaders& reply) {
  if (const std::string_view callee = get_header(reply, host_header); callee != expected.value) {
    throw Error(ErrorCode::host_unreachable,
                fmt::format("host {} answers at the address of host {}", callee, expected));
  }
}

RpcHandshake::Acceptance RpcHandshake::accept_request(const HttpHeaders& request) const {
  const std::string_view version = get_header(request, protocol_header);
  if (!version.empty() && version != rpc_protocol_version) {
    throw Error(ErrorCode::protocol_mismatch,
                fmt::format("host {} speaks host-to-host protocol version {}, but the caller speaks version {}",
                            local_host_, rpc_protocol_version, version));
  }
  if (request.contains(tls_offer_header)) {
    const Secrets secret = find_offered_secret(request);
    if (secret.values.empty()) {
      throw Error(ErrorCode::unauthorized, "the host token is not signed with the cluster secret");
    }
    return {{{host_header, local_host_.value}}, derive_connection_key(secret, get_caller(request), local_host_)};
  }
  const std::string current_challenge = make_challenge(loop_.now());
  const Json details = {{"challenge", current_challenge}};
  if (version.empty() || !has_valid_signature(request)) {
    throw Error(ErrorCode::unauthorized, "the host token is missing or not signed with the cluster secret", details);
  }
  const std::string_view challenge = get_header(request, challenge_header);
  if (challenge != current_challenge && challenge != make_challenge(loop_.now() - challenge_period)) {
    throw Error(ErrorCode::unauthorized, "the host token has expired", details);
  }
  if (get_header(request, nonce_header).starts_with(fallback_nonce_prefix)) {
    throw Error(ErrorCode::unauthorized, "the caller's offer of TLS was removed on its way to this host");
  }
  require_plaintext_host(get_caller(request));
  return {{{host_header, local_host_.value}, {token_header, secrets_.sign(callee_purpose, get_signed_text(request))}}};
}

bool RpcHandshake::has_valid_signature(const HttpHeaders& request) const {
  return request.contains(tls_offer_header)
             ? !find_offered_secret(request).values.empty()
             : secrets_.verify(caller_purpose, get_signed_text(request), get_header(request, token_header));
}

Secrets RpcHandshake::find_offered_secret(const HttpHeaders& request) const {
  for (const std::string& value : secrets_.values) {
    if (const Secrets secret{{value}};
        secret.verify(tls_offer_purpose, get_caller(request).value, get_header(request, tls_offer_header))) {
      return secret;
    }
  }
  return {};
}

HostId RpcHandshake::get_caller(const HttpHeaders& request) {
  return HostId(std::string(get_header(request, host_header)));
}

std::string RpcHandshake::make_challenge(TimePoint time) const {
  return encode_hex(compute_hmac_sha256(challenge_key_, std::to_string(time.time_since_epoch() / challenge_period)));
}

}  // namespace playhead
