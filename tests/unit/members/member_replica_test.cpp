#include "member_fleet.hpp"
#include "members/member_protocol.hpp"

namespace playhead {
namespace {

/// Four hosts with one group, which the test calls as a GroupMove would.
class MemberReplicaTest : public testing::Test, public MemberFleet {
 public:
  void SetUp() override {
    group_count = 1;
    grow_to(4);
    ASSERT_TRUE(wait_until_settled());
    write(0, "ada", 1);
    time.advance(2 * write_back_time);
    set = request_vote(0, {}).state.set;
    for (int number = 0; number < 4; ++number) {
      (set.find_replica(get_host_id(number)) != nullptr ? replica_number : other_number) = number;
    }
  }

  template <typename Request, typename Reply>
  Reply call(int number, RpcMethod<Request, Reply> method, std::type_identity_t<Request> request) {
    return run_task(number, get_host(number).rpc->call(get_host_id(number), method, std::move(request)));
  }

  Vote request_vote(int number, const VoteRequest& request) { return call(number, vote_method, {request}).at(0); }

  ReplicaSet set;
  int replica_number = 0;
  int other_number = 0;
};

TEST_F(MemberReplicaTest, APromiseRefusesLowerBallotsAlsoAfterARestart) {
  request_vote(replica_number, {0, set, Ballot(5, 1)});
  kill(replica_number);
  launch(replica_number);

  const Vote vote = request_vote(replica_number, {0, set, Ballot(4, 1), set});

  EXPECT_EQ(vote.state.promised, Ballot(5, 1));
  EXPECT_FALSE(vote.state.accepted);
}

TEST_F(MemberReplicaTest, AWriteThatEndsAfterTheSealIsNotConfirmed) {
  const WithPayload<ShardRequest> request{{get_member_shard("ada"), set}, Bytes(std::string("ada/field\t200\t2\n"))};
  ASSERT_TRUE(call(replica_number, write_replica_method, request).body.is_served);
  // This one waits for the journal's next write.
  Host& host = get_host(replica_number);
  const auto reply = start_task(host.loop, host.rpc->call(get_host_id(replica_number), write_replica_method, request));
  time.advance(1ms);

  request_vote(replica_number, {0, set, Ballot(1, 1), set});

  ASSERT_TRUE(time.advance_until([&reply] { return reply.is_ready(); }, 1s));
  EXPECT_FALSE(reply.get_result().body.is_served);
}

TEST_F(MemberReplicaTest, ACopyForASuccessorIsNotDeletedAsASurplusOne) {
  const DiskId disk_id = request_vote(other_number, {0, set}).disk_id;
  ASSERT_TRUE(call(other_number, copy_group_method, {0, set, disk_id, set.replicas, 3, true}));

  time.advance(2 * write_back_time);

  EXPECT_THAT(list_holders("ada"), testing::SizeIs(4));
}

}  // namespace
}  // namespace playhead
