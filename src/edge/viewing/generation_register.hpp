#pragma once

#include "edge/viewing/viewing_table.hpp"

namespace playhead {

/// The max-register that holds each viewing's latest statement on the hosts named in its id.
///
/// Each operation exchanges values with a majority of those hosts. Majorities intersect, so after read() this host's
/// replica is at least as new as every statement whose write() had returned, on any host, when the read began.
///
/// Any other host can run the operations too. It keeps a copy of the value, which never counts towards a majority. A
/// link has no register: its Viewing is on its home.
///
/// Each operation throws ErrorCode::no_quorum, or ErrorCode::restate_required with "restate_token". All but close()
/// throw ErrorCode::viewing_closed.
class GenerationRegister {
 public:
  GenerationRegister(Rpc& rpc, Membership& membership, ViewingTable& viewings);

  /// Creates the replicas, on the hosts whose tokens are in `restate_token`. This host need not be one of them.
  /// If that fails, it closes the replicas that may have been created.
  Task<> open(ViewingId id, Statement statement, std::string restate_token, bool was_established);
  /// Sends `statement` to the other replicas and to the film's owner at the same time. Returns the restate token of the
  /// hosts that have lost the viewing, or an empty string. `received_at` dates the position, unless a replica has an
  /// earlier date for it.
  Task<std::string> write(ViewingId id, Statement statement, Timestamp received_at, std::string restate_token);
  Task<std::shared_ptr<Viewing>> read(ViewingId id);
  /// While the result lives, a host that has only a copy of `viewing` learns of a new generation, as a replica does.
  Subscription watch_generation(const std::shared_ptr<Viewing>& viewing);
  /// If it throws, the close still takes effect as soon as this host reaches the owner or the other replicas.
  Task<> close(ViewingId id);

 private:
  /// Identifies a statement.
  using Version = std::tuple<ViewerKey, Generation, std::int64_t>;

  static constexpr RpcMethod<Version, bool> confirm_method{"edge.confirm_statement", Forwarding::allowed};

  bool is_member(const ViewingId& id) const;
  /// Returns the host that counts the viewer as its own, and passes its statements on to the film's owner.
  HostId select_attached_host(const ViewingId& id) const;
  Task<> read_when_generation_ends(std::shared_ptr<Viewing> viewing, std::stop_token stop);
  Task<NoMessage> wait_for_generation_end(std::pair<ViewerKey, Generation> known, RpcContext call) const;
  Task<> refresh_silent_viewings();
  Task<> refresh_viewing(std::shared_ptr<Viewing> viewing);
  Task<> repeat_close(ViewingId id);
  RegisterValue get_local_value(const ViewingId& id) const;
  std::shared_ptr<Viewing> merge_value(const ViewingId& id, const RegisterValue& value);
  std::optional<Version> find_version(const ViewerKey& key) const;
  /// Returns whether one other host, which completes a majority, has the same statement as this host.
  Task<bool> confirm_version(const ViewingId& id);
  /// With `is_opening`, this host keeps no copy, because it need not serve the viewing.
  Task<std::string> exchange_values(const ViewingId& id, RegisterValue proposal, bool is_opening = false);
  RegisterValue answer_exchange(const ViewingId& id, const RegisterValue& proposal);

  EventLoop& loop_;
  Rpc& rpc_;
  Membership& membership_;
  ViewingTable& viewings_;
  /// Has an entry for each running repeat_close().
  std::set<ViewerKey> repeated_closes_;
};

}  // namespace playhead
