#pragma once

#include <deque>

#include "core/bytes.hpp"
#include "core/file.hpp"
#include "core/segment_key.hpp"
#include "encoder/shared_payloads.hpp"

namespace playhead {

/// The descriptors that a worker inherits besides stderr.
inline constexpr int worker_channel_descriptor = 3;
inline constexpr int worker_slot_lock_descriptor = 4;
inline constexpr int worker_shared_memory_descriptor = 5;

/// Raise it when a host and a worker of different releases would misunderstand each other.
inline constexpr int worker_protocol_version = 5;
/// A worker exits with this code, before it takes a job, unless its identity is the one that its host expects.
inline constexpr int identity_mismatch_exit_code = 78;
/// The worker could not allocate memory or create a thread, which is no evidence about the film.
inline constexpr int resource_shortage_exit_code = 79;

inline std::string format_worker_identity(const ProfileId& profile) {
  return fmt::format("{}/{}", worker_protocol_version, profile);
}

/// The name under which an index worker sends the serialized MediaIndex.
inline const RenditionId media_index_rendition = make_media_index_key({}, {}).track.rendition;

/// The name under which a scan worker sends its ScanResult as JSON.
inline const RenditionId scan_result_rendition("scan");

/// A job begins with `job` and ends with `done` or `failed`. Between jobs a worker ignores every other message.
enum class MessageType : std::uint32_t {
  // From the host.
  job,         ///< An EncodeRequest, an IndexRequest, or the CPU time for a check.
  cancel,      ///< No body.
  core_share,  ///< The number of cores that the job would get if its CPU time were spent and not modelled.
  data,        ///< The payload answers the worker's latest request.
  // From the worker.
  read,           ///< A ByteRange of the source. The answer is a non-empty prefix.
  prefetch,       ///< A ByteRange of the source.
  load_index,     ///< No body. The answer is the serialized MediaIndex of the job's film.
  progress,       ///< The fraction that is done.
  output,         ///< A RenditionId, with its bytes as the payload.
  done,           ///< The CPU time that the job used.
  failed,         ///< Error::to_json().
  load_file,      ///< The index of a file beside the film. The answer is its content.
  list_sidecars,  ///< No body. The answer is the JSON of the film's Sidecars.
  fragment,       ///< A RenditionId, with the next bytes of its output as the payload; see EncodeRequest.
};

/// Precedes the JSON body and the payload of each message.
struct FrameHeader {
  MessageType type;
  std::uint32_t body_size;
  std::uint32_t payload_size;
  /// If it is not zero, the payload is in SharedPayloads and does not follow the body.
  std::uint32_t is_payload_shared;
};

struct WorkerMessage {
  MessageType type = MessageType::job;
  Json body;
  Bytes payload;
};

/// The job of an index worker or a scan worker.
struct IndexRequest {
  std::int64_t source_size = 0;
  /// ScanResult::corrections of the film's latest scan.
  std::string corrections;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IndexRequest, source_size, corrections)

struct EncodeRequest {
  SegmentKey key;
  /// The video rendition of `key` and its companions.
  std::vector<RenditionId> renditions;
  std::string run_id;
  /// The worker must first close the film of its previous job, whose state may derive from corrupt bytes.
  bool discard_previous_state = false;
  /// A scan of the whole film has confirmed its index.
  bool is_scanned = false;
  /// See EncodeMonitor::needs_fragments().
  bool needs_fragments = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EncodeRequest, key, renditions, run_id, discard_previous_state,
                                                is_scanned, needs_fragments)

/// Frames messages on a stream socket. Partial transfers are kept, so a caller may stop waiting at any time. One thread
/// may send while another receives.
class MessageChannel {
 public:
  static constexpr std::size_t maximum_body_size = 16 << 10;
  static constexpr std::size_t maximum_payload_size = 64 << 20;

  enum class Mode { blocking, non_blocking };

  MessageChannel(FileDescriptor socket, SharedPayloads shared)
      : socket_(std::move(socket)), shared_(std::move(shared)) {}

  int get_descriptor() const { return socket_.get(); }

  void enqueue(const WorkerMessage& message);
  /// Returns whether every enqueued message has been sent. Throws std::system_error if the peer has disconnected.
  bool flush(Mode mode);
  /// Returns nullopt if it would block. Throws std::system_error if the peer has disconnected, and another exception
  /// if the message is malformed or too large.
  std::optional<WorkerMessage> receive(Mode mode);

 private:
  /// Returns whether `input_` holds `size` bytes.
  bool fill_input(std::size_t size, Mode mode);

  FileDescriptor socket_;
  SharedPayloads shared_;
  std::deque<Bytes> output_;
  std::string input_;
  std::size_t input_size_ = 0;
};

}  // namespace playhead
