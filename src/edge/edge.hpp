#pragma once

#include "catalogue/catalogue.hpp"
#include "catalogue/revocations.hpp"
#include "cluster/membership.hpp"
#include "cluster/state_files.hpp"
#include "coordination/owner_client.hpp"
#include "core/hash.hpp"
#include "edge/edge_options.hpp"
#include "indexing/film_indexes.hpp"
#include "library/library.hpp"
#include "net/http/http.hpp"
#include "net/rpc/rpc.hpp"
#include "net/secrets.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

class FilmTransfer;
class Handover;
class MemberStore;
class PosterStore;

/// What an Edge distributes among its parts. No part sees the whole.
struct EdgeDependencies {
  EventLoop& loop;
  Rpc& rpc;
  Membership& membership;
  Catalogue& catalogue;
  Revocations& revocations;
  MemberStore& members;
  SegmentService& segments;
  Library& library;
  FilmIndexes& indexes;
  OwnerClient& owners;
  const Secrets& secrets;
  EdgeOptions options;
  /// See StatusApi.
  std::function<Json()> describe_placement;
  std::function<Json()> describe_roles;
  /// See FilmSourceManager::read_stored().
  std::function<Task<Bytes>(FilmId, ByteRange, std::stop_token)> read_stored;
  /// Without it, a restart forgets the closed viewings and the responses that it cuts short.
  std::optional<StateFiles> state_files;
  /// These are null in tests without a library.
  Handover* handover = nullptr;
  FilmTransfer* transfer = nullptr;
  PosterStore* posters = nullptr;
  /// See ViewingApi.
  std::function<std::string(std::size_t)> generate_bytes = &generate_random_bytes;
};

/// Returns the reply of a host that has no Edge yet which could serve `request`.
HttpResponse refuse_while_starting(const HttpRequest& request);

/// One host's part in serving viewers: the HTTP API, viewings, the generation check and held requests. The constructor
/// registers its RPC methods.
class Edge {
 public:
  explicit Edge(EdgeDependencies dependencies);
  Edge(const Edge&) = delete;
  Edge& operator=(const Edge&) = delete;
  ~Edge();

  /// Every failure becomes an error response. `received_at` defaults to the time of the call.
  Task<HttpResponse> handle_request(HttpRequest request, std::stop_token disconnected,
                                    std::optional<TimePoint> received_at = {});
  /// Returns `rest`, the end of a plain link's response that the previous process has begun, subject to the link's
  /// access like any other response. Throws if that has ended.
  Task<HttpResponse> resume_response(HttpRequest http, HttpResponse rest, std::stop_token disconnected);
  /// Returns whether `request` has an admin token. Throws ErrorCode::unauthorized if its token is invalid.
  bool allows_upload(const HttpRequest& request) const;
  bool is_admin_request(const HttpRequest& request) const;
  /// See ImportPacer::get_packet_rate().
  std::optional<std::int64_t> get_background_rate() const;

  /// Returns once the responses that a stock player could not resume have ended. Call it before the drain, which stops
  /// the encoders.
  Task<> finish_streams();
  /// Sends this host's viewers to their other hosts, and returns once they have gone. Call it once the membership shows
  /// this host as draining.
  Task<> drain();
  /// Plain links cannot move, so their players finish the video that they are reading, and then wait for this host's
  /// next process.
  Task<> finish_plain_responses(Duration timeout);
  /// Writes the viewers' last positions, and hands this host's share of the members' state to the others.
  Task<> hand_over_member_state();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace playhead
