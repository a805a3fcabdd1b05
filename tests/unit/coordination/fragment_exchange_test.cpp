#include "coordination/fragment_exchange.hpp"

#include "coordination_test.hpp"

namespace playhead {
namespace {

/// Host 0 encodes, until `encoder` changes.
class FragmentExchangeTest : public testing::Test {
 protected:
  struct Host {
    Host(FragmentExchangeTest& test, const HostId& id)
        : loop(test.time.add_loop()), rpc(test.network.add_host(loop, id)), fragments(*rpc) {}
    ~Host() { loop.shut_down(); }

    EventLoop& loop;
    std::unique_ptr<Rpc> rpc;
    FragmentExchange fragments;
    std::shared_ptr<const PartialSegment> followed;
  };

  static HostId make_host_id(int number) { return HostId(std::to_string(number)); }

  Host& get_host(int number) { return hosts.try_emplace(number, *this, make_host_id(number)).first->second; }

  void follow_segment(int number) {
    get_host(number).followed =
        get_host(number).fragments.follow_segment(key, std::bind_front(&FragmentExchangeTest::find_encoder, this));
  }

  Task<std::optional<HostId>> find_encoder() const { co_return make_host_id(encoder); }

  void write_fragments(const FragmentExchange::FragmentWriter& write, std::size_t begin, std::size_t end) {
    for (; begin < end; begin += fragment_size) {
      write(key.track.rendition, segment.slice(begin, fragment_size));
      time.advance(20ms);
    }
  }

  void expect_followers_have(std::size_t size) {
    for (const auto& [number, host] : hosts) {
      EXPECT_TRUE(!host.followed || (host.followed->get_size() == size && host.followed->is_prefix_of(segment.view())))
          << "host " << number << " has " << host.followed->get_size() << " bytes";
    }
  }

  static constexpr std::size_t fragment_size = 10;
  VirtualTime time;
  VirtualNetwork network;
  SegmentKey key = make_test_key(1);
  Bytes segment = make_test_bytes(key);
  int encoder = 0;
  std::map<int, Host> hosts;
};

TEST_F(FragmentExchangeTest, ManyHostsFormATreeInWhichNoneSendsToMoreThanAFew) {
  constexpr int host_count = 300;
  const auto write = get_host(0).fragments.make_writer(key);
  for (int number = 0; number < host_count; ++number) {
    follow_segment(number);
  }
  time.advance(50ms);
  std::map<HostId, std::set<HostId>> peers;
  network.set_added_delay([&](const HostId& sender, const HostId& receiver) {
    peers[sender].insert(receiver);
    return Duration();
  });
  write_fragments(write, 0, 40);
  network.set_added_delay(nullptr);
  expect_followers_have(40);
  for (const auto& [sender, receivers] : peers) {
    // It also calls its own source.
    EXPECT_LE(receivers.size(), FragmentExchange::maximum_recipient_count + 1) << sender.value;
  }
}

TEST_F(FragmentExchangeTest, TheRecipientsOfAFailedHostFindAnother) {
  const auto write = get_host(0).fragments.make_writer(key);
  for (int number = 1; number <= 30; ++number) {
    follow_segment(number);
    time.advance(5ms);
  }
  write_fragments(write, 0, 20);
  hosts.erase(1);
  hosts.erase(2);
  write_fragments(write, 20, 40);
  time.advance(5s);
  expect_followers_have(40);
}

TEST_F(FragmentExchangeTest, ASuccessorContinuesTheBytesOfAFailedEncoder) {
  follow_segment(2);
  write_fragments(get_host(0).fragments.make_writer(key), 0, 30);
  expect_followers_have(30);
  hosts.erase(0);
  const auto write = get_host(encoder = 1).fragments.make_writer(key);
  write_fragments(write, 0, 20);
  time.advance(5s);
  expect_followers_have(30);
  write_fragments(write, 20, 50);
  expect_followers_have(50);
}

TEST_F(FragmentExchangeTest, ARepeatedJobOnTheSameHostAddsOnlyNewBytes) {
  follow_segment(0);
  follow_segment(1);
  write_fragments(get_host(0).fragments.make_writer(key), 0, 30);
  write_fragments(get_host(0).fragments.make_writer(key), 0, 50);
  expect_followers_have(50);
}

TEST_F(FragmentExchangeTest, NothingIsCalledOrKeptAfterTheLastViewerHasLeft) {
  follow_segment(1);
  write_fragments(get_host(0).fragments.make_writer(key), 0, 30);
  get_host(1).followed.reset();
  time.advance(2s);
  const std::int64_t message_count = network.get_message_count();
  time.advance(10s);
  EXPECT_EQ(network.get_message_count(), message_count);
  follow_segment(1);
  time.advance(1s);
  expect_followers_have(0);
}

using StreamingFleetTest = CoordinationTest;

TEST_F(StreamingFleetTest, EveryHostGetsTheFirstFragmentBeforeTheSegmentIsSaved) {
  constexpr int host_count = 4;
  start_hosts(host_count);
  const SegmentKey key = make_test_key(500);
  std::vector<std::shared_ptr<const PartialSegment>> followed(host_count);
  for (int number = 0; number < host_count; ++number) {
    followed[number] = get_host(number).coordination.get_owner_client().follow_encoder(key, key.track.rendition);
  }
  open_viewing(0, 1000);
  cluster.time.advance_until([&] { return encoders.encode_counts.contains(key); }, 10s);
  for (const auto& fragments : followed) {
    EXPECT_GT(fragments->get_size(), 0);
    EXPECT_TRUE(fragments->is_prefix_of(make_test_bytes(key).view()));
  }
}

}  // namespace
}  // namespace playhead
