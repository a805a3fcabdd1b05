#pragma once

#include "core/bytes.hpp"
#include "core/future.hpp"
#include "core/segment_key.hpp"
#include "planner/segment_demand.hpp"

namespace playhead {

/// A request to make and save one segment.
struct SegmentJob {
  /// Returns a file beside the film, read with the given priority.
  using FileLoader = std::function<Task<Bytes>(int file_index, Priority, std::stop_token)>;
  using FragmentHandler = std::function<void(const RenditionId&, const Bytes&)>;

  SegmentKey key;
  /// Audio and subtitle tracks whose segments of the same index are made with a video segment, if they need no further
  /// bytes and do not fail.
  std::vector<RenditionId> companions;
  /// The host whose swarm session supplies the source bytes that the library lacks; empty to read only the library.
  HostId source_host;
  /// It orders the job's source reads, and the job itself in the remux pool.
  Priority priority;
  /// For logs.
  std::string run_id;
  /// Unset if the job may read only the film's file.
  FileLoader load_file;
  /// The member for whom the remux pool makes it.
  AccountId member;
  /// Whether an encoder of this host has crashed or hung on the segment before.
  bool has_crashed = false;
  /// If false, the outputs are only returned; see SegmentJobQueue::make_unsaved_segments().
  bool is_saved = true;
  /// As in EncodeRequest.
  bool is_scanned = false;
  /// Further transcodes that an encoder makes from the same decoded frames. A job that fails with them is cancelled,
  /// and the next job for `key` omits them.
  std::vector<RenditionId> other_transcodes;
  /// If it is set, it gets the fragments of an encoder's transcodes and default audio, once their source is verified.
  FragmentHandler on_fragment;
};

/// The film's audio and subtitle tracks, and the SegmentJob::other_transcodes, whose segments a video job has not
/// saved. Each needs a job of its own.
using OmittedTracks = std::vector<RenditionId>;

/// The two stages of a job. A failure is an Error: `cancelled`, `encoder_failed` (the worker crashed or hung and is
/// replaced), `source_damaged` (permanent, and only for the job's own track), `disk_full`, or a failure to reach the
/// source.
struct StartedJob {
  /// Ready when the slot can take another job. The value is the CPU time that the job used. If the worker fails on
  /// unverified bytes, the value is zero and `saved` tells whether a peer or the source was the cause.
  Future<Duration> encoded;
  /// Ready when the source is verified and the outputs are published. It is nullopt if they were discarded because a
  /// peer had sent corrupt bytes, so that the job must run again. Fails whenever `encoded` fails.
  Future<std::optional<OmittedTracks>> saved;
};

struct SlotStatus {
  /// Whether the worker is blocked on source bytes, and so uses no CPU.
  bool is_waiting_for_source = false;
  /// The fraction of the current job that is done.
  double progress = 0;
  bool is_paused = false;
  /// Whether it is blocked on bytes beyond the range that the index gives for its segment.
  bool is_beyond_range = false;
  /// The offset of the latest source read.
  std::int64_t read_offset = 0;
};

}  // namespace playhead
