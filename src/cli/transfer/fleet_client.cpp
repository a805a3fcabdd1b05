#include "cli/transfer/fleet_client.hpp"

#include "cli/transfer/local_file.hpp"
#include "cli/transfer/parallel.hpp"
#include "core/format_bytes.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr double default_timeout_s = 300;
/// A part takes this long on a link of 1 Mbit/s that all transfers share.
constexpr Duration maximum_transfer_timeout = 10min;
/// It is short enough to notice a host that hangs.
constexpr Duration initial_transfer_timeout = 60s;
constexpr Duration minimum_request_timeout = 5s;
constexpr Duration probe_timeout = 3s;
constexpr Duration minimum_poll_interval = 20ms;
constexpr Duration maximum_poll_interval = 1s;
/// A host that has just started, or has just freed space, needs a moment to offer it.
constexpr Duration space_timeout = 10s;
/// The library does without a font or a poster once the film's swarm has failed to supply it for 20 s.
constexpr Duration missing_file_timeout = 60s;
/// Ends an upload to hosts that keep losing its chunks.
constexpr std::int64_t maximum_repetition_count = 10;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

/// Sleeps for a tenth of the time since `start_time`.
void wait_before_polling(TimePoint start_time) {
  std::this_thread::sleep_for(std::clamp((get_time() - start_time) / 10, minimum_poll_interval, maximum_poll_interval));
}

struct Part {
  std::string url;
  bool is_optional = false;
  bool is_video = false;
  std::vector<FileExtent> extents;

  std::int64_t get_size() const {
    std::int64_t size = 0;
    std::ranges::for_each(extents, [&size](const FileExtent& extent) { size += extent.size; });
    return size;
  }
};

}  // namespace

/// Asks the fleet what it lacks and sends that, until the film is kept.
class FleetClient::Upload {
 public:
  Upload(FleetClient& client, const std::string& film, const UploadSource& source)
      : client_(client),
        source_(source),
        request_{"POST", fmt::format("{}/upload?own_file_only={}", get_film_path(film), source.is_backup)} {
    if (source.is_backup) {
      request_.target += "&preserve_release=true";
    }
  }

  UploadResult run() {
    for (std::optional<TimePoint> refusal_time;; wait_before_polling(progress_time_)) {
      try {
        if (run_round()) {
          return {title_, sent_bytes_};
        }
        refusal_time.reset();
      } catch (const FleetError&) {
        throw;
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::disk_full) {
          client_.tolerate_error(error, progress_time_.load() + client_.timeout_);
          continue;
        }
        refusal_time = refusal_time.value_or(get_time());
        if (get_time() > *refusal_time + std::min(client_.timeout_, client_.is_library_full_ ? 1s : space_timeout)) {
          client_.is_library_full_ = true;
          throw;
        }
      }
    }
  }

 private:
  /// Returns whether the film is kept.
  bool run_round() {
    const Json state = client_.command_.call_api(request_, client_.limit_timeout(ApiCommand::default_timeout));
    title_ = state.at("title");
    if (state.at("is_kept").get<bool>()) {
      return true;
    }
    const std::int64_t size = state.at("source").at("size_bytes");
    const std::string reason = state.at("source").at("reason");
    const std::vector<Part> parts = select_parts(state);
    if (!parts.empty() && sent_bytes_ <= maximum_repetition_count * (size + parts.front().get_size())) {
      send_parts(parts, client_.choose_server(state));
    } else if (!missing_path_.empty() &&
               (!source_.expects_whole_film || (source_.sends_partial_film && is_required_file_missing_) ||
                get_time() > progress_time_.load() + std::min(client_.timeout_, missing_file_timeout))) {
      throw MissingFileError(missing_path_);
    } else if (get_time() > progress_time_.load() + client_.timeout_) {
      throw FleetError(ErrorCode::timeout,
                       fmt::format("{} is not kept yet: {}", title_, reason.empty() ? "it is not indexed" : reason));
    }
    return false;
  }

  /// Returns the parts whose files exist.
  std::vector<Part> select_parts(const Json& state) {
    std::map<int, ReleaseFile> files;
    for (const Json& file : state.at("files")) {
      files[file.at("file_index")] = {file.at("file_index"), file.at("path").get<std::string>(), file.at("size")};
    }
    const auto is_missing = [&](const FileExtent& extent) {
      if (!paths_.contains(extent.file_index)) {
        paths_[extent.file_index] = source_.find_file(files.at(extent.file_index));
        progress_time_ = get_time();
      }
      return !paths_.at(extent.file_index);
    };
    missing_path_.clear();
    is_required_file_missing_ = false;
    std::vector<Part> parts;
    for (const Json& part : state.at("parts")) {
      parts.push_back({part.at("url"), part.at("is_optional"), part.at("is_video"), part.at("extents")});
    }
    std::erase_if(parts, [&](const Part& part) {
      const auto missing = std::ranges::find_if(part.extents, is_missing);
      if (missing == part.extents.end()) {
        return false;
      }
      missing_path_ = files.at(missing->file_index).path;
      is_required_file_missing_ = is_required_file_missing_ || !part.is_optional;
      if (!source_.sends_partial_film && (part.is_video || (!part.is_optional && !source_.is_backup))) {
        throw MissingFileError(missing_path_);
      }
      return true;
    });
    return parts;
  }

  void send_parts(const std::vector<Part>& parts, const std::string& server_url) {
    std::int64_t total_size = 0;
    std::ranges::for_each(parts, [&total_size](const Part& part) { total_size += part.get_size(); });
    const std::int64_t earlier_bytes = sent_bytes_;
    run_in_parallel(parts.size(), transfer_count, [&](std::size_t index) {
      client_.transfers_.acquire();
      const ScopeExit on_exit([this] { client_.transfers_.release(); });
      if (client_.is_server_hung_) {
        throw FleetError(ErrorCode::timeout, client_.command_.get_server_url() + " does not answer");
      }
      HttpRequest request{"PUT", parts[index].url, {{"Content-Type", "application/octet-stream"}}};
      request.body.reserve(parts[index].get_size());
      for (const FileExtent& extent : parts[index].extents) {
        LocalFile(paths_.at(extent.file_index).value()).read_range(extent.offset, extent.size, request.body);
      }
      client_.send_part(std::move(request), server_url, progress_time_.load() + client_.timeout_);
      progress_time_ = get_time();
      client_.reporter_.report_progress("sending " + title_, (sent_bytes_ += parts[index].get_size()) - earlier_bytes,
                                        total_size);
    });
  }

  FleetClient& client_;
  const UploadSource& source_;
  HttpRequest request_;
  std::string title_;
  /// The results of UploadSource::find_file.
  std::map<int, std::optional<std::filesystem::path>> paths_;
  /// A file of the torrent that the library lacks and that cannot be sent, or empty.
  std::string missing_path_;
  bool is_required_file_missing_ = false;
  std::atomic<std::int64_t> sent_bytes_ = 0;
  std::atomic<TimePoint> progress_time_ = get_time();
};

void FleetClient::add_options(CLI::App& command) {
  command.add_option("--timeout")
      ->description(
          fmt::format("Give up when the fleet has made no progress for this long; {} by default", default_timeout_s))
      ->type_name("SECONDS")
      ->check(CLI::Range(1.0, 1e6));
}

FleetClient::FleetClient(const ApiCommand& command, ProgressReporter& reporter)
    : command_(command),
      reporter_(reporter),
      timeout_(from_seconds(command.has_argument("--timeout") ? command.get_argument<double>("--timeout")
                                                              : default_timeout_s)),
      transfer_timeout_(limit_timeout(initial_transfer_timeout)) {}

void FleetClient::check_server() const {
  command_.call_api({.target = "/v1/uploads/matches"}, limit_timeout(ApiCommand::default_timeout));
}

Duration FleetClient::limit_timeout(Duration timeout) const {
  return std::min(timeout, std::max(timeout_, minimum_request_timeout));
}

void FleetClient::handle_transfer_timeout(Duration timeout, TimePoint deadline) const {
  for (bool is_first_probe = true;; is_first_probe = false) {
    try {
      command_.send_request({.target = "/healthz"}, probe_timeout);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::timeout) {
        if (get_time() > deadline) {
          is_server_hung_ = true;
          throw FleetError(ErrorCode::timeout, error.what());
        }
        continue;
      }
    }
    is_server_hung_ = false;
    if (is_first_probe) {
      // The host answers, so the link is slow.
      transfer_timeout_ = limit_timeout(std::min(2 * timeout, maximum_transfer_timeout));
    }
    return;
  }
}

void FleetClient::tolerate_error(const Error& error, TimePoint deadline) const {
  const ErrorCode code = error.get_code();
  if (code == ErrorCode::unauthorized || code == ErrorCode::forbidden ||
      (is_retryable(code) && get_time() > deadline)) {
    throw FleetError(code, error.what());
  }
  if (!is_retryable(code)) {
    throw;  // NOLINT(misc-throw-by-value-catch-by-reference): every caller is handling `error`.
  }
  // The first second is that of a catalogue change on its way to the film's owner.
  if (get_time() > deadline - timeout_ + 1s && get_time() > retry_message_time_.load() + 10s) {
    retry_message_time_ = get_time();
    reporter_.print_message(fmt::format("retrying: {}", error.what()));
  }
}

HttpResponse FleetClient::send_request(const HttpRequest& request, Duration maximum_timeout) const {
  for (const TimePoint start_time = get_time();; wait_before_polling(start_time)) {
    try {
      return command_.send_request(request, transfer_timeout_);
    } catch (const Error& error) {
      const TimePoint deadline = start_time + std::min(timeout_, maximum_timeout);
      if (error.get_code() == ErrorCode::timeout) {
        handle_transfer_timeout(transfer_timeout_, deadline);
      }
      tolerate_error(error, deadline);
    }
  }
}

Json FleetClient::call_api(const HttpRequest& request, Duration maximum_timeout) const {
  return Json::parse(send_request(request, maximum_timeout).body.view());
}

Bytes FleetClient::fetch_extent(const std::string& film, const FileExtent& extent) const {
  const HttpResponse response =
      send_request({.target = fmt::format("{}/files/{}?offset={}&size={}", get_film_path(film), extent.file_index,
                                          extent.offset, extent.size)});
  if (std::ssize(response.body) != extent.size || get_header(response.headers, "playhead-checksum") !=
                                                      fmt::format("{:016x}", compute_checksum(response.body.view()))) {
    throw Error(ErrorCode::source_damaged,
                fmt::format("the bytes from offset {} were damaged in transit", extent.offset));
  }
  return response.body;
}

std::string FleetClient::choose_server(const Json& state) {
  const std::string& server_url = command_.get_server_url();
  const std::string owner_url = state.at("owner_url");
  // A command that uses another address than the host's public one may rely on a tunnel or a proxy.
  if (state.at("server_url") != server_url || owner_url == server_url ||
      owner_url.starts_with("https:") != server_url.starts_with("https:")) {
    return server_url;
  }
  const std::scoped_lock lock(servers_mutex_);
  if (!server_reachability_.contains(owner_url)) {
    try {
      ApiCommand::send_request({.target = "/healthz"}, probe_timeout, owner_url);
      server_reachability_[owner_url] = true;
    } catch (const Error&) {
      server_reachability_[owner_url] = false;
    }
  }
  return server_reachability_.at(owner_url) ? owner_url : server_url;
}

void FleetClient::send_part(HttpRequest request, const std::string& server_url, TimePoint deadline) {
  const Duration timeout = transfer_timeout_;
  try {
    ApiCommand::send_request(std::move(request), timeout, server_url);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::timeout) {
      handle_transfer_timeout(timeout, deadline);
    }
    const std::scoped_lock lock(servers_mutex_);
    server_reachability_.erase(server_url);
    throw;
  }
}

UploadResult FleetClient::upload_film(const std::string& film, const UploadSource& source) {
  return Upload(*this, film, source).run();
}

}  // namespace playhead
