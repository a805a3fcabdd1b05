#pragma once

#include "core/event_loop.hpp"
#include "net/http/http.hpp"
#include "net/secrets.hpp"

namespace playhead {

inline constexpr std::string_view rpc_path = "/internal/rpc";
inline constexpr std::string_view rpc_protocol_version = "4";

/// Authenticates both ends of a host-to-host connection with the cluster secret. No wall clock is involved.
///
/// The caller's request offers an upgrade to TLS, with a token that tells which secret it signs with. The pre-shared
/// key derives from that secret and both hosts' names, so the TLS handshake proves all three.
///
/// The previous release has no TLS, and refuses the offer with a challenge. The caller's second request signs that, and
/// the reply signs the request. The signed text says whether the caller has offered TLS, so nobody can make two hosts
/// that have TLS connect without it. That exchange is refused unless allow_plaintext() names the other host.
class RpcHandshake {
 public:
  struct Acceptance {
    HttpHeaders reply_headers;
    /// Empty if the caller has no TLS.
    std::string tls_key;
  };

  RpcHandshake(const EventLoop& loop, HostId local_host, const Secrets& secrets);

  using HostFilter = std::function<bool(const HostId&)>;
  void allow_plaintext(HostFilter lacks_tls) { lacks_tls_ = std::move(lacks_tls); }
  /// Throws ErrorCode::unauthorized unless allow_plaintext() names `host`.
  void require_plaintext_host(const HostId& host) const;

  HttpHeaders make_tls_offer() const;
  /// Returns the key for the connection to `callee` that make_tls_offer() begins.
  std::string derive_tls_key(const HostId& callee) const;
  HttpHeaders answer_challenge(const std::string& challenge, bool has_offered_tls) const;
  /// Throws ErrorCode::unauthorized unless `reply` to answer_challenge() proves that the callee knows the secret.
  void check_reply(const HttpHeaders& request, const HttpHeaders& reply) const;
  /// Throws ErrorCode::host_unreachable if another host has replied. One that has changed its advertised address may
  /// still answer at the old one, and would otherwise count as two hosts.
  static void check_callee(const HostId& expected, const HttpHeaders& reply);

  /// Throws ErrorCode::protocol_mismatch or ErrorCode::unauthorized, which has a "challenge" unless TLS was offered.
  Acceptance accept_request(const HttpHeaders& request) const;
  /// Returns whether a current secret signed `request`, however long ago.
  bool has_valid_signature(const HttpHeaders& request) const;

  static HostId get_caller(const HttpHeaders& request);

 private:
  /// Returns the secret with which `request` offers TLS, or none.
  Secrets find_offered_secret(const HttpHeaders& request) const;
  std::string make_challenge(TimePoint time) const;

  const EventLoop& loop_;
  HostId local_host_;
  const Secrets& secrets_;
  std::string challenge_key_;
  HostFilter lacks_tls_ = [](const HostId&) { return false; };
};

}  // namespace playhead
