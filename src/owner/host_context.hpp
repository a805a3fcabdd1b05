#pragma once

#include <random>

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"
#include "cluster/segment_service.hpp"
#include "net/rpc/rpc.hpp"
#include "owner/coordination_options.hpp"
#include "owner/film_indexes.hpp"
#include "owner/segment_producer.hpp"
#include "planner/admission.hpp"
#include "planner/run_plan.hpp"
#include "swarm/swarm.hpp"

namespace playhead {

/// The parts of a host that the coordination roles use.
struct HostContext {
  EventLoop& loop;
  Rpc& rpc;
  Membership& membership;
  Catalogue& catalogue;
  SegmentService& segments;
  Swarm& swarm;
  FilmIndexes& indexes;
  SegmentProducer& producer;
  CoordinationOptions options;
  std::mt19937_64 random;

  /// Like Rpc::call(), and reports a host that does not answer to the failure detector.
  Task<RpcMessage> call_host(HostId host, std::string method, Json body, RpcCallOptions call_options = {}) const;
  /// Returns the record of a film that is ready; throws ErrorCode::not_found.
  Task<std::shared_ptr<const FilmRecord>> fetch_ready_film(FilmId film) const;
  /// Returns the expected CPU time of one segment of the video `rendition` on this host.
  double estimate_segment_cpu_s(const FilmRecord& film, const RenditionId& rendition) const;
  RunLoad estimate_load(const FilmRecord& film, const RenditionId& rendition, const Run& run) const;
  /// Returns whether `host` is draining, and another one can take its work.
  bool is_leaving(const HostId& host) const;
  /// Segments whose deadline is after this time are not encoded yet.
  TimePoint get_encoding_horizon() const { return loop.now() + options.run_ahead; }
};

/// Returns the audio and subtitle renditions, which are made together with any video rendition.
std::vector<RenditionId> list_companions(const FilmInfo& info);

}  // namespace playhead
