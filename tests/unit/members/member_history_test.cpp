#include "member_history.hpp"

#include <fstream>
#include <ranges>

namespace playhead {
namespace {

constexpr int max_host_count = 7;
constexpr int round_count = 2;
constexpr int steps_per_round = 14;
constexpr int history_record_count = 4;

/// What a round may do beyond faults that pass. The fleet promises to survive one of these at a time.
enum class Loss { none, empty_disk, damaged_file, forgotten_host, retirement, old_disk };

/// A seeded history: rounds of overlapping faults and changes of the fleet under load. After each round the faults end,
/// and every record must then be readable and writable.
class HistoryRun : private MemberFleet {
 public:
  explicit HistoryRun(std::uint64_t seed) : MemberFleet(seed), random_(seed), is_block_snapshot_(seed % 3 > 0) {
    set_log_level("off");
    group_count = 2;
    cluster_options.lease_time_to_live = 3s;
    site_count = std::array{0, 2, 3, 3}[draw_index(4)];
    for (int number = 0; number < max_host_count; ++number) {
      clock_offsets[number] = draw_index(2) == 0 ? Duration() : skew_;
    }
  }
  ~HistoryRun() {
    while (!hosts.empty()) {
      kill(hosts.begin()->first);
    }
  }

  const MemberHistory& run() {
    for (int count = 1 + draw_index(5); count > 0; --count) {
      add_host();
    }
    end_faults();
    for (int round = 0; round < round_count; ++round) {
      run_round();
    }
    return history_;
  }

 private:
  int draw_index(std::size_t count) { return static_cast<int>(random_() % count); }
  Duration draw_duration(Duration maximum) { return maximum * draw_index(1000) / 1000; }
  int draw_member() { return *std::next(members_.begin(), draw_index(members_.size())); }
  static std::string get_record(int index) { return fmt::format("member-{}", index); }

  void run_round() {
    loss_ = members_.size() > 1 ? static_cast<Loss>(draw_index(6)) : Loss::none;
    const int old_host = draw_member();
    if (loss_ == Loss::old_disk) {
      save_state(old_host, is_block_snapshot_);
    }
    restore_etcd_ = etcd.save_snapshot();
    const Duration max_delay = std::array<Duration, 3>{1ms, 60ms, 400ms}[draw_index(3)];
    network.set_conditions({100us, max_delay, draw_index(3) == 0 ? 0.02 : 0, 0.02});
    for (int step = 0; step < steps_per_round; ++step) {
      change_fleet();
      run_load(draw_duration(draw_index(4) == 0 ? 6s : 1s));
    }
    end_faults();
    if (loss_ == Loss::old_disk) {
      end_process(old_host);
      restore_state(old_host);
      start_process(old_host);
      run_load(2s);
      end_faults();
    }
  }

  void change_fleet() {
    const int number = draw_member();
    const int kind = draw_index(12);
    if (kind < 4) {
      disturb_process(number, kind);
    } else if (kind < 6) {
      partition_hosts(kind - 3);
    } else if (kind == 6) {
      heal_network();
    } else if (kind == 7) {
      disturb_etcd();
    } else if (kind < 10) {
      add_host();
    } else {
      cause_loss(number);
    }
  }

  void disturb_process(int number, int kind) {
    if (!hosts.contains(number)) {
      start_process(number);
    } else if (kind < 2) {
      end_process(number);
    } else if (kind == 2) {
      stops_.try_emplace(number, begin_stop(number));
    } else {
      time.set_paused(get_host(number).loop, draw_index(3) > 0);
    }
  }

  void add_host() {
    if (next_number_ < max_host_count) {
      new_disks_.insert(get_host_id(next_number_));
      members_.insert(next_number_);
      start_process(next_number_++);
    }
  }
  void start_process(int number) { starts_.insert_or_assign(number, launch(number)); }
  void end_process(int number) {
    if (hosts.contains(number)) {
      kill(number);
    }
    stops_.erase(number);
    retirements_.erase(number);
  }

  /// Cuts off a random side in one or both directions, and sometimes from etcd.
  void partition_hosts(int direction_count) {
    const std::uint64_t side = random_();
    const bool is_etcd_cut = draw_index(2) == 0;
    const auto is_inside = [side](int number) { return (side >> number) % 2 == 1; };
    for (const int sender : members_) {
      for (const int receiver : members_) {
        const bool is_cut = is_inside(sender) != is_inside(receiver) && (direction_count == 2 || is_inside(sender));
        network.set_link_blocked(get_host_id(sender), get_host_id(receiver), is_cut);
      }
      if (hosts.contains(sender)) {
        etcd.set_cut_off(get_host(sender).loop, is_etcd_cut && is_inside(sender));
      }
    }
  }

  void heal_network() {
    etcd.set_available(true);
    for (const int sender : members_) {
      for (const int receiver : members_) {
        network.set_link_blocked(get_host_id(sender), get_host_id(receiver), false);
      }
      if (hosts.contains(sender)) {
        etcd.set_cut_off(get_host(sender).loop, false);
        time.set_paused(get_host(sender).loop, false);
      }
    }
  }

  void disturb_etcd() {
    const bool have_all_joined = std::ranges::all_of(members_, [this](int number) { return number < joined_count_; });
    if (const int kind = draw_index(3); kind == 0) {
      etcd.set_available(false);
    } else if (kind == 1) {
      restore_etcd_();
    } else if (have_all_joined && loss_ == Loss::none) {
      etcd.erase_data();
      has_erased_etcd_ = true;
      next_number_ = max_host_count;
    }
  }

  void cause_loss(int number) {
    if (loss_ == Loss::none || loss_ == Loss::old_disk || (loss_ == Loss::retirement && !hosts.contains(number))) {
      return;
    }
    const Loss loss = std::exchange(loss_, Loss::none);
    if (loss == Loss::retirement) {
      retirements_.try_emplace(number, begin_retirement(number));
      return;
    }
    end_process(number);
    if (loss == Loss::damaged_file) {
      std::ofstream(get_data_directory(number) / "members/journal", std::ios::app) << "damage";
    } else if (loss == Loss::empty_disk) {
      new_disks_.insert(get_host_id(number));
      std::filesystem::remove_all(get_data_directory(number));
    } else {
      remove_host(number);
    }
  }

  void remove_host(int number) {
    end_process(number);
    members_.erase(number);
    removed_hosts_.insert(number);
  }

  /// Does what the operator and the service manager would.
  void supervise_hosts() {
    const auto list_ready = [](const std::map<int, Future<>>& futures) {
      std::vector<int> numbers;
      std::ranges::copy_if(std::views::keys(futures), std::back_inserter(numbers),
                           [&futures](int number) { return futures.at(number).is_ready(); });
      return numbers;
    };
    for (const int number : list_ready(retirements_)) {
      remove_host(number);
    }
    std::ranges::for_each(list_ready(stops_), std::bind_front(&HistoryRun::end_process, this));
    for (auto& [number, host] : hosts) {
      for (const int lost : removed_hosts_) {
        if (host.membership.get_lost_hosts().contains(get_host_id(lost))) {
          host.membership.forget_lost_host(get_host_id(lost));
        }
      }
    }
  }

  /// Returns whether the host has seen exactly what the first host of a new fleet sees; see MemberLimitTest.
  bool is_in_new_fleet(int number) {
    return has_erased_etcd_ &&
           std::ranges::includes(new_disks_, std::views::keys(get_host(number).membership.get_hosts()));
  }

  void run_load(Duration duration) {
    for (const TimePoint end_time = time.now() + duration; time.now() < end_time;) {
      time.advance(draw_duration(200ms));
      supervise_hosts();
      const int number = draw_member();
      if (!hosts.contains(number) || !starts_.at(number).is_ready() || is_in_new_fleet(number)) {
        continue;
      }
      const std::string record = get_record(draw_index(history_record_count));
      if (const int kind = draw_index(6); kind < 2) {
        history_.start_put(number, record);
      } else if (kind == 2) {
        history_.start_event(number, record, draw_duration(4s));
      } else {
        history_.start_read(number, record);
      }
    }
  }

  bool is_healthy() {
    return stops_.empty() && retirements_.empty() && std::ranges::all_of(members_, [this](int number) {
             const auto is_reachable = [&](int other) {
               return get_host(number).membership.is_reachable(get_host_id(other));
             };
             return hosts.contains(number) && starts_.at(number).is_ready() &&
                    get_host(number).membership.get_hosts().size() == members_.size() &&
                    get_host(number).membership.get_lost_hosts().empty() &&
                    std::ranges::all_of(members_, is_reachable) && stores.at(number).is_settled();
           });
  }

  std::string describe_hosts() {
    std::string text;
    for (auto& [number, host] : hosts) {
      const auto groups = StateFiles(get_system_disk(), get_data_directory(number)).read_json("members/groups");
      text += fmt::format("{}: {} hosts, lost {}, settled {}, started {}, stopping {}, retiring {}, {}\n", number,
                          host.membership.get_hosts().size(), dump_json(host.membership.get_lost_hosts()),
                          stores.at(number).is_settled(), starts_.at(number).is_ready(), stops_.contains(number),
                          retirements_.contains(number), dump_json(groups));
    }
    return text;
  }

  void end_faults() {
    network.set_conditions({});
    heal_network();
    const TimePoint deadline = time.now() + 2min;
    // The replicas compare their copies within a second of the last change.
    for (int healthy_count = 0; healthy_count < 3; healthy_count = is_healthy() ? healthy_count + 1 : 0) {
      ASSERT_LT(time.now(), deadline) << "the fleet has not recovered:\n" << describe_hosts();
      for (const int number : members_) {
        if (!hosts.contains(number)) {
          start_process(number);
        }
      }
      run_load(1s);
    }
    joined_count_ = next_number_;
    new_disks_.clear();
    has_erased_etcd_ = false;
    for (int index = 0; index < history_record_count; ++index) {
      const std::array results{history_.start_read(draw_member(), get_record(index)),
                               history_.start_put(draw_member(), get_record(index))};
      ASSERT_TRUE(time.advance_until([&] { return std::ranges::all_of(results, &Future<bool>::is_ready); }, 1min));
      ASSERT_TRUE(std::ranges::all_of(results, &Future<bool>::get_result)) << "a healthy fleet has refused a call:\n"
                                                                           << describe_hosts();
    }
  }

  std::mt19937_64 random_;
  bool is_block_snapshot_;
  Duration skew_ = std::array<Duration, 4>{0s, 50ms, 1s, 1h}[draw_index(4)];
  MemberHistory history_{*this, skew_};
  /// The hosts that belong to the fleet, running or not.
  std::set<int> members_;
  std::set<int> removed_hosts_;
  int next_number_ = 0;
  int joined_count_ = 0;
  /// Both since the fleet was last healthy.
  std::set<HostId> new_disks_;
  bool has_erased_etcd_ = false;
  Loss loss_ = Loss::none;
  std::function<void()> restore_etcd_;
  std::map<int, Future<>> starts_;
  std::map<int, Future<>> stops_;
  std::map<int, Future<>> retirements_;
};

std::uint64_t read_variable(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoul(text);
}

constexpr std::uint64_t part_count = 4;

/// HISTORY_COUNT and HISTORY_FIRST_SEED choose other seeds.
class MemberHistoryTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MemberHistoryTest, AReadFailsOrIncludesEveryConfirmedWrite) {
  const std::uint64_t first_seed = read_variable("HISTORY_FIRST_SEED", 0);
  const std::uint64_t end_seed = first_seed + read_variable("HISTORY_COUNT", 200);
  std::size_t read_count = 0;
  for (std::uint64_t seed = first_seed + GetParam(); seed < end_seed; seed += part_count) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    HistoryRun run(seed);
    const MemberHistory& history = run.run();
    EXPECT_THAT(history.get_violations(), testing::IsEmpty());
    read_count += history.get_answered_read_count();
  }
  RecordProperty("answered_read_count", std::to_string(read_count));
}

INSTANTIATE_TEST_SUITE_P(Parts, MemberHistoryTest, testing::Range<std::uint64_t>(0, part_count));

}  // namespace
}  // namespace playhead
