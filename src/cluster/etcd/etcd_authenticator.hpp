#pragma once

#include "cluster/etcd/etcd.hpp"
#include "core/exponential_backoff.hpp"
#include "core/future.hpp"

namespace playhead {

/// Holds one host's token for all of etcd's members, and keeps it until etcd refuses it.
///
/// A login costs etcd a bcrypt check and a Raft write, which it completes even for a client that has disconnected. So a
/// login outlives the request that has started it, each endpoint has at most one in progress, and a failed one is
/// followed by an exponential backoff. Logins that are slow because the whole fleet sends them then cause no more.
class EtcdAuthenticator {
 public:
  /// `options` and `http` must outlive this object.
  EtcdAuthenticator(EventLoop& loop, HttpClient& http, const EtcdOptions& options);

  /// Returns the token, which is empty if no user is configured or etcd needs none. Without one, it logs in at that
  /// endpoint, and throws if that has failed or is still in progress after `etcd_request_timeout`.
  Task<std::string> get_token(std::size_t endpoint_index);
  /// See Etcd::set_token_fetcher().
  void set_token_fetcher(const Etcd::TokenFetcher& fetch_token) { fetch_token_ = fetch_token; }
  std::string compute_credentials_digest() const;
  /// Has no effect if `token` has been replaced already. An empty one means that etcd now demands a login.
  void discard_token(const std::string& token);
  /// Call it after a timeout. A simple token names a Raft index, and an etcd that has been restored or emptied does not
  /// refuse it but waits for that index. This discards the token if only requests without it get a response.
  void start_token_check(std::size_t endpoint_index);

 private:
  static constexpr Duration max_check_interval = 10s;

  struct Login {
    std::optional<Future<>> result;
    TimePoint retry_time = TimePoint::min();
    ExponentialBackoff backoff{1s, 60s};
  };

  Task<> acquire_token(std::size_t endpoint_index);
  Task<> log_in(std::size_t endpoint_index);
  Task<> check_token(std::size_t endpoint_index, std::string token);
  /// Returns whether a read gets any response in time, and throws if its connection fails.
  Task<bool> is_read_answered(std::size_t endpoint_index, std::string token);

  EventLoop& loop_;
  HttpClient& http_;
  const EtcdOptions& options_;
  std::string password_;
  std::string token_;
  std::string refused_token_;
  /// An etcd that has lost its data has no users, and accepts no login until the operator has created them again.
  bool is_authentication_disabled_ = false;
  Etcd::TokenFetcher fetch_token_;
  /// By endpoint.
  std::vector<Login> logins_;
  std::optional<Future<>> token_check_;
  TimePoint next_check_time_ = loop_.now();
  ExponentialBackoff check_backoff_{4s, max_check_interval};
};

}  // namespace playhead
