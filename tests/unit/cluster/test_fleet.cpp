#include "test_fleet.hpp"

#include "cluster/membership/rendezvous.hpp"
#include "migration/data_directory.hpp"

namespace playhead {
namespace {

class ReplyCountingRpc : public Rpc {
 public:
  ReplyCountingRpc(std::unique_ptr<Rpc> rpc, int& payload_count, int& reply_count)
      : rpc_(std::move(rpc)), payload_count_(payload_count), reply_count_(reply_count) {}

  const HostId& get_local_host() const override { return rpc_->get_local_host(); }
  EventLoop& get_loop() const override { return rpc_->get_loop(); }
  TimePoint get_last_reply_time(const HostId& host) const override { return rpc_->get_last_reply_time(host); }
  TimePoint get_last_receive_time(const HostId& host, TrafficClass traffic) const override {
    return rpc_->get_last_receive_time(host, traffic);
  }
  void register_untyped_method(const std::string& method, Handler handler) override {
    rpc_->register_untyped_method(method, [this, handler](RpcMessage request, RpcContext context) {
      return count_reply(handler(std::move(request), std::move(context)));
    });
  }
  Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    return rpc_->call_untyped(std::move(host), std::move(method), std::move(request), std::move(options));
  }

 private:
  Task<RpcMessage> count_reply(Task<RpcMessage> handling) {
    const RpcMessage reply = co_await std::move(handling);
    payload_count_ += reply.body.is_object() && !reply.body.value("checksum", Json()).is_null() ? 1 : 0;
    ++reply_count_;
    co_return reply;
  }

  std::unique_ptr<Rpc> rpc_;
  int& payload_count_;
  int& reply_count_;
};

}  // namespace

TorrentDescription make_test_torrent(const std::string& film, std::size_t size, const std::string& tracker) {
  const std::size_t piece_count = size / 20;
  return {Bytes(fmt::format("d8:announce{}:{}4:infod6:lengthi{}e4:name{}:{}12:piece lengthi16384e6:pieces{}:{}ee",
                            tracker.size(), tracker, 16384 * piece_count, film.size(), film, 20 * piece_count,
                            std::string(20 * piece_count, '\n'))),
          "", 0};
}

TestFleet::Host::Host(TestFleet& fleet, int number, Disk& disk, bool uses_etcd)
    : loop(fleet.time.add_loop()),
      rpc(std::make_unique<ReplyCountingRpc>(fleet.network.add_host(loop, fleet.get_host_id(number)),
                                             fleet.payload_counts[number], fleet.reply_counts[number])),
      storage(loop, convert_data_directory(disk, fleet.create_data_directory(number)), fleet.store_options, disk),
      cluster(loop, *rpc, storage,
              {.id = rpc->get_local_host(),
               .public_url = "http://" + rpc->get_local_host().value,
               .profile = fleet.profile,
               .fleet_version = fleet.fleet_version,
               .site = fleet.get_site(number),
               .has_replica_sets = fleet.has_replica_sets && fleet.fleet_version == current_fleet_version},
              fleet.get_data_directory(number), fleet.cluster_options,
              uses_etcd ? fleet.configured_etcd->connect_client(loop) : nullptr) {}

std::filesystem::path TestFleet::create_data_directory(int number) const {
  std::filesystem::create_directories(get_data_directory(number));
  return get_data_directory(number);
}

TestFleet::TestFleet(std::uint64_t seed) : network(seed) { set_log_level("error"); }

TestFleet::Host& TestFleet::start_host(int number) {
  hosts.try_emplace(number, *this, number, unsynced_disk_, true);
  run_task(number, get_host(number).cluster.start());
  return get_host(number);
}

TestFleet::Host& TestFleet::start_single_host(int number, Disk& disk) {
  hosts.try_emplace(number, *this, number, disk, false);
  run_task(number, get_host(number).cluster.start());
  return get_host(number);
}

void TestFleet::start_hosts(int count) {
  for (int number = 0; number < count; ++number) {
    if (hosts.try_emplace(number, *this, number, unsynced_disk_, true).second) {
      get_host(number).loop.spawn(get_host(number).cluster.start());
    }
  }
  time.advance(100ms);
  EXPECT_TRUE(wait_for_host_count(count));
}

void TestFleet::set_isolated(int number, bool is_isolated) {
  for (const auto& [other, host] : hosts) {
    network.set_link_blocked(get_host_id(number), get_host_id(other), is_isolated);
    network.set_link_blocked(get_host_id(other), get_host_id(number), is_isolated);
  }
}

bool TestFleet::wait_for_host_count(std::size_t count, Duration timeout) {
  const auto has_count = [count](const auto& entry) { return entry.second.membership.get_hosts().size() == count; };
  return time.advance_until([&] { return std::ranges::all_of(hosts, has_count); }, timeout);
}

void TestFleet::add_film(int number, const std::string& film, std::size_t torrent_size) {
  const FilmRecord record{{FilmId(film), "Title", FilmState::indexing, ProfileId("profile")}};
  run_task(number, get_host(number).catalogue.add_film(record, make_test_torrent(film, torrent_size)));
}

void TestFleet::remove_film(int number, const std::string& film) {
  run_task(number, get_host(number).catalogue.remove_film(FilmId(film)));
}

void TestFleet::purge_film(int number, const std::string& film) {
  run_task(number, get_host(number).catalogue.remove_film(FilmId(film), {.should_purge = true}));
}

std::vector<std::string> TestFleet::list_films(int number) {
  std::vector<std::string> films;
  for (const auto& [film, record] : get_host(number).catalogue.get_films()) {
    films.push_back(film.value);
  }
  return films;
}

bool TestFleet::has_torrent(int number, const std::string& film, std::size_t torrent_size) {
  const auto [metainfo, magnet, file_index, appended_file_indexes] =
      run_task(number, get_host(number).catalogue.load_torrent(FilmId(film)));
  const TorrentDescription expected = make_test_torrent(film, torrent_size);
  return metainfo == expected.metainfo && magnet == expected.magnet && file_index == expected.file_index;
}

void TestFleet::publish_segment(int number, const SegmentKey& key) {
  run_task(number, get_host(number).segments.publish(key, make_test_bytes(key)));
}

bool TestFleet::fetch_segment(int number, const SegmentKey& key) {
  const auto bytes = run_task(number, get_host(number).segments.fetch(key, {}));
  EXPECT_TRUE(!bytes || bytes == make_test_bytes(key));
  return bytes.has_value();
}

std::vector<int> TestFleet::find_replica_hosts(const SegmentKey& key) const {
  std::map<HostId, int> numbers;
  std::vector<HostId> ids;
  for (const auto& [number, host] : hosts) {
    numbers[ids.emplace_back(get_host_id(number))] = number;
  }
  std::vector<int> replicas;
  for (const HostId& replica : playhead::find_replica_hosts(RendezvousHash(ids), key)) {
    replicas.push_back(numbers.at(replica));
  }
  return replicas;
}

std::vector<int> TestFleet::find_non_replicas(const SegmentKey& key) const {
  const std::vector<int> replicas = find_replica_hosts(key);
  std::vector<int> others;
  for (const auto& [number, host] : hosts) {
    if (std::ranges::count(replicas, number) == 0) {
      others.push_back(number);
    }
  }
  return others;
}

std::vector<int> TestFleet::find_copies(const SegmentKey& key) const {
  std::vector<int> providers;
  for (const auto& [number, host] : hosts) {
    if (SegmentFiles(get_data_directory(number)).read_segment(key)) {
      providers.push_back(number);
    }
  }
  return providers;
}

}  // namespace playhead
