#pragma once

#include <set>

#include "owner/coordination_protocol.hpp"
#include "owner/host_context.hpp"
#include "owner/owner_client.hpp"
#include "owner/playhead_relay.hpp"

namespace playhead {

/// However many viewers this host serves, a film's owner has at most one playhead batch and one poll per segment in
/// flight from it. Heartbeats cause no message. For a popular film both go through relays, which merge them again.
class RpcOwnerClient final : public OwnerClient {
 public:
  explicit RpcOwnerClient(HostContext& host);

  void set_playhead(const FilmId& film, const ViewerKey& viewer, const Statement& statement,
                    TimePoint stated_at) override;
  void release_playhead(const FilmId& film, const ViewerKey& viewer) override;
  void close_playhead(const FilmId& film, const ViewerKey& viewer) override;
  Task<Bytes> wait_for_segment(SegmentKey key, TimePoint deadline, std::stop_token stop) override;
  Task<Json> explain_wait(SegmentKey key) override;
  Task<Json> describe_film(FilmId film) override;
  Task<Json> prepare_film(FilmId film, std::vector<RenditionId> renditions) override;

 private:
  struct ForwardedFilm {
    Condition has_work;
    std::map<ViewerKey, Playhead> playheads;
    /// The changes that have not been sent.
    PlayheadBatch pending;
    TimePoint renew_at;
    /// The owner and the session that acknowledged the last batch.
    std::optional<HostId> owner;
    std::string session;
    std::uint64_t relay_count = 0;
    /// Changes after each failed batch, because a relay that answers pings may still be unable to reach the owner.
    std::size_t relay_rank = 0;
  };

  /// A relay polls the owner directly, so that polls cannot form a cycle.
  enum class PollRoute { direct, any };
  using Poll = Future<std::vector<HostId>>;

  std::optional<HostId> find_owner(const FilmRecord& film) const;
  std::optional<HostId> find_relay(const FilmId& film) const;
  Task<RpcMessage> call_owner(FilmId film, std::string method, Json request, RpcCallOptions options = {});
  Task<RpcMessage> call_while_reachable(HostId host, std::string method, Json request, RpcCallOptions options) const;

  /// Returns the film's state, and wakes or starts the task that forwards it.
  ForwardedFilm& open_film(const FilmId& film);
  void resend_playheads(const FilmId& film);
  Task<> forward_playheads(FilmId film);
  /// Returns the delay before the next batch.
  Task<Duration> send_batch(FilmId film);

  Task<std::vector<HostId>> wait_for_holders(SegmentKey key, PollRoute route, TimePoint deadline, std::stop_token stop);
  Task<> poll_segment(SegmentKey key, PollRoute route, std::shared_ptr<Poll> poll);
  Task<RpcMessage> send_poll(const SegmentKey& key, PollRoute route);
  Task<std::optional<Bytes>> fetch_or_recover(SegmentKey key, std::vector<HostId> holders);

  HostContext& host_;
  PlayheadRelay playhead_relay_;
  std::map<FilmId, ForwardedFilm> films_;
  /// A poll is shared by its task and its waiters, and ends when the waiters have all left.
  std::map<std::pair<SegmentKey, PollRoute>, std::weak_ptr<Poll>> polls_;
  Subscription membership_subscription_;
};

}  // namespace playhead
