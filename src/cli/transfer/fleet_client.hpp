#pragma once

#include <semaphore>

#include "cli/api_command.hpp"
#include "cli/transfer/progress_reporter.hpp"
#include "core/error.hpp"
#include "media/release/release_file.hpp"
#include "swarm/torrent_pieces.hpp"

namespace playhead {

/// The fleet has made no progress for `--timeout`, or has refused the token, so the other films would fail too.
class FleetError : public Error {
 public:
  using Error::Error;
};

/// A local file that the library needs is missing.
class MissingFileError : public Error {
 public:
  explicit MissingFileError(const std::string& path)
      : Error(ErrorCode::not_found, fmt::format("its file {} is needed, and is missing or differs", path)) {}
};

/// Where FleetClient::upload_film() finds the files of a film's torrent.
struct UploadSource {
  /// Returns nullopt if there is no such file. It is called once for each file that is needed, and only for those.
  std::function<std::optional<std::filesystem::path>(const ReleaseFile&)> find_file;
  /// The files have been verified by other means. See PartScope::own_file. The video is then sent even if a subtitle
  /// file is missing, and a release of the film is not taken back.
  bool is_backup = false;
  /// The film has no swarm, so MissingFileError follows only once all other files are sent.
  bool sends_partial_film = false;
  /// If false, MissingFileError follows as soon as the other files are sent, without a wait for the film's swarm.
  bool expects_whole_film = true;
};

struct UploadResult {
  std::string title;
  std::int64_t sent_bytes = 0;
};

/// Calls the API for commands that run for hours, during which hosts restart. Threads may share it.
class FleetClient {
 public:
  /// The number of requests with a large body that are in flight, which bounds the memory.
  static constexpr std::size_t transfer_count = 8;
  static constexpr std::size_t concurrent_film_count = 8;
  static constexpr std::int64_t read_size = 8 << 20;

  /// Adds the option --timeout.
  static void add_options(CLI::App& command);

  FleetClient(const ApiCommand& command, ProgressReporter& reporter);

  /// Throws at once if the server does not answer or refuses the token.
  void check_server() const;

  /// The value of --timeout.
  Duration get_timeout() const { return timeout_; }

  /// Both repeat the request after a retryable error. They throw FleetError, or the Error with which the host refuses.
  HttpResponse send_request(const HttpRequest& request, Duration maximum_timeout = Duration::max()) const;
  Json call_api(const HttpRequest& request, Duration maximum_timeout = Duration::max()) const;
  /// Reads at most `read_size` bytes from the library. Throws like send_request(), or ErrorCode::source_damaged.
  Bytes fetch_extent(const std::string& film, const FileExtent& extent) const;

  /// Sends what the library lacks of `film`, and returns once the film is kept. Throws FleetError, MissingFileError,
  /// std::system_error, or the Error with which the host refuses this film.
  UploadResult upload_film(const std::string& film, const UploadSource& source);

 private:
  class Upload;

  /// Returns if `error` may pass before `deadline`.
  void tolerate_error(const Error& error, TimePoint deadline) const;
  /// Returns the URL of the film's owner if that answers, which spares another host the forwarding of every byte.
  std::string choose_server(const Json& state);
  void send_part(HttpRequest request, const std::string& server_url, TimePoint deadline);
  /// No single request outlasts --timeout.
  Duration limit_timeout(Duration timeout) const;
  /// Tells a slow link from a host that hangs, and waits for the latter. Throws FleetError after `deadline`.
  void handle_transfer_timeout(Duration timeout, TimePoint deadline) const;

  const ApiCommand& command_;
  ProgressReporter& reporter_;
  Duration timeout_;
  std::counting_semaphore<transfer_count> transfers_{transfer_count};
  /// Once one film has not fitted, the others wait less for space.
  std::atomic<bool> is_library_full_ = false;
  /// It grows on a slow link.
  mutable std::atomic<Duration> transfer_timeout_;
  /// Parts that wait for their turn then fail at once.
  mutable std::atomic<bool> is_server_hung_ = false;
  std::mutex servers_mutex_;
  std::map<std::string, bool> server_reachability_;
  mutable std::atomic<TimePoint> retry_message_time_ = TimePoint();
};

}  // namespace playhead
