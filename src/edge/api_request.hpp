#pragma once

#include "core/unicode.hpp"
#include "edge/access/tokens.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "net/http/http.hpp"
#include "net/url.hpp"

namespace playhead {

/// The largest integer that JavaScript represents exactly.
inline constexpr std::int64_t max_safe_integer = (1L << 53) - 1;

/// Returns nullopt unless all of `text` is a decimal integer of at least 0.
std::optional<std::int64_t> parse_unsigned(std::string_view text);

/// Throws ErrorCode::unauthorized if there is none.
std::string get_bearer_token(const HttpRequest& request);

/// Returns `error` as a viewer may see it. The message of a host's own failure may name its files.
Error redact_host_failure(const Error& error);

/// Counts the refusal, logs it if it is a defect, and returns its response, which is redacted unless `is_admin`.
HttpResponse refuse_request(const Error& error, bool is_admin = false);

/// The JSON object of a request. Each function throws ErrorCode::bad_request, naming the member and what was expected.
class RequestBody {
 public:
  /// An empty `text` is an empty object.
  explicit RequestBody(std::string_view text);

  const Json& get_json() const { return json_; }
  /// A member that is null counts as absent.
  bool contains(const std::string& name) const;
  std::string get_string(const std::string& name) const;
  std::vector<std::string> get_strings(const std::string& name) const;
  bool get_boolean(const std::string& name) const;
  double get_number(const std::string& name, double minimum, double maximum) const;
  std::int64_t get_integer(const std::string& name, std::int64_t maximum = max_safe_integer) const;

 private:
  const Json& get_member(const std::string& name, std::string_view expectation,
                         const std::function<bool(const Json&)>& is_valid) const;

  Json json_;
};

/// A request that has been matched to a route and authorized for it.
struct ApiRequest {
  HttpRequest http;
  ParsedTarget target;
  std::stop_token disconnected;
  /// Holds count from this time, so neither a queue nor a retry on the client's behalf extends them.
  TimePoint received_at;
  /// The values of the route's "{name}" segments.
  std::map<std::string, std::string> path_parameters;
  TokenClaims claims;
  /// Set if the path has a viewing id.
  std::optional<ViewingId> viewing;
  /// Set with `claims`. An admin's request reaches its handler before this host has caught up with its fleet; see
  /// Revocations::wait_until_current().
  std::function<Task<>()> wait_until_current;

  /// Returns an empty string for an absent parameter.
  std::string get_query(const std::string& name) const;
  /// Throws ErrorCode::bad_request unless the parameter is absent or an integer from 0 to `maximum`.
  std::optional<std::int64_t> find_query_integer(const std::string& name,
                                                 std::int64_t maximum = max_safe_integer) const;
  /// Throws ErrorCode::bad_request unless the parameter is absent or a finite number.
  std::optional<double> find_query_number(const std::string& name) const;
  /// Throws ErrorCode::forbidden if the token is limited to another film.
  void require_film_access(const FilmId& film) const;
};

/// The words that a user searches for.
class SearchQuery {
 public:
  explicit SearchQuery(const std::string& text);

  bool empty() const { return words_.empty(); }
  /// Returns whether `folded`, a result of fold_searched_text(), contains each word.
  bool matches(std::string_view folded) const;

 private:
  std::vector<std::string> words_;
};

/// Selects the page of a list that the parameters `query`, `offset` and `limit` ask for.
class PageSelector {
 public:
  PageSelector(const ApiRequest& request, std::int64_t default_limit, std::int64_t max_limit);

  /// Call it for each item in order. Returns whether the item is on the page. `text` matches if it contains each word
  /// of the query, as fold_searched_text() compares them.
  bool select_item(const std::string& text) { return select_folded_item(has_query() ? fold_searched_text(text) : ""); }
  /// The same for the result of fold_searched_text(), which only matters if has_query().
  bool select_folded_item(std::string_view folded);
  /// The same for an item that is known to match.
  bool select_match();
  /// For a caller that begins at a cursor.
  void ignore_offset() { offset_ = 0; }
  bool has_query() const { return !query_.empty(); }
  std::int64_t get_match_count() const { return match_count_; }

 private:
  SearchQuery query_;
  std::int64_t offset_;
  std::int64_t limit_;
  std::int64_t match_count_ = 0;
};

}  // namespace playhead
