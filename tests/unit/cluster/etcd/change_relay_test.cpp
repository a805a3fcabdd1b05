#include "cluster/etcd/change_relay.hpp"

#include <gmock/gmock.h>

#include "support/fake_etcd.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

constexpr Topic test_topic{"test", false, {"test.poll"}};

/// One relay, and a follower whose state outlives it.
class ChangeRelayTest : public testing::Test {
 protected:
  struct Relay {
    explicit Relay(ChangeRelayTest& test)
        : loop(test.time_.add_loop()),
          rpc(test.network_.add_host(loop, HostId("relay:1"))),
          client(test.etcd_.connect_client(loop)),
          relay(loop, *rpc, *client, test.topic_) {}
    ~Relay() { loop.shut_down(); }

    EventLoop& loop;
    std::unique_ptr<Rpc> rpc;
    std::unique_ptr<Etcd> client;
    ChangeRelay relay;
  };

  void write_key(const std::string& name, const std::string& value) {
    time_.run_task(relay_->loop, relay_->client->write_key({test_topic.get_key(name), value}));
  }

  /// Polls twice, because the first poll after an outage may fail.
  void follow_changes() {
    for (int poll_count = 0; poll_count < 2; ++poll_count) {
      try {
        const ChangeBatch batch = decode_change_batch(
            time_.run_task(relay_->loop, relay_->rpc->call(HostId("relay:1"), test_topic.poll_method, cursor_, {20s})));
        if (batch.is_reset) {
          ++reset_count_;
          values_.clear();
        }
        for (const EtcdEntry& entry : batch.entries) {
          values_[entry.get_name()] = entry.value;
        }
        cursor_ = Json(batch.cursor).get<ChangeCursor>();
      } catch (const Error& error) {
        EXPECT_EQ(poll_count, 0) << error.what();
      }
    }
  }

  /// Returns the function that restores the state {a: old, b: old}, after the follower has seen both keys change.
  std::function<void()> change_keys_after_snapshot() {
    write_key("a", "old");
    write_key("b", "old");
    follow_changes();
    std::function<void()> restore_snapshot = etcd_.save_snapshot();
    write_key("a", "new");
    write_key("b", "new");
    follow_changes();
    EXPECT_EQ(values_, (Values{{"a", "new"}, {"b", "new"}}));
    return restore_snapshot;
  }

  using Values = std::map<std::string, std::string>;

  VirtualTime time_;
  VirtualNetwork network_;
  FakeEtcd etcd_{time_.add_loop()};
  Topic topic_ = test_topic;
  std::optional<Relay> relay_{std::in_place, *this};
  ChangeCursor cursor_;
  Values values_;
  int reset_count_ = 0;
};

TEST_F(ChangeRelayTest, RestoreWithABumpedRevisionResetsTheFollower) {
  change_keys_after_snapshot()();
  etcd_.bump_revision(1'000'000);
  write_key("b", "newest");
  follow_changes();
  EXPECT_EQ(values_, (Values{{"a", "old"}, {"b", "newest"}}));
}

TEST_F(ChangeRelayTest, RelayThatStartsAfterARestoreResetsTheFollower) {
  for (const std::int64_t bump : {0, 1'000'000}) {
    change_keys_after_snapshot()();
    etcd_.bump_revision(bump);
    relay_.emplace(*this);
    follow_changes();
    EXPECT_EQ(values_, (Values{{"a", "old"}, {"b", "old"}})) << "bump " << bump;
  }
}

TEST_F(ChangeRelayTest, WriteThatReusesARevisionAfterARestoreReachesTheFollower) {
  write_key("a", "old");
  follow_changes();
  const std::function<void()> restore_snapshot = etcd_.save_snapshot();
  write_key("a", "lost");
  follow_changes();

  restore_snapshot();
  write_key("b", "missed");
  write_key("a", "new");
  time_.run_task(relay_->loop, relay_->client->write_key({"unrelated", "value"}));

  follow_changes();
  follow_changes();
  EXPECT_EQ(values_, (Values{{"a", "new"}, {"b", "missed"}}));
}

TEST_F(ChangeRelayTest, RestoreThatHasCaughtUpWithTheRelayResetsTheFollowerOfATopicWithDeletions) {
  topic_.has_deletions = true;
  relay_.emplace(*this);
  change_keys_after_snapshot()();
  write_key("a", "missed");
  write_key("b", "missed");
  write_key("b", "newest");

  follow_changes();

  EXPECT_EQ(values_, (Values{{"a", "missed"}, {"b", "newest"}}));
}

TEST_F(ChangeRelayTest, OutageResetsNoFollowerOfATopicWithDeletions) {
  topic_.has_deletions = true;
  relay_.emplace(*this);
  change_keys_after_snapshot();
  etcd_.set_available(false);
  time_.advance(100ms);
  etcd_.set_available(true);
  write_key("b", "newest");

  follow_changes();

  EXPECT_EQ(values_, (Values{{"a", "new"}, {"b", "newest"}}));
  EXPECT_EQ(reset_count_, 1);
}

TEST_F(ChangeRelayTest, CompactionAndARestartOfTheRelayResetNoFollower) {
  change_keys_after_snapshot();
  etcd_.set_available(false);
  time_.advance(100ms);
  etcd_.set_available(true);
  write_key("b", "newest");
  etcd_.compact_history();
  follow_changes();
  relay_.emplace(*this);
  follow_changes();
  EXPECT_EQ(values_, (Values{{"a", "new"}, {"b", "newest"}}));
  EXPECT_EQ(reset_count_, 1);
}

}  // namespace
}  // namespace playhead
