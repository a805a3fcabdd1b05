#include "cluster/etcd/etcd_authenticator.hpp"

#include <boost/algorithm/string/trim.hpp>

#include "cluster/etcd/etcd_gateway.hpp"
#include "core/base64.hpp"
#include "core/file.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

/// etcd's default bcrypt cost takes about 70 ms, so two cores serve the logins of 3,000 hosts within this time.
constexpr Duration login_timeout = 120s;
/// An overloaded etcd times out at random, so a token is blamed only while other reads are fast.
constexpr Duration control_read_timeout = 1s;

}  // namespace

EtcdAuthenticator::EtcdAuthenticator(EventLoop& loop, HttpClient& http, const EtcdOptions& options)
    : loop_(loop), http_(http), options_(options), logins_(options.endpoints.size()) {
  if (!options.user.empty()) {
    password_ = boost::trim_right_copy_if(read_file(options.password_file), boost::is_any_of("\r\n"));
  }
}

Task<std::string> EtcdAuthenticator::get_token(std::size_t endpoint_index) {
  const TimePoint deadline = loop_.now() + etcd_request_timeout;
  Login& login = logins_[endpoint_index];
  while (!options_.user.empty() && token_.empty() && !is_authentication_disabled_) {
    if (!login.result || (login.result->is_ready() && loop_.now() >= login.retry_time)) {
      login.result = start_task(loop_, acquire_token(endpoint_index));
    }
    co_await login.result->get(deadline);
  }
  co_return token_;
}

void EtcdAuthenticator::discard_token(const std::string& token) {
  if (token.empty()) {
    is_authentication_disabled_ = false;
  } else if (token == token_) {
    refused_token_ = std::exchange(token_, "");
  }
}

std::string EtcdAuthenticator::compute_credentials_digest() const {
  return encode_hex(compute_sha256(options_.user + '\0' + password_));
}

Task<> EtcdAuthenticator::acquire_token(std::size_t endpoint_index) {
  if (fetch_token_) {
    const Etcd::TokenRequest request{compute_credentials_digest(), refused_token_};
    if (std::string token = co_await fetch_token_(request); token_.empty()) {
      token_ = std::move(token);
    }
  }
  if (token_.empty()) {
    co_await log_in(endpoint_index);
  }
}

Task<> EtcdAuthenticator::log_in(std::size_t endpoint_index) {
  Login& login = logins_[endpoint_index];
  const Json credentials = {{"name", options_.user}, {"password", password_}};
  try {
    const HttpResponse response = co_await http_.send(
        make_etcd_request(options_.endpoints[endpoint_index], "auth/authenticate", credentials), login_timeout);
    if (response.status != 200 && response.body.view().find("authentication is not enabled") != std::string::npos) {
      log_warning("etcd_authentication_disabled");
      is_authentication_disabled_ = true;
      co_return;
    }
    check_etcd_response(response);
    token_ = Json::parse(response.body.view()).value("token", "");
    if (token_.empty()) {
      throw Error(ErrorCode::catalogue_unavailable, "the reply to a login has no token");
    }
    log_info("etcd_logged_in");
    login.backoff.reset();
  } catch (const std::exception& exception) {
    // A connection that has failed has cost etcd nothing.
    if (Error::from_exception(exception).get_code() != ErrorCode::host_unreachable) {
      login.retry_time = loop_.now() + login.backoff.take_delay(loop_);
    }
    throw;
  }
}

void EtcdAuthenticator::start_token_check(std::size_t endpoint_index) {
  if (!token_.empty() && (!token_check_ || token_check_->is_ready()) && loop_.now() >= next_check_time_) {
    // The checks of a whole fleet must not add to the overload that has caused its timeouts.
    if (loop_.now() > next_check_time_ + max_check_interval) {
      check_backoff_.reset();
    }
    next_check_time_ = loop_.now() + check_backoff_.take_delay(loop_);
    token_check_ = start_task(loop_, check_token(endpoint_index, token_));
  }
}

Task<> EtcdAuthenticator::check_token(std::size_t endpoint_index, std::string token) {
  // The reads without the token enclose the other one, so that an outage that begins or ends meanwhile is not blamed
  // on the token.
  if (co_await is_read_answered(endpoint_index, "") && !co_await is_read_answered(endpoint_index, token) &&
      co_await is_read_answered(endpoint_index, "")) {
    discard_token(token);
  }
}

Task<bool> EtcdAuthenticator::is_read_answered(std::size_t endpoint_index, std::string token) {
  const Json range = {{"key", encode_base64(options_.key_prefix)}, {"serializable", true}};
  try {
    co_await http_.send(make_etcd_request(options_.endpoints[endpoint_index], "kv/range", range, token),
                        token.empty() ? control_read_timeout : etcd_request_timeout);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::timeout) {
      throw;
    }
    co_return false;
  }
  co_return true;
}

}  // namespace playhead
