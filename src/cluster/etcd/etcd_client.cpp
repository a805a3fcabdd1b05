#include <boost/algorithm/string/trim.hpp>

#include "cluster/etcd/etcd.hpp"
#include "core/base64.hpp"
#include "core/file.hpp"
#include "core/semaphore.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

constexpr Duration request_timeout = 2500ms;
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

/// etcd answers, but refuses writes and new leases until its NOSPACE alarm is disarmed.
class EtcdFullError : public Error {
 public:
  EtcdFullError()
      : Error(ErrorCode::catalogue_unavailable,
              "etcd's database has reached its --quota-backend-bytes; raise that or compact and defragment etcd, then "
              "run `etcdctl alarm disarm`") {}
};

void check_status(const HttpResponse& response) {
  if (response.status != 200 && response.body.view().find("database space exceeded") != std::string_view::npos) {
    throw EtcdFullError();
  }
  if (response.status != 200) {
    // etcd refuses a JWT with status 400 once any user or role has changed.
    const bool is_token_refused =
        response.status == 401 || response.body.view().find("revision of auth store is old") != std::string_view::npos;
    throw Error(is_token_refused ? ErrorCode::unauthorized : ErrorCode::catalogue_unavailable,
                fmt::format("status {}: {:.300}", response.status, response.body.view()));
  }
}

/// Uses one endpoint until a request to it fails, and then moves all requests and watches to the next.
class EtcdClient : public Etcd {
 public:
  EtcdClient(EventLoop& loop, const EtcdOptions& options, std::uint64_t seed)
      : options_(options), http_(loop, options.tls), authentication_mutex_(loop, 1) {
    options_.key_prefix += format_version_prefix;
    for (std::string& endpoint : options_.endpoints) {
      boost::trim_right_if(endpoint, boost::is_any_of("/"));
    }
    if (!options.user.empty()) {
      password_ = boost::trim_right_copy_if(read_file(options.password_file), boost::is_any_of("\r\n"));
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

  Task<RangeSummary> summarize_range(KeyRange range, std::int64_t revision) override {
    const Json filter = {{"keys_only", true}, {"min_mod_revision", std::to_string(revision + 1)}};
    const Json reply = co_await call("kv/range", encode_range(range, filter));
    // The count includes the keys that the filter leaves out.
    RangeSummary summary{.key_count = static_cast<std::size_t>(get_integer(reply, "count")),
                         .revision = get_integer(reply.at("header"), "revision")};
    for (const Json& entry : reply.value("kvs", Json::array())) {
      summary.last_write_revision = std::max(summary.last_write_revision, get_integer(entry, "mod_revision"));
    }
    co_return summary;
  }

  Task<std::vector<std::string>> list_member_urls() override {
    std::vector<std::string> urls;
    try {
      // Not call(), because a refusal of this request alone must not end the watches.
      const Json reply = co_await send_request(co_await make_request(session_, "cluster/member/list", Json::object()));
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
      // Unlike a request for the list of alarms, this needs no round of consensus.
      const Json reply = co_await send_request(co_await make_request(session_, "maintenance/status", Json::object()));
      if (dump_json(reply.value("errors", Json())).find("NOSPACE") != std::string::npos) {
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
      transaction["success"][1]["request_delete_range"] = encode_range(*write.deleted_range, {});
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
      check_status(co_await http_.stream(co_await make_request(session, "watch", body), on_data, request_timeout,
                                         watch.stop.get_token()));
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
    co_return get_integer(co_await call("lease/grant", request), "ID");
  }

  Task<bool> renew_lease(LeaseId lease) override {
    const Json reply = co_await call("lease/keepalive", {{"ID", std::to_string(lease)}});
    co_return get_integer(get_stream_result(reply), "TTL") > 0;
  }

  Task<> revoke_lease(LeaseId lease) override { co_await call("lease/revoke", {{"ID", std::to_string(lease)}}); }

 private:
  struct Session {
    std::size_t endpoint_index = 0;
    std::string token;
    std::stop_source stop;
  };

  struct Watch {
    std::int64_t start_revision;
    ChangeHandler on_change;
    std::string buffer;
    std::stop_source stop;
    bool is_compacted = false;
  };

  void open_session(std::size_t number) { session_ = std::make_shared<Session>(number % options_.endpoints.size()); }

  Error fail_session(const Session& session, std::string_view cause) {
    if (session.stop.request_stop()) {
      http_.close_idle_connections();
      open_session(session.endpoint_index + 1);
    }
    return {ErrorCode::catalogue_unavailable,
            fmt::format("etcd at {} is unavailable: {}", options_.endpoints[session.endpoint_index], cause)};
  }

  Task<Json> call(std::string path, Json body) {
    for (std::size_t attempt_count = 1;; ++attempt_count) {
      const std::shared_ptr session = session_;
      try {
        co_return co_await send_request(co_await make_request(session, path, body));
      } catch (const EtcdFullError&) {
        throw;
      } catch (const std::exception& exception) {
        const Error error = fail_session(*session, exception.what());
        // An expired token earns one more attempt, in which the new session authenticates.
        const bool is_token_refused = Error::from_exception(exception).get_code() == ErrorCode::unauthorized;
        if (attempt_count >= options_.endpoints.size() + (is_token_refused ? 1 : 0)) {
          throw Error(error);
        }
      }
    }
  }

  Task<HttpRequest> make_request(std::shared_ptr<Session> session, std::string path, Json body) {
    const std::string base_url = options_.endpoints[session->endpoint_index] + "/v3/";
    // With this header, a member that is cut off from the leader refuses requests and ends its watches.
    HttpHeaders headers{{"Grpc-Metadata-Hasleader", "true"}};
    if (!options_.user.empty()) {
      const Subscription lock = co_await authentication_mutex_.acquire();
      if (session->token.empty()) {
        const std::string credentials = dump_json({{"name", options_.user}, {"password", password_}});
        session->token = (co_await send_request({"POST", base_url + "auth/authenticate", headers, credentials},
                                                session->stop.get_token()))
                             .at("token");
      }
      headers["Authorization"] = session->token;
    }
    co_return HttpRequest{"POST", base_url + path, headers, dump_json(body)};
  }

  Task<Json> send_request(HttpRequest request, std::stop_token stop = {}) {
    const HttpResponse response = co_await http_.send(std::move(request), request_timeout, std::move(stop));
    check_status(response);
    co_return Json::parse(response.body.view());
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

  EtcdOptions options_;
  std::string password_;
  HttpClient http_;
  Semaphore authentication_mutex_;
  std::shared_ptr<Session> session_;
};

}  // namespace

std::unique_ptr<Etcd> make_etcd_client(EventLoop& loop, const EtcdOptions& options, std::uint64_t seed) {
  return options.endpoints.empty() ? nullptr : std::make_unique<EtcdClient>(loop, options, seed);
}

}  // namespace playhead
