#include "core/error.hpp"

#include <algorithm>
#include <array>
#include <system_error>

namespace playhead {
namespace {

struct ErrorDescription {
  ErrorCode code;
  std::string_view name;
  int http_status;
  FailureOrigin origin;
};

// hls.js retries no other status.
constexpr int retryable_status = 503;

constexpr auto descriptions = std::to_array<ErrorDescription>({
    {ErrorCode::stale_generation, "stale_generation", retryable_status, FailureOrigin::request},
    {ErrorCode::hold_timeout, "hold_timeout", retryable_status, FailureOrigin::transient},
    {ErrorCode::not_planned, "not_planned", retryable_status, FailureOrigin::transient},
    {ErrorCode::over_capacity, "over_capacity", retryable_status, FailureOrigin::transient},
    {ErrorCode::no_quorum, "no_quorum", retryable_status, FailureOrigin::transient},
    {ErrorCode::restate_required, "restate_required", retryable_status, FailureOrigin::transient},
    {ErrorCode::disk_full, "disk_full", retryable_status, FailureOrigin::host},
    {ErrorCode::swarm_unavailable, "swarm_unavailable", retryable_status, FailureOrigin::transient},
    {ErrorCode::host_unreachable, "host_unreachable", retryable_status, FailureOrigin::transient},
    {ErrorCode::catalogue_unavailable, "catalogue_unavailable", retryable_status, FailureOrigin::transient},
    {ErrorCode::not_owner, "not_owner", retryable_status, FailureOrigin::transient},
    {ErrorCode::draining, "draining", retryable_status, FailureOrigin::host},
    {ErrorCode::encoder_failed, "encoder_failed", retryable_status, FailureOrigin::host},
    {ErrorCode::timeout, "timeout", retryable_status, FailureOrigin::transient},
    {ErrorCode::cancelled, "cancelled", retryable_status, FailureOrigin::transient},
    {ErrorCode::internal, "internal", retryable_status, FailureOrigin::host},
    {ErrorCode::malformed_message, "malformed_message", retryable_status, FailureOrigin::transient},
    {ErrorCode::bad_request, "bad_request", 400, FailureOrigin::request},
    {ErrorCode::unauthorized, "unauthorized", 401, FailureOrigin::request},
    {ErrorCode::forbidden, "forbidden", 403, FailureOrigin::request},
    {ErrorCode::not_found, "not_found", 404, FailureOrigin::request},
    {ErrorCode::method_not_allowed, "method_not_allowed", 405, FailureOrigin::request},
    {ErrorCode::conflict, "conflict", 409, FailureOrigin::request},
    {ErrorCode::profile_mismatch, "profile_mismatch", 409, FailureOrigin::host},
    {ErrorCode::protocol_mismatch, "protocol_mismatch", 409, FailureOrigin::host},
    {ErrorCode::viewing_closed, "viewing_closed", 410, FailureOrigin::request},
    {ErrorCode::payload_too_large, "payload_too_large", 413, FailureOrigin::request},
    {ErrorCode::range_not_satisfiable, "range_not_satisfiable", 416, FailureOrigin::request},
    {ErrorCode::invalid_torrent, "invalid_torrent", 422, FailureOrigin::source},
    {ErrorCode::unsupported_media, "unsupported_media", 422, FailureOrigin::source},
    {ErrorCode::source_damaged, "source_damaged", 422, FailureOrigin::source},
    {ErrorCode::limit_exceeded, "limit_exceeded", 429, FailureOrigin::request},
    {ErrorCode::headers_too_large, "headers_too_large", 431, FailureOrigin::request},
});

const ErrorDescription& get_description(ErrorCode code) {
  return *std::ranges::find(descriptions, code, &ErrorDescription::code);
}

}  // namespace

std::string_view get_origin_name(FailureOrigin origin) {
  return std::array{"request", "source", "host", "transient"}.at(static_cast<std::size_t>(origin));
}

std::string_view get_error_name(ErrorCode code) { return get_description(code).name; }

int get_http_status(ErrorCode code) { return get_description(code).http_status; }

bool is_retryable(ErrorCode code) { return get_http_status(code) == retryable_status; }

Error::Error(ErrorCode code, const std::string& message, Json details)
    : std::runtime_error(message), code_(code), details_(std::move(details)) {}

Error Error::from_exception(const std::exception& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  return error ? *error : Error(ErrorCode::internal, exception.what());
}

Error Error::from_json(const Json& body) {
  const auto* found = std::ranges::find(descriptions, body.value("error", ""), &ErrorDescription::name);
  Json details = body;
  for (const char* key : {"error", "retryable", "message"}) {
    details.erase(key);
  }
  return {found == descriptions.end() ? ErrorCode::internal : found->code, body.value("message", ""), details};
}

FailureOrigin Error::get_origin() const { return get_description(code_).origin; }

Json Error::to_json() const {
  Json body = details_;
  body["error"] = get_error_name(code_);
  body["retryable"] = is_retryable(code_);
  body["message"] = what();
  return body;
}

void throw_errno(std::string_view operation) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(), std::string(operation));
}

}  // namespace playhead
