// Ages a fleet through three months of additions, viewings and faults, on 200 seeds.

#include <ranges>

#include "library_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr Duration fleet_lifetime = std::chrono::days(90);
constexpr std::int64_t host_quota_bytes = 3'000'000;
constexpr int maximum_host_count = 12;

class AgeingFleet : public LibraryFleet {
 public:
  explicit AgeingFleet(int seed) : LibraryFleet(seed), random_(seed) {
    quota_bytes = host_quota_bytes;
    // A shorter interval would only repair sooner, and would spend the test's time on checks that find nothing.
    options.check_interval = 48h;
    next_host_number_ = std::array{2, 3, 4, 6, 10}.at(seed % 5);
    start_hosts(next_host_number_);
  }

  void age() {
    const std::array actions{&AgeingFleet::add_films,       &AgeingFleet::add_films,    &AgeingFleet::watch_film,
                             &AgeingFleet::watch_film,      &AgeingFleet::end_swarm,    &AgeingFleet::change_retention,
                             &AgeingFleet::fill_disk,       &AgeingFleet::break_writes, &AgeingFleet::replace_disk,
                             &AgeingFleet::return_old_disk, &AgeingFleet::join_host,    &AgeingFleet::stop_host,
                             &AgeingFleet::rot_chunk,       &AgeingFleet::rot_chunk,    &AgeingFleet::partition_host};
    for (const TimePoint end = time.now() + fleet_lifetime; time.now() < end && !testing::Test::HasFailure();) {
      (this->*pick(actions))();
      // Most faults come while the repair of an earlier one is under way.
      time.advance(pick(std::array<Duration, 5>{100ms, 1s, 10s, 1h, 100h}));
      record_promises();
      ASSERT_TRUE(has_all_promised_bytes({})) << "after " << to_seconds(fleet_lifetime - (end - time.now())) << " s";
    }
  }

  void end_faults() {
    for (Host& host : std::views::values(hosts)) {
      host.disk.is_failing = false;
      host.file_system_bytes = 2 * host_quota_bytes;
    }
    time.advance(3 * options.check_interval);
  }

  void check_statuses() {
    for (const FilmId& film : std::views::keys(Catalogue::Films(catalogue.get_films()))) {
      SCOPED_TRACE(film.value);
      const SourceStatus status = fetch_status(film).value();
      const SourceStatus expected = measure_disks(film);
      EXPECT_EQ(std::tie(status.size_bytes, status.stored_bytes, status.copy_count),
                std::tie(expected.size_bytes, expected.stored_bytes, expected.copy_count));
      const std::size_t host_count = get_host(rank_hosts(film)[0]).manager.get_library().count_hosts();
      const bool has_enough_copies = std::cmp_greater_equal(expected.copy_count, get_copy_count(host_count));
      EXPECT_EQ(status.state == SourceState::kept, has_enough_copies);
      EXPECT_EQ(status.state == SourceState::degraded, expected.copy_count > 0 && !has_enough_copies);
      if (status.state == SourceState::kept) {
        EXPECT_LE(count_copies(film).second, get_copy_count(host_count + 2));
      } else if (status.state == SourceState::degraded) {
        EXPECT_THAT(status.reason, testing::StartsWith("fewer than"));
      }
      refused_count += status.reason.starts_with("it does not fit") ? 1 : 0;
    }
    for (const FilmId& film : promised_films_) {
      torrents.at(film).bytes_per_second = 0;
      EXPECT_TRUE(read_film(pick_host(), film));
    }
    for (const Host& host : std::views::values(hosts)) {
      EXPECT_LE(host.quota.get_used_bytes(), host_quota_bytes);
      EXPECT_LE(host.space.get_reserved_bytes(), host.space.get_limit_bytes() * 101 / 100);
    }
  }

  std::int64_t get_promised_count() const { return std::ssize(promised_films_); }
  std::int64_t destructive_fault_count = 0;
  std::int64_t refused_count = 0;

 private:
  std::int64_t draw(std::int64_t end) { return static_cast<std::int64_t>(random_() % end); }
  template <typename Range>
  std::ranges::range_value_t<Range> pick(const Range& range) {
    return *std::next(range.begin(), draw(std::ranges::distance(range)));
  }
  int pick_host() { return pick(std::views::keys(hosts)); }
  /// Early films are chosen far more often than late ones.
  std::optional<FilmId> pick_film() {
    return films_.empty() ? std::nullopt : std::optional(films_.at(draw(1 + draw(std::ssize(films_)))));
  }

  void record_promises() {
    Host& host = get_host(pick_host());
    for (const auto& [film, status] : time.run_task(host.loop, host.manager.get_library().fetch_statuses(films_))) {
      // A swarm that is alive could hide a loss, so most die once their film is kept.
      if (status.state == SourceState::kept && promised_films_.insert(film).second && draw(4) > 0) {
        torrents.at(film).bytes_per_second = 0;
      }
    }
  }

  /// Returns whether the running hosts other than `excluded_host` have an intact copy of each promised chunk.
  bool has_all_promised_bytes(std::optional<int> excluded_host) const {
    for (const FilmId& film : promised_films_) {
      for (const SegmentKey& key : list_chunk_keys(film)) {
        if (std::ranges::none_of(std::views::keys(hosts), [&](int number) {
              return number != excluded_host && fs::exists(get_chunk_path(number, key)) &&
                     SegmentFiles(get_data_directory(number)).read_segment(key);
            })) {
          return false;
        }
      }
    }
    return true;
  }

  /// Returns a host whose disk can be lost within the films' redundancy.
  std::optional<int> pick_expendable_host() {
    const int number = pick_host();
    const bool is_expendable = hosts.size() > 1 && has_all_promised_bytes(number);
    destructive_fault_count += is_expendable ? 1 : 0;
    return is_expendable ? std::optional(number) : std::nullopt;
  }

  SourceStatus measure_disks(const FilmId& film) {
    SourceStatus status{.copy_count = maximum_host_count};
    for (const SegmentKey& key : list_chunk_keys(film)) {
      const std::int64_t copy_count = std::ranges::count_if(find_copies(key), [&](int number) {
        return get_host(number).sources.find_copy(get_copy_key(film))->retention == Retention::pinned;
      });
      status.size_bytes += std::ssize(get_chunk(key));
      status.stored_bytes += copy_count > 0 ? std::ssize(get_chunk(key)) : 0;
      status.copy_count = std::min(status.copy_count, copy_count);
    }
    return status;
  }

  void add_films() {
    for (std::int64_t count = 1 + draw(2); count > 0; --count) {
      const std::int64_t size = draw(6) == 0 ? source_chunk_size + draw(200'000) : 100'000 + draw(300'000);
      films_.push_back(add_film(size, std::vector(draw(3), 1 + draw(20'000))));
      torrents.at(films_.back()).bytes_per_second = pick(std::array{0, 50'000, 1'000'000, 1'000'000, 10'000'000});
    }
  }

  void watch_film() {
    if (const auto film = pick_film()) {
      read_film(rank_hosts(*film)[0], *film);
      save_segments(pick_host(), host_quota_bytes);
    }
  }

  void end_swarm() {
    if (const auto film = pick_film()) {
      torrents.at(*film).bytes_per_second = 0;
    }
  }

  void change_retention() {
    const auto film = pick_film();
    if (film && catalogue.find_film(*film)->keep == false) {
      set_keep(*film, true);
    } else if (film) {
      promised_films_.erase(*film);
      if (draw(2) == 0) {
        set_keep(*film, false);
      } else {
        remove_film(*film);
        std::erase(films_, *film);
      }
    }
  }

  void fill_disk() {
    const int number = pick_host();
    get_host(number).file_system_bytes = draw(2 * host_quota_bytes);
    time.advance(2s);
    save_segments(number, host_quota_bytes);
  }

  void break_writes() {
    FaultyDisk& disk = get_host(pick_host()).disk;
    disk.is_failing = true;
    time.advance(1s * draw(1800));
    disk.is_failing = false;
  }

  void replace_disk() {
    if (const auto number = pick_expendable_host()) {
      restart_host(*number, [&] { set_disk_aside(*number); });
    }
  }

  /// The host starts with the disk that replace_disk() or this function last took from it, if any.
  void return_old_disk() {
    if (const auto number = pick_expendable_host()) {
      restart_host(*number, [&] {
        const fs::path swapped = get_old_directory(*number).concat("-swapped");
        fs::create_directories(get_old_directory(*number));
        fs::rename(get_old_directory(*number), swapped);
        set_disk_aside(*number);
        fs::rename(swapped, get_data_directory(*number));
      });
    }
  }

  fs::path get_old_directory(int number) const { return get_data_directory(number).concat("-old"); }
  void set_disk_aside(int number) const {
    fs::remove_all(get_old_directory(number));
    fs::rename(get_data_directory(number), get_old_directory(number));
  }

  /// A new host joins, or one that has stopped returns with the disk that it had.
  void join_host() {
    if (hosts.size() < maximum_host_count) {
      const int number = static_cast<int>(draw(next_host_number_));
      start_host(hosts.contains(number) ? next_host_number_++ : number);
    }
  }

  void stop_host() {
    if (const auto number = pick_expendable_host()) {
      kill_host(*number);
    }
  }

  void rot_chunk() {
    if (const auto film = pick_film()) {
      const SegmentKey key = pick(list_chunk_keys(*film));
      const std::vector<int> holders = find_copies(key);
      const auto has_file = [&](int number) { return fs::exists(get_chunk_path(number, key)); };
      // Damage that has not been found yet uses up the chunk's redundancy.
      if (holders.size() > 1 && std::ranges::count_if(std::views::keys(hosts), has_file) == std::ssize(holders)) {
        ++destructive_fault_count;
        if (draw(2) == 0) {
          damage_chunk(pick(holders), key);
        } else {
          std::filesystem::resize_file(get_chunk_path(pick(holders), key), draw(24));
        }
      }
    }
  }

  void partition_host() {
    const int number = pick_host();
    set_isolated(number, true);
    watch_film();
    time.advance(1s * draw(30));
    set_isolated(number, false);
  }

  std::mt19937_64 random_;
  int next_host_number_ = 0;
  std::vector<FilmId> films_;
  /// The films that were reported as kept, and have not been released or removed since.
  std::set<FilmId> promised_films_;
};

constexpr int seed_count = 25;

/// The parameter is the first of `seed_count` seeds.
using AgeingTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Seeds, AgeingTest, testing::Range(0, 200, seed_count));

TEST_P(AgeingTest, NoKeptFilmLosesAByteAndStatusesEqualTheDisks) {
  std::int64_t promised_count = 0;
  std::int64_t fault_count = 0;
  std::int64_t refused_count = 0;
  for (int seed = GetParam(); seed < GetParam() + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    AgeingFleet fleet(seed);
    fleet.age();
    fleet.end_faults();
    fleet.check_statuses();
    promised_count += fleet.get_promised_count();
    fault_count += fleet.destructive_fault_count;
    refused_count += fleet.refused_count;
  }
  fmt::print("{} kept films, {} that did not fit, {} destructive faults\n", promised_count, refused_count, fault_count);
  EXPECT_GT(promised_count, 3 * seed_count);
  EXPECT_GT(fault_count, 10 * seed_count);
  EXPECT_GT(refused_count, seed_count);
}

}  // namespace
}  // namespace playhead
