#include "member_fleet.hpp"

#include <ranges>

namespace playhead {

MemberFleet::~MemberFleet() {
  for (auto& [number, host] : hosts) {
    host.loop.shut_down();
  }
}

Future<> MemberFleet::launch(int number, bool uses_etcd) {
  Host& host = hosts.try_emplace(number, *this, number, disk_, uses_etcd).first->second;
  const StateFiles files(disk_, get_data_directory(number));
  MemberStore::Options options = MemberStore::make_options(host.cluster, files);
  options.group_count = group_count;
  if (clock_offsets.contains(number)) {
    options.read_clock = [this, offset = clock_offsets.at(number)] {
      return std::chrono::floor<std::chrono::milliseconds>(time.now().time_since_epoch() + offset).count();
    };
  }
  stores.try_emplace(number, *host.rpc, host.cluster.get_host_directory(), files, options);
  return start_task(host.loop, host.cluster.start());
}

void MemberFleet::start(int number, bool uses_etcd) {
  const Future<> started = launch(number, uses_etcd);
  ASSERT_TRUE(time.advance_until([&started] { return started.is_ready(); }, 2min));
}

void MemberFleet::grow_to(int count) {
  for (int number = 0; number < count; ++number) {
    if (!hosts.contains(number)) {
      launch(number);
    }
  }
  time.advance(100ms);
  ASSERT_TRUE(wait_for_host_count(count));
}

void MemberFleet::kill(int number) {
  get_host(number).loop.shut_down();
  stores.erase(number);
  kill_host(number);
}

Future<> MemberFleet::begin_stop(int number) {
  const auto stop_host = [](Host& host, MemberStore& store) -> Task<> {
    co_await host.cluster.begin_drain();
    co_await store.drain(10s);
    co_await host.cluster.leave();
  };
  return start_task(get_host(number).loop, stop_host(get_host(number), stores.at(number)));
}

void MemberFleet::stop(const std::vector<int>& numbers) {
  std::map<int, Future<>> stops;
  for (const int number : numbers) {
    stops.emplace(number, begin_stop(number));
  }
  while (!stops.empty()) {
    const auto has_ended = [](const auto& entry) { return entry.second.is_ready(); };
    ASSERT_TRUE(time.advance_until([&] { return std::ranges::any_of(stops, has_ended); }, 30s));
    kill(stops.extract(std::ranges::find_if(stops, has_ended)).key());
  }
}

Future<> MemberFleet::begin_retirement(int number) {
  const auto retire_host = [](Host& host, MemberStore& store) -> Task<> {
    co_await host.cluster.begin_retirement();
    while (co_await store.count_shards_awaiting_copies() > 0) {
      co_await host.loop.sleep_for(200ms);
    }
    co_await host.cluster.complete_retirement();
    while (host.cluster.count_unpublished_entries() > 0) {
      co_await host.loop.sleep_for(200ms);
    }
  };
  return start_task(get_host(number).loop, retire_host(get_host(number), stores.at(number)));
}

bool MemberFleet::wait_until_settled(Duration timeout) {
  for (const TimePoint deadline = time.now() + timeout; time.now() < deadline; time.advance(250ms)) {
    if (std::ranges::all_of(std::views::values(stores), &MemberStore::is_settled)) {
      return true;
    }
  }
  return false;
}

void MemberFleet::save_state(int number, bool is_block_snapshot) {
  using std::filesystem::copy_options;
  std::filesystem::copy(
      get_data_directory(number) / "members", get_data_directory(number) / "old",
      copy_options::recursive | (is_block_snapshot ? copy_options::create_hard_links : copy_options::none));
}

void MemberFleet::restore_state(int number) {
  std::filesystem::remove_all(get_data_directory(number) / "members");
  std::filesystem::rename(get_data_directory(number) / "old", get_data_directory(number) / "members");
}

void MemberFleet::write(int number, const std::string& record, int value, std::optional<Timestamp> written_at) {
  run_task(number, stores.at(number).write_record(record, {{"field", value}}, written_at.value_or(++timestamp)));
  expected[record] = std::to_string(value);
}

void MemberFleet::write_records(int number, int count, int value) {
  for (int index = 0; index < count; ++index) {
    write(number, fmt::format("member-{}", index), value);
  }
}

std::string MemberFleet::read(int number, const std::string& record) {
  return run_task(number, stores.at(number).read_record(record))["field"].value;
}

std::vector<std::string> MemberFleet::list_wrong_records(int number) {
  std::vector<std::string> wrong;
  for (const auto& [record, value] : expected) {
    if (read(number, record) != value) {
      wrong.push_back(record);
    }
  }
  return wrong;
}

std::size_t MemberFleet::count_refused_records(int number) {
  std::size_t count = 0;
  for (const auto& [record, value] : expected) {
    try {
      EXPECT_EQ(read(number, record), value) << record;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::no_quorum);
      ++count;
    }
  }
  return count;
}

std::filesystem::path MemberFleet::get_shard_path(int number, const std::string& record) const {
  return get_data_directory(number) / fmt::format("members/{:04}", get_member_shard(record));
}

std::vector<int> MemberFleet::list_holders(const std::string& record) const {
  std::vector<int> holders;
  std::ranges::copy_if(std::views::keys(hosts), std::back_inserter(holders),
                       [&](int number) { return std::filesystem::exists(get_shard_path(number, record)); });
  return holders;
}

std::vector<std::vector<int>> MemberFleet::list_all_holders() const {
  std::vector<std::vector<int>> holders;
  std::ranges::transform(std::views::keys(expected), std::back_inserter(holders),
                         [this](const std::string& record) { return list_holders(record); });
  return holders;
}

}  // namespace playhead
