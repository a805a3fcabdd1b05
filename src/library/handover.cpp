#include "library/handover.hpp"

#include <ranges>

#include "catalogue/film_catalogue.hpp"
#include "store/file_names.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<NoMessage, bool> confirm_succession_method{"library.confirm_succession"};
constexpr Duration succession_timeout = 5s;
/// Between the passes of the background task, while data is left and once none is.
constexpr Duration pass_interval = 2s;
constexpr Duration idle_pass_interval = 30s;

}  // namespace

Handover::Handover(Rpc& rpc, Cluster& cluster, CopyHandover& copies, PosterStore& posters,
                   std::function<Task<std::int64_t>()> hand_over_member_shards, std::filesystem::path data_directory)
    : rpc_(rpc),
      cluster_(cluster),
      copies_(copies),
      posters_(posters),
      hand_over_member_shards_(std::move(hand_over_member_shards)),
      data_directory_(std::move(data_directory)) {
  rpc.register_method(confirm_succession_method,
                      [this](NoMessage, const RpcContext& call) { return confirm_succession(call.caller); });
}

Task<> Handover::begin_retirement() {
  if (!attempt_ || (attempt_->is_ready() && !hosts_.get_local_host().is_retiring)) {
    attempt_ = start_task(loop_, retire_if_replaceable());
  }
  co_await attempt_->get();
}

Task<> Handover::retire_if_replaceable() {
  const HostId& local_host = rpc_.get_local_host();
  for (const HostId& host : hosts_.rank_hosts(local_host.value, hosts_.get_hosts().size())) {
    if (hosts_.is_staying(host) && co_await is_successor(host)) {
      log_info("retirement_begun");
      co_await cluster_.begin_retirement();
      next_pass_time_ = loop_.now() + pass_interval;
      loop_.supervise("library.hand_over_data", [this] { return hand_over_periodically(); });
      loop_.spawn(log_unknown_data());
      co_return;
    }
  }
  throw Error(
      ErrorCode::conflict,
      fmt::format("host {} cannot retire: no other reachable host can take its viewers and copies", local_host));
}

Task<bool> Handover::is_successor(HostId host) {
  try {
    co_return co_await rpc_.call(host, confirm_succession_method, {}, {succession_timeout});
  } catch (const Error& error) {
    // Release 0.4.0 lacks the method.
    if (error.get_code() != ErrorCode::protocol_mismatch) {
      co_return false;
    }
  }
  co_return co_await hosts_.confirm_staying(host);
}

Task<bool> Handover::confirm_succession(HostId caller) {
  // Of the hosts that decide at the same time, each waits only for those with a higher id, so the highest can stay.
  while (attempt_ && !attempt_->is_ready() && caller < rpc_.get_local_host()) {
    try {
      co_await attempt_->get();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this host stays.
    }
  }
  co_return !hosts_.get_local_host().is_draining && (!attempt_ || attempt_->is_ready());
}

Task<Handover::Counts> Handover::count_uncopied_data() {
  const Subscription lock = co_await pass_mutex_.acquire();
  std::map<DataKind, Future<std::int64_t>> results;
  for (std::size_t index = 0; index < data_kind_count; ++index) {
    results.emplace(static_cast<DataKind>(index), start_task(loop_, hand_over_kind(static_cast<DataKind>(index))));
  }
  Counts counts;
  for (const auto& [kind, result] : results) {
    counts[kind] = co_await result.get();
  }
  const auto is_complete = [&counts] { return std::ranges::max(std::views::values(counts)) == 0; };
  if (is_complete() && hosts_.get_local_host().is_retiring) {
    co_await cluster_.complete_retirement();
    counts[DataKind::shared_entries] = cluster_.count_unpublished_entries();
  }
  next_pass_time_ = loop_.now() + (is_complete() ? idle_pass_interval : pass_interval);
  co_return counts;
}

Task<std::int64_t> Handover::hand_over_kind(DataKind kind) {
  switch (kind) {
    case DataKind::film_copies:
      co_return co_await copies_.hand_over_films();
    case DataKind::trash_copies:
      co_return co_await copies_.hand_over_trash();
    case DataKind::torrents:
      co_return co_await cluster_.get_film_catalogue().hand_over_torrents();
    case DataKind::posters:
      co_return co_await posters_.hand_over_files();
    case DataKind::segments:
      co_return co_await cluster_.get_segments().count_segments_awaiting_copies();
    case DataKind::member_shards:
      co_return co_await hand_over_member_shards_();
    case DataKind::shared_entries:
      co_return cluster_.count_unpublished_entries();
  }
  throw std::logic_error(fmt::format("{} is no DataKind", static_cast<int>(kind)));
}

Task<> Handover::hand_over_periodically() {
  while (true) {
    co_await loop_.sleep_for(pass_interval);
    if (loop_.now() >= next_pass_time_) {
      co_await count_uncopied_data();
    }
  }
}

Task<> Handover::log_unknown_data() const {
  for (const std::string& name : co_await run_blocking(loop_, [this] { return list_file_names(data_directory_); })) {
    if (!name.ends_with(temporary_file_extension) &&
        std::ranges::count(data_directory_entries, name, &DataDirectoryEntry::name) == 0) {
      log_info("unknown_data_not_handed_over", {{"path", data_directory_ / name}});
    }
  }
}

}  // namespace playhead
