#include "cluster/membership/handover_tracker.hpp"

#include "store/source_chunks.hpp"

namespace playhead {
namespace {

/// No item is begun later than this after the start of a pass.
constexpr Duration pass_duration = 3s;

}  // namespace

Task<std::int64_t> HandoverTracker::hand_over_items(std::vector<Item> items) {
  const auto is_item_confirmed = [this](const Item& item) { return is_confirmed(item.key); };
  std::erase_if(items, is_item_confirmed);
  // Slow items must not take up every pass.
  const auto first_index = static_cast<std::int64_t>(loop_.draw_uniform() * static_cast<double>(items.size()));
  std::ranges::rotate(items, items.begin() + first_index);
  const TimePoint deadline = loop_.now() + pass_duration;
  std::vector<Future<>> attempts;
  attempts.reserve(items.size());
  for (const Item& item : items) {
    attempts.push_back(start_task(loop_, hand_over_item(item, deadline)));
  }
  for (const Future<>& attempt : attempts) {
    co_await attempt.get();
  }
  co_return std::ranges::count_if(items, std::not_fn(is_item_confirmed));
}

HandoverTracker::Item HandoverTracker::make_file_item(std::string key, const FilmId& film, FileSender send_file) {
  return {std::move(key), std::bind_front(&HandoverTracker::send_to_likely_owners, this, film, std::move(send_file))};
}

std::size_t HandoverTracker::get_required_copy_count() const {
  return std::max<std::size_t>(get_copy_count(hosts_.get_remaining_fleet_size()), 1);
}

bool HandoverTracker::is_confirmed(const std::string& key) const {
  const auto is_valid = [this](const auto& entry) {
    const auto& [host, incarnation] = entry;
    return hosts_.is_staying(host) && hosts_.get_incarnation(host) == incarnation;
  };
  const auto found = confirmations_.find(key);
  return found != confirmations_.end() && hosts_.is_fleet_size_known() &&
         found->second.copy_count >= get_required_copy_count() &&
         std::ranges::all_of(found->second.incarnations, is_valid);
}

Task<> HandoverTracker::hand_over_item(const Item& item, TimePoint deadline) {
  const Subscription permit = co_await permits_.acquire();
  if (loop_.now() > deadline) {
    co_return;
  }
  Confirmation confirmation{.copy_count = get_required_copy_count()};
  try {
    const Holders holders = co_await item.hand_over();
    if (!holders) {
      co_return;
    }
    for (const HostId& host : *holders) {
      confirmation.incarnations[host] = hosts_.is_staying(host) ? hosts_.get_incarnation(host) : 0;
    }
    for (const HostId& host : *holders) {
      if (!co_await hosts_.confirm_staying(host)) {
        co_return;
      }
    }
    confirmations_[item.key] = std::move(confirmation);
  } catch (const std::exception& exception) {
    log_warning("handover_failed", {{"item", item.key}, {"reason", exception.what()}});
  }
}

Task<HandoverTracker::Holders> HandoverTracker::send_to_likely_owners(FilmId film, FileSender send_file) {
  std::vector<HostId> holders;
  for (const HostId& host : hosts_.rank_reachable_storage_hosts(film.value, HostDirectory::likely_owner_count)) {
    const std::optional<bool> is_stored = hosts_.is_staying(host) ? co_await send_file(host) : false;
    if (!is_stored) {
      co_return std::vector<HostId>();
    }
    if (*is_stored) {
      holders.push_back(host);
    }
  }
  co_return holders.size() >= std::min<std::size_t>(get_required_copy_count(), 2) ? Holders(holders) : std::nullopt;
}

}  // namespace playhead
