#pragma once

#include <variant>

#include "coordination/owner_client.hpp"
#include "core/lru_cache.hpp"
#include "core/rate_counter.hpp"
#include "edge/edge_options.hpp"
#include "edge/parallel_calls.hpp"
#include "edge/viewing/register_value.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "planner/playhead.hpp"

namespace playhead {

/// This host's replica of a viewing's register, or its copy if it is not one of the viewing's hosts, and the state of
/// the requests that it serves for the viewing.
struct Viewing {
  ViewingId id;
  /// When this host got its replica.
  TimePoint created_at;
  /// The highest statement that this host has seen.
  Playhead playhead;
  PositionDate date;
  /// A host of release 0.4.0 has left the recording of its position to this one.
  bool has_unrecorded_statement = false;
  /// The time of the first of the latest consecutive statements that say `playing`.
  std::optional<TimePoint> playing_since;
  bool is_closed = false;
  /// When this host learned of the close.
  TimePoint closed_at = TimePoint::max();
  /// Requested, and then replaced, when the generation rises or the viewing closes or expires.
  std::stop_source generation_ended;
  /// The latest exchange with the other replicas, which still receives the replies that a majority did not need.
  std::optional<ParallelCalls<RegisterValue>> last_exchange;
  /// Whether the viewer sends its statements to this host.
  bool is_attached = false;
  /// Whether this host passes the statements on to the film's owner.
  bool is_forwarded = false;
  bool is_stalled = false;
  /// When the generation began, until its first video segment is served.
  std::optional<TimePoint> unserved_since;
  /// The generation of the latest segment request, if that was refused as ErrorCode::over_capacity.
  std::optional<Generation> refused_generation;
  std::int64_t held_request_count = 0;
  RateCounter statement_counter;
  Subscription expiry_timer;
};

/// The replicas on this host. A replica is never behind a statement that this host has acknowledged, even before a
/// restart or an expiry.
///
/// That holds because only a statement that echoes a fresh restate token creates a replica. The viewer made that
/// statement after the token was issued, so it supersedes all that came before; and a token is fresh for no longer than
/// a replica lives, so nothing that this process acknowledged after issuing the token has been forgotten.
class ViewingTable {
 public:
  /// `incarnation` distinguishes this process from earlier ones at the same address.
  ViewingTable(EventLoop& loop, OwnerClient& owners, const EdgeOptions& options, std::string incarnation);

  /// Returns null if this host has no replica.
  std::shared_ptr<Viewing> find_viewing(const ViewerKey& key) const;
  /// Returns the id of the replica that was created with `text`, which saves its verification, or nullptr.
  const ViewingId* find_id(const std::string& text) const;
  bool is_closed(const ViewerKey& key) const;
  /// Each key with the result of is_closed_by_minority().
  using ClosedKeys = std::vector<std::pair<ViewerKey, bool>>;
  ClosedKeys list_closed_keys() const { return closed_keys_.list_entries(); }
  void restore_closed_keys(const ClosedKeys& keys);
  /// Returns how many viewings this process has seen close.
  std::int64_t get_close_count() const { return close_count_; }
  bool is_closed_by_minority(const ViewerKey& key) const { return closed_keys_.find(key).value_or(false); }
  /// Throws ErrorCode::viewing_closed.
  void require_open(const ViewerKey& key) const;
  const std::map<ViewerKey, std::shared_ptr<Viewing>>& get_viewings() const { return viewings_; }
  std::int64_t count_attached() const;

  /// The links that have played. Unlike a Viewing, this record outlasts a pause.
  void record_played_link(const ViewerKey& key);
  bool has_link_played(const ViewerKey& key) const { return played_link_keys_.find(key).has_value(); }
  std::vector<ViewerKey> list_played_links() const;
  /// Returns how many links record_played_link() has added in this process.
  std::int64_t get_played_link_count() const { return played_link_count_; }

  /// Tokens may be concatenated, and each host recognizes its own.
  std::string issue_restate_token() const;

  /// Raises the replica to `playhead` if that is newer, and returns it. Returns null if there is no replica and
  /// `restate_token` is not fresh. Throws ErrorCode::limit_exceeded if its member has too many viewings.
  std::shared_ptr<Viewing> merge_statement(const ViewingId& id, const Playhead& playhead,
                                           std::string_view restate_token);
  void close_viewing(const ViewingId& id, bool is_by_minority = false);
  /// Tells the film's owner of a close, for a host that cannot reach the replica that forwards the statements.
  void forward_close(const ViewingId& id) const { owners_.close_playhead(id.claims.film, id.key); }
  /// From now on, passes the viewing's statements to the film's owner, whichever host receives them.
  void forward_statements(Viewing& viewing) const;
  /// Ends this host's renewals of the playhead, until the next call of forward_statements().
  void stop_forwarding(Viewing& viewing) const;

 private:
  bool is_fresh(std::string_view restate_token) const;
  std::shared_ptr<Viewing> create_viewing(const ViewingId& id);
  void send_to_owner(const Viewing& viewing) const;
  void restart_expiry_timer(Viewing& viewing);
  void expire_viewing(const ViewerKey& key);
  void end_viewing(Viewing& viewing);

  EventLoop& loop_;
  OwnerClient& owners_;
  const EdgeOptions& options_;
  std::string incarnation_;
  TimePoint started_at_;
  std::map<ViewerKey, std::shared_ptr<Viewing>> viewings_;
  std::map<AccountId, std::int64_t> open_counts_by_member_;
  /// Each with whether a host in a minority has closed it.
  mutable LruCache<ViewerKey, bool> closed_keys_;
  std::int64_t close_count_ = 0;
  mutable LruCache<ViewerKey, std::monostate> played_link_keys_;
  std::int64_t played_link_count_ = 0;
};

}  // namespace playhead
