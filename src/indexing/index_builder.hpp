#pragma once

#include "core/semaphore.hpp"
#include "encoder/worker_launcher.hpp"
#include "source/source_stream.hpp"

namespace playhead {

struct IndexedFilm {
  FilmInfo info;
  /// The init segments and, as `media_index_rendition`, the serialized index.
  RenditionBytes outputs;
};

/// The files beside a film, with the content of those that an index worker reads, by file index.
struct SidecarFiles {
  std::vector<Sidecar> sidecars;
  std::map<int, Bytes> contents;
};

/// Indexes films in short-lived worker processes, of which a bounded number run at a time. A process whose swarm
/// stalls is ended, and another is started when the missing bytes arrive, so a dead swarm blocks no other film.
class IndexBuilder {
 public:
  static constexpr int maximum_process_count = 8;

  IndexBuilder(EventLoop& loop, SourceService& sources, HostId local_host, WorkerLauncher& launcher);

  /// The film's source must be open on this host. Neither the result nor a permanent failure (`unsupported_media`,
  /// `source_damaged`) derives from an unverified byte or from an unhealthy host. If `source_timeout` is set, a read
  /// that waits for longer throws ErrorCode::swarm_unavailable.
  Task<IndexedFilm> build_index(FilmId film, IndexRequest request, const SidecarFiles& sidecars,
                                std::optional<Duration> source_timeout, std::stop_token stop);

 private:
  /// Returns nullopt if the worker read corrupt bytes.
  Task<std::optional<WorkerResult>> run_verified_job(FilmId film, IndexRequest request, const SidecarFiles& sidecars,
                                                     std::optional<Duration> source_timeout, std::stop_token stop);
  Task<WorkerResult> run_process(WorkerJob job, std::stop_token stop);

  EventLoop& loop_;
  SourceService& sources_;
  HostId local_host_;
  WorkerLauncher& launcher_;
  Semaphore process_permits_;
};

}  // namespace playhead
