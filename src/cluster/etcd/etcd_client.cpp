#include <boost/algorithm/string/trim.hpp>

#include "cluster/etcd/etcd.hpp"
#include "cluster/etcd/etcd_authenticator.hpp"
#include "cluster/etcd/etcd_gateway.hpp"
#include "cluster/etcd/lease_renewer.hpp"
#include "core/base64.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

/// The version of the layout of keys and values.
constexpr std::string_view format_version_prefix = "v1/";

/// The gateway writes 64-bit integers as strings and omits zeros.
std::int64_t get_integer(const Json& object, const char* name) { return std::stoll(object.value(name, "0")); }

/// Returns the result in one line of a streaming reply.
Json get_stream_result(const Json& line) {
  if (!line.contains("result")) {
    throw Error(ErrorCode::catalogue_unavailable, dump_json(line));
  }
  return line.at("result");
}

/// Returns the key that each write below `directory` also writes, so that its revision is that of the latest one.
std::string get_marker_key(std::string_view directory) { return fmt::format("last-write/{}", directory); }

/// Uses one endpoint until it fails, and then moves all requests and watches to the next.
class EtcdClient : public Etcd {
 public:
  EtcdClient(EventLoop& loop, const EtcdOptions& options, std::uint64_t seed)
      : loop_(loop), options_(options), http_(loop, options.tls), authenticator_(loop, http_, options_) {
    options_.key_prefix += format_version_prefix;
    for (std::string& endpoint : options_.endpoints) {
      boost::trim_right_if(endpoint, boost::is_any_of("/"));
    }
    open_session(seed);
  }

  Task<Page> read_range(KeyRange range, std::size_t limit) override {
    const Json reply = co_await call("kv/range", encode_range(range, {{"limit", limit}}));
    Page page{.revision = get_integer(reply.at("header"), "revision")};
    for (const Json& entry : reply.value("kvs", Json::array())) {
      page.entries.push_back(decode_entry(entry));
    }
    co_return page;
  }

  Task<RangeSummary> summarize_directory(std::string directory) override {
    // etcd applies a filter by revision only after it has loaded every value. A count needs just its index in memory.
    Json transaction;
    transaction["success"][0]["request_range"] =
        encode_range(KeyRange::from_prefix(directory + '/'), {{"count_only", true}});
    transaction["success"][1]["request_range"] = encode_range({get_marker_key(directory)}, {});
    const Json reply = co_await call("kv/txn", transaction);
    const Json& keys = reply.at("responses").at(0).at("response_range");
    const Json& marker = reply.at("responses").at(1).at("response_range");
    co_return RangeSummary{
        .key_count = static_cast<std::size_t>(get_integer(keys, "count")),
        .last_write_revision = marker.contains("kvs") ? get_integer(marker.at("kvs").at(0), "mod_revision") : 0,
        .revision = get_integer(reply.at("header"), "revision")};
  }

  Task<std::vector<std::string>> list_member_urls() override {
    std::vector<std::string> urls;
    try {
      // Not call(), because a refusal of this request alone must not end the watches.
      const Json reply = co_await call_endpoint(session_->endpoint_index, "cluster/member/list", Json::object());
      for (const Json& member : reply.at("members")) {
        for (const char* name : {"clientURLs", "peerURLs"}) {
          std::ranges::copy(member.value(name, std::vector<std::string>()), std::back_inserter(urls));
        }
      }
    } catch (const std::exception& exception) {
      throw Error(ErrorCode::catalogue_unavailable, exception.what());
    }
    co_return urls;
  }

  Task<std::string> fetch_write_alarm() override {
    try {
      if ((co_await fetch_alarms()).find("NOSPACE") != std::string::npos) {
        co_return EtcdFullError().what();
      }
    } catch (const std::exception& exception) {
      log_debug("etcd_status_unknown", {{"reason", exception.what()}});
    }
    co_return "";
  }

  Task<std::optional<std::int64_t>> write_key(Write write) override {
    const Json put =
        encode_range({write.key}, {{"value", encode_base64(write.value)}, {"lease", std::to_string(write.lease)}});
    Json transaction;
    transaction["success"][0]["request_put"] = put;
    if (write.deleted_range) {
      transaction["success"].push_back({{"request_delete_range", encode_range(*write.deleted_range, {})}});
    }
    if (const std::size_t length = write.key.find('/'); length != std::string::npos) {
      transaction["success"].push_back(
          {{"request_put", encode_range({get_marker_key(write.key.substr(0, length))}, {})}});
    }
    for (const auto& [key, revision] : write.list_expected_revisions()) {
      transaction["compare"].push_back(
          encode_range({key}, {{"target", "MOD"}, {"mod_revision", std::to_string(revision)}}));
    }
    const Json reply = co_await call("kv/txn", transaction);
    co_return reply.value("succeeded", false) ? std::optional(get_integer(reply.at("header"), "revision"))
                                              : std::nullopt;
  }

  Task<> watch_range(KeyRange range, std::int64_t revision, ChangeHandler on_change, std::stop_token stop) override {
    const std::shared_ptr session = session_;
    Watch watch{revision, std::move(on_change)};
    const auto end_watch = [&watch] { watch.stop.request_stop(); };
    const std::stop_callback on_stop(stop, end_watch);
    const std::stop_callback on_failover(session->stop.get_token(), end_watch);
    // A watch that starts at the compaction revision silently misses a deletion there, so this one starts a step early.
    const Json body = {{"create_request", encode_range(range, {{"start_revision", std::to_string(revision)}})}};
    std::string cause = "the watch ended";
    try {
      const auto on_data = [&](std::string_view data) { read_watch_data(watch, data); };
      const std::string token = co_await authenticator_.get_token(session->endpoint_index);
      const HttpRequest request = make_etcd_request(options_.endpoints[session->endpoint_index], "watch", body, token);
      check_etcd_response(co_await http_.stream(request, on_data, etcd_request_timeout, watch.stop.get_token()));
    } catch (const std::exception& exception) {
      if (stop.stop_requested()) {
        throw;
      }
      cause = exception.what();
    }
    if (!watch.is_compacted) {
      throw fail_session(*session, cause);
    }
  }

  Task<LeaseId> grant_lease(Duration time_to_live) override {
    const Json request = {{"TTL", std::chrono::ceil<std::chrono::seconds>(time_to_live).count()}};
    const TimePoint sent_at = loop_.now();
    const Json reply = co_await call("lease/grant", request);
    co_await record_renewal(reply, sent_at);
    co_return get_integer(reply, "ID");
  }

  Task<bool> renew_lease(LeaseId lease) override {
    const TimePoint sent_at = loop_.now();
    const Json reply = get_stream_result(co_await call("lease/keepalive", {{"ID", std::to_string(lease)}}));
    co_await record_renewal(reply, sent_at);
    co_return get_integer(reply, "TTL") > 0;
  }

  Task<> revoke_lease(LeaseId lease) override { co_await call("lease/revoke", {{"ID", std::to_string(lease)}}); }

  void set_token_fetcher(const TokenFetcher& fetch_token) override { authenticator_.set_token_fetcher(fetch_token); }

  Task<std::string> share_token(TokenRequest request) override {
    if (request.credentials_digest != authenticator_.compute_credentials_digest()) {
      co_return "";
    }
    if (!request.refused_token.empty()) {
      authenticator_.discard_token(request.refused_token);
    }
    // This replaces a token that etcd no longer accepts.
    if (!token_validation_ || token_validation_->is_ready()) {
      token_validation_ = start_task(loop_, read_key("token-check"));
    }
    co_await token_validation_->get();
    co_return co_await authenticator_.get_token(session_->endpoint_index);
  }

 private:
  struct Session {
    std::size_t endpoint_index = 0;
    std::stop_source stop;
  };

  struct Watch {
    std::int64_t start_revision;
    ChangeHandler on_change;
    std::string buffer;
    std::stop_source stop;
    bool is_compacted = false;
  };

  Task<> record_renewal(const Json& reply, TimePoint sent_at) {
    if (const std::int64_t time_to_live_s = get_integer(reply, "TTL"); time_to_live_s > 0) {
      const std::size_t endpoint_index = session_->endpoint_index;
      const std::string token = co_await authenticator_.get_token(endpoint_index);
      renewer_.record_renewal(
          make_etcd_request(options_.endpoints[endpoint_index], "lease/keepalive", {{"ID", reply.at("ID")}}, token),
          sent_at, std::chrono::seconds(time_to_live_s));
    }
  }

  void open_session(std::size_t number) { session_ = std::make_shared<Session>(number % options_.endpoints.size()); }

  Error fail_session(const Session& session, std::string_view cause) {
    if (session.stop.request_stop()) {
      http_.close_idle_connections();
      open_session(session.endpoint_index + 1);
    }
    return make_unavailable_error(session, cause);
  }

  Error make_unavailable_error(const Session& session, std::string_view cause) const {
    return {ErrorCode::catalogue_unavailable,
            fmt::format("etcd at {} is unavailable: {}", options_.endpoints[session.endpoint_index], cause)};
  }

  Task<Json> call(std::string path, Json body) {
    for (std::size_t attempt_count = 1;; ++attempt_count) {
      const std::shared_ptr session = session_;
      try {
        co_return co_await call_endpoint(session->endpoint_index, path, body);
      } catch (const EtcdFullError&) {
        throw;
      } catch (const std::exception& exception) {
        if (is_etcd_request_refusal(exception.what())) {
          throw make_unavailable_error(*session, exception.what());
        }
        const Error error = fail_session(*session, exception.what());
        if (attempt_count >= options_.endpoints.size()) {
          throw Error(error);
        }
      }
    }
  }

  /// Repeats the request once with a new token if etcd refuses the present one.
  Task<Json> call_endpoint(std::size_t endpoint_index, std::string path, Json body) {
    for (bool is_retry = false;; is_retry = true) {
      const std::string token = co_await authenticator_.get_token(endpoint_index);
      try {
        const HttpResponse response = co_await http_.send(
            make_etcd_request(options_.endpoints[endpoint_index], path, body, token), etcd_request_timeout);
        check_etcd_response(response);
        co_return Json::parse(response.body.view());
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::timeout) {
          authenticator_.start_token_check(endpoint_index);
        }
        // Without a token, etcd may take the common name of its gateway's certificate for the user.
        const bool needs_login = error.get_code() == ErrorCode::unauthorized ||
                                 (error.get_code() == ErrorCode::forbidden && token.empty() && !options_.user.empty());
        if (!needs_login || is_retry) {
          throw;
        }
        authenticator_.discard_token(token);
      }
    }
  }

  /// Returns a text that names the active alarms. Unlike a request for their list, this needs no round of consensus.
  Task<std::string> fetch_alarms() {
    const std::size_t endpoint_index = session_->endpoint_index;
    try {
      if (!is_status_forbidden_) {
        const Json status = co_await call_endpoint(endpoint_index, "maintenance/status", Json::object());
        co_return dump_json(status.value("errors", Json()));
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::forbidden) {
        throw;
      }
      is_status_forbidden_ = true;
    }
    // Some releases of 3.5 and 3.6 give their status to the root role only. Their /health names the alarm; 3.4's does
    // not.
    const HttpRequest request{.target = options_.endpoints[endpoint_index] + "/health?serializable=true"};
    co_return std::string((co_await http_.send(request, etcd_request_timeout)).body.view());
  }

  void read_watch_data(Watch& watch, std::string_view data) const {
    for (auto end = data.find('\n'); end != std::string_view::npos; end = data.find('\n')) {
      watch.buffer += data.substr(0, end);
      data.remove_prefix(end + 1);
      read_watch_result(watch, get_stream_result(Json::parse(std::exchange(watch.buffer, {}))));
    }
    watch.buffer += data;
  }

  void read_watch_result(Watch& watch, const Json& result) const {
    if (result.value("canceled", false)) {
      watch.is_compacted = result.contains("compact_revision");
      throw Error(ErrorCode::catalogue_unavailable, result.value("cancel_reason", "the watch was cancelled"));
    }
    std::vector<EtcdEntry> changes;
    for (const Json& event : result.value("events", Json::array())) {
      if (EtcdEntry entry = decode_entry(event.at("kv")); entry.revision > watch.start_revision) {
        if (event.value("type", "PUT") == "PUT") {
          entry.mark_present();
        }
        changes.push_back(std::move(entry));
      }
    }
    if (!changes.empty()) {
      watch.on_change(changes);
    }
  }

  /// Adds the range's bounds to `request`.
  Json encode_range(const KeyRange& range, Json request) const {
    request["key"] = encode_base64(options_.key_prefix + range.begin);
    if (!range.end.empty()) {
      request["range_end"] = encode_base64(options_.key_prefix + range.end);
    }
    return request;
  }

  EtcdEntry decode_entry(const Json& entry) const {
    return {decode_base64(entry.value("key", "")).substr(options_.key_prefix.size()),
            decode_base64(entry.value("value", "")), get_integer(entry, "mod_revision")};
  }

  EventLoop& loop_;
  EtcdOptions options_;
  HttpClient http_;
  EtcdAuthenticator authenticator_;
  LeaseRenewer renewer_{options_.tls};
  std::optional<Future<EtcdEntry>> token_validation_;
  bool is_status_forbidden_ = false;
  std::shared_ptr<Session> session_;
};

}  // namespace

std::unique_ptr<Etcd> make_etcd_client(EventLoop& loop, const EtcdOptions& options, std::uint64_t seed) {
  return options.endpoints.empty() ? nullptr : std::make_unique<EtcdClient>(loop, options, seed);
}

}  // namespace playhead
