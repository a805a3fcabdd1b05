#pragma once

#include "cluster/membership/host_directory.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// Remembers which hosts have confirmed the items of one kind that a retiring host hands over.
///
/// A confirmation counts only if its host has afterwards said that it is not draining, and only until that host
/// restarts, drains, fails or becomes unreachable. So hosts that retire together never rely on each other.
class HandoverTracker {
 public:
  /// The hosts that have an item intact, or nullopt while they are too few. It is empty if this host lacks the item.
  using Holders = std::optional<std::vector<HostId>>;
  struct Item {
    /// It must change with the item's content.
    std::string key;
    std::function<Task<Holders>()> hand_over;
  };
  /// Makes `host` have a file intact. Returns nullopt if this host has no such file either.
  using FileSender = std::function<Task<std::optional<bool>>(HostId host)>;

  HandoverTracker(EventLoop& loop, HostDirectory& hosts) : loop_(loop), hosts_(hosts) {}

  /// Returns the number of copies that a kept film needs in the remaining fleet, in which lost hosts count.
  std::size_t get_required_copy_count() const;
  /// Works on the unconfirmed ones of `items` for a few seconds at most, and returns how many are left.
  Task<std::int64_t> hand_over_items(std::vector<Item> items);
  /// Returns the item for a file that belongs on the likely owners of `film`. Two of them, or the only one, suffice.
  Item make_file_item(std::string key, const FilmId& film, FileSender send_file);

 private:
  struct Confirmation {
    std::map<HostId, std::int64_t> incarnations;
    /// The get_copy_count() of the fleet at the time.
    std::size_t copy_count = 0;
  };

  bool is_confirmed(const std::string& key) const;
  Task<> hand_over_item(const Item& item, TimePoint deadline);
  Task<Holders> send_to_likely_owners(FilmId film, FileSender send_file);

  EventLoop& loop_;
  HostDirectory& hosts_;
  std::map<std::string, Confirmation> confirmations_;
  Semaphore permits_{loop_, 16};
};

}  // namespace playhead
