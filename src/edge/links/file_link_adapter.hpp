#pragma once

#include "edge/links/read_steering.hpp"
#include "net/http/http.hpp"
#include "planner/original_file.hpp"

namespace playhead {

/// One range of a film's file, or of a file beside it.
struct FileRequest {
  ViewingId id;
  /// Set for the film's own file.
  std::shared_ptr<const FilePartition> partition;
  /// Set for a file beside the film.
  std::optional<int> file_index;
  ByteRange range;
  std::stop_token disconnected;
  /// Throws if the film no longer has the link's source.
  std::function<void()> require_source;
  /// The previous process has admitted and begun the response.
  bool is_resumed = false;
  ByteAdmitter admit_bytes = admit_without_limit;
};

/// Sends a film's own file, and infers the viewing's statements from how far its player has read.
///
/// The link's newest response steers, unless it reads the container's header or index. The playhead follows the clock,
/// at most `max_link_buffer_s` behind the bytes that have been read, and pauses when it reaches them. A response holds
/// at most two parts of 1 MiB. One that begins at the header of a link which the swarm cannot admit gets only spare
/// throughput. See journal/original-file.md.
class FileLinkAdapter {
 public:
  /// See FilmSourceManager::read_stored().
  using StoredReader = std::function<Task<Bytes>(FilmId, ByteRange, std::stop_token)>;

  FileLinkAdapter(EventLoop& loop, OwnerClient& owners, StoredReader read_stored, ViewingTable& viewings,
                  LinkHomes& homes, std::int64_t max_response_count)
      : loop_(loop),
        owners_(owners),
        read_stored_(std::move(read_stored)),
        viewings_(viewings),
        steering_(loop, homes, viewings),
        max_response_count_(max_response_count) {}

  /// Returns the body once its first bytes are there. Throws ErrorCode::hold_timeout at `deadline`,
  /// ErrorCode::over_capacity if the swarm cannot supply a further viewer, and ErrorCode::limit_exceeded if the link
  /// has too many responses. Unless `can_redirect`, it returns at `deadline` a body that goes on waiting.
  Task<BodyStream> open_stream(FileRequest request, TimePoint deadline, bool can_redirect);

 private:
  class Response;
  struct ReadHistory;

  std::shared_ptr<ReadHistory> find_or_create_history(const ViewerKey& key);
  /// `requested_at` is when the response that reveals the position was requested.
  void state_position(const ViewingId& id, ReadHistory& history, TimePoint requested_at, double position_s,
                      PlaybackState state);

  EventLoop& loop_;
  OwnerClient& owners_;
  StoredReader read_stored_;
  ViewingTable& viewings_;
  ReadSteering steering_;
  /// The limit for each link.
  std::int64_t max_response_count_;
  LruCache<ViewerKey, std::shared_ptr<ReadHistory>> histories_{20'000};
  std::int64_t response_count_ = 0;
};

}  // namespace playhead
