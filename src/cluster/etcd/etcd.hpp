#pragma once

#include <map>
#include <optional>

#include "core/event_loop.hpp"
#include "core/log.hpp"
#include "net/http/http_client.hpp"

namespace playhead {

struct EtcdOptions {
  /// Client URLs. A host without any runs alone.
  std::vector<std::string> endpoints;
  TlsClientOptions tls;
  std::string user;
  std::filesystem::path password_file;
  std::string key_prefix = "/playhead/";
};

struct EtcdEntry {
  std::string key;
  /// Empty if the key has been deleted.
  std::string value;
  /// The revision of the key's last change.
  std::int64_t revision = 0;

  /// Turns an empty value into a space, which is no JSON either, so that the change does not look like a deletion.
  void mark_present() { value = value.empty() ? " " : value; }
  /// Returns the last component of the key.
  std::string get_name() const { return key.substr(key.rfind('/') + 1); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdEntry, key, value, revision)

/// Returns nullopt for a deleted key, and with a warning for a value that is no JSON form of T.
template <typename T>
std::optional<T> parse_etcd_value(const EtcdEntry& entry) {
  try {
    return entry.value.empty() ? std::nullopt : std::make_optional(Json::parse(entry.value).get<T>());
  } catch (const Json::exception& exception) {
    log_warning("etcd_value_ignored", {{"key", entry.key}, {"reason", exception.what()}});
    return std::nullopt;
  }
}

/// The operations of etcd that the fleet uses. Each throws ErrorCode::catalogue_unavailable.
class Etcd {
 public:
  using LeaseId = std::int64_t;

  /// The keys in [begin, end), or the key `begin` if `end` is empty.
  struct KeyRange {
    static KeyRange from_prefix(const std::string& prefix) {
      KeyRange range{prefix, prefix};
      ++range.end.back();
      return range;
    }

    std::string begin;
    std::string end;
  };

  struct Page {
    std::vector<EtcdEntry> entries;
    /// The revision of the whole store.
    std::int64_t revision = 0;
  };

  struct RangeSummary {
    std::size_t key_count = 0;
    /// The revision of the latest write_key() in the range, or 0.
    std::int64_t last_write_revision = 0;
    /// The revision of the whole store.
    std::int64_t revision = 0;
  };

  /// One atomic change.
  struct Write {
    std::string key;
    std::string value;
    LeaseId lease = 0;
    /// If set, the write happens only if `key` has this revision; 0 stands for a missing key.
    std::optional<std::int64_t> expected_revision;
    std::optional<KeyRange> deleted_range;
    /// Like `expected_revision`, for other keys.
    std::map<std::string, std::int64_t> other_expected_revisions;

    std::map<std::string, std::int64_t> list_expected_revisions() const {
      std::map<std::string, std::int64_t> revisions = other_expected_revisions;
      if (expected_revision) {
        revisions[key] = *expected_revision;
      }
      return revisions;
    }
  };

  /// Asks another host for its token.
  struct TokenRequest {
    /// Of the user and the password, so that only a host that could log in itself gets the token.
    std::string credentials_digest;
    /// The last token that etcd has refused, if any.
    std::string refused_token;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(TokenRequest, credentials_digest, refused_token)
  };
  /// Returns an empty string if no other host supplies a token.
  using TokenFetcher = std::function<Task<std::string>(TokenRequest)>;

  using ChangeHandler = std::function<void(const std::vector<EtcdEntry>&)>;

  virtual ~Etcd() = default;

  /// Returns the first `limit` entries of `range` in key order.
  virtual Task<Page> read_range(KeyRange range, std::size_t limit) = 0;
  /// Describes the keys "<directory>/...", without a read of their values. `directory` contains no slash.
  virtual Task<RangeSummary> summarize_directory(std::string directory) = 0;
  /// Returns the new revision, or nullopt if an expected revision did not match.
  virtual Task<std::optional<std::int64_t>> write_key(Write write) = 0;
  /// Reports each change after `revision`. Returns only if etcd has compacted some of those changes. A watch
  /// whose connection has been dropped silently reports nothing and does not end.
  virtual Task<> watch_range(KeyRange range, std::int64_t revision, ChangeHandler on_change, std::stop_token stop) = 0;

  /// Returns the client and peer URLs that etcd's members advertise.
  virtual Task<std::vector<std::string>> list_member_urls() = 0;
  /// Returns why etcd refuses every write, or an empty string if it reports no such alarm. It does not throw.
  virtual Task<std::string> fetch_write_alarm() = 0;

  virtual Task<LeaseId> grant_lease(Duration time_to_live) = 0;
  /// Returns false if the lease has expired.
  virtual Task<bool> renew_lease(LeaseId lease) = 0;
  virtual Task<> revoke_lease(LeaseId lease) = 0;

  /// The client calls `fetch_token` before each login, and skips the login if that returns a token.
  virtual void set_token_fetcher(const TokenFetcher& /*fetch_token*/) {}
  /// Returns a token that etcd has just accepted and that is not the refused one, or an empty string if this client's
  /// credentials differ.
  virtual Task<std::string> share_token(TokenRequest /*request*/) { co_return ""; }

  /// A missing key has an empty value and revision 0.
  Task<EtcdEntry> read_key(std::string key) {
    const Page page = co_await read_range({key}, 1);
    co_return page.entries.empty() ? EtcdEntry{key} : page.entries.front();
  }
};

/// Returns a client of etcd's JSON gateway that fails over between the endpoints, or null if there are none. `seed`
/// selects the first endpoint.
std::unique_ptr<Etcd> make_etcd_client(EventLoop& loop, const EtcdOptions& options, std::uint64_t seed);

}  // namespace playhead
