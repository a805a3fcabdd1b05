#pragma once

#include "fleet/cluster.hpp"
#include "library/copy_handover.hpp"
#include "library/poster_store.hpp"
#include "store/data_kinds.hpp"

namespace playhead {

/// The data's side of this host's retirement. count_uncopied_data() is the only judge of whether the fleet can do
/// without this host's disk. A refusal or silence never counts as a copy.
class Handover {
 public:
  /// No kind is absent.
  using Counts = std::map<DataKind, std::int64_t>;

  /// `hand_over_member_shards` is MemberStore::count_shards_awaiting_copies().
  Handover(Rpc& rpc, Cluster& cluster, CopyHandover& copies, PosterStore& posters,
           std::function<Task<std::int64_t>()> hand_over_member_shards, std::filesystem::path data_directory);

  /// Retires this host unless that has begun, and from then on hands its data over in the background. Throws
  /// ErrorCode::conflict unless another host confirms that it stays.
  Task<> begin_retirement();
  /// Hands over what takes little time, and returns how many items of each kind are not safe without this host. If
  /// none is, it completes the retirement.
  Task<Counts> count_uncopied_data();

 private:
  Task<> retire_if_replaceable();
  Task<bool> is_successor(HostId host);
  /// Returns whether this host stays, to a `caller` that is about to retire.
  Task<bool> confirm_succession(HostId caller);
  Task<std::int64_t> hand_over_kind(DataKind kind);
  Task<> hand_over_periodically();
  Task<> log_unknown_data() const;

  Rpc& rpc_;
  EventLoop& loop_ = rpc_.get_loop();
  Cluster& cluster_;
  HostDirectory& hosts_ = cluster_.get_host_directory();
  CopyHandover& copies_;
  PosterStore& posters_;
  std::function<Task<std::int64_t>()> hand_over_member_shards_;
  std::filesystem::path data_directory_;
  /// The latest call of retire_if_replaceable().
  std::optional<Future<>> attempt_;
  Semaphore pass_mutex_{loop_, 1};
  TimePoint next_pass_time_;
};

}  // namespace playhead
