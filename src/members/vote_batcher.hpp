#pragma once

#include "members/member_protocol.hpp"

namespace playhead {

/// Sends the votes that concurrent moves request from one host in one call, which that host answers after one write.
class VoteBatcher {
 public:
  VoteBatcher(EventLoop& loop, HostDirectory& hosts) : loop_(loop), hosts_(hosts) {}

  /// Returns nullopt if the call fails.
  Task<std::optional<Vote>> request_vote(const HostId& host, VoteRequest request);

 private:
  struct Batch {
    std::vector<VoteRequest> requests;
    std::vector<Future<std::optional<Vote>>> votes;
  };

  Task<> send_batch(HostId host);

  EventLoop& loop_;
  HostDirectory& hosts_;
  std::map<HostId, Batch> unsent_batches_;
};

}  // namespace playhead
