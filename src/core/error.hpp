#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "core/json.hpp"

namespace playhead {

enum class ErrorCode {
  // Retryable.
  stale_generation,
  hold_timeout,
  not_planned,
  over_capacity,
  no_quorum,
  restate_required,
  disk_full,
  swarm_unavailable,
  host_unreachable,
  catalogue_unavailable,
  not_owner,
  draining,
  encoder_failed,
  timeout,
  cancelled,
  internal,
  malformed_message,
  // Not retryable.
  bad_request,
  unauthorized,
  forbidden,
  not_found,
  method_not_allowed,
  conflict,
  profile_mismatch,
  protocol_mismatch,
  viewing_closed,
  payload_too_large,
  range_not_satisfiable,
  invalid_torrent,
  unsupported_media,
  source_damaged,
  limit_exceeded,
  headers_too_large,
};

/// Whose failure an error is, which decides what can help.
enum class FailureOrigin {
  /// The caller's: only another request can succeed.
  request,
  /// The film's source's: every host fails alike.
  source,
  /// That of the host on which it arose: another host can succeed.
  host,
  /// Nobody's for long: the same host can succeed later.
  transient,
};

std::string_view get_origin_name(FailureOrigin origin);
std::string_view get_error_name(ErrorCode code);
int get_http_status(ErrorCode code);
bool is_retryable(ErrorCode code);

/// An expected failure. It keeps its code, message and details across processes and hosts, up to the HTTP reply.
class Error : public std::runtime_error {
 public:
  /// The members of `details` become additional members of the JSON body.
  Error(ErrorCode code, const std::string& message, Json details = Json::object());

  /// Converts any exception; one that is not an Error gets ErrorCode::internal.
  static Error from_exception(const std::exception& exception);
  static Error from_json(const Json& body);

  ErrorCode get_code() const { return code_; }
  FailureOrigin get_origin() const;
  const Json& get_details() const { return details_; }
  /// Returns {"error", "retryable", "message"} and the details.
  Json to_json() const;

 private:
  ErrorCode code_;
  Json details_;
};

/// Throws std::system_error for errno, naming `operation`.
[[noreturn]] void throw_errno(std::string_view operation);

/// Returns the `result` of a system call, or throws if it is negative.
template <typename T>
T check_system_call(T result, std::string_view operation) {
  if (result < 0) {
    throw_errno(operation);
  }
  return result;
}

}  // namespace playhead
