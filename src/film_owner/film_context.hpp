#pragma once

#include "coordination/ownership.hpp"
#include "film_owner/owner_dependencies.hpp"
#include "jobs/remux_service.hpp"
#include "planner/playhead_table.hpp"

namespace playhead {

/// What the parts of one film's owner share.
struct FilmContext : OwnerDependencies {
  /// Its timeline is complete.
  std::shared_ptr<const FilmRecord> record;
  const Timeline& timeline;
  /// A random name for this period of ownership.
  std::string session;
  /// Makes the owner act on a part's changed state, in a later iteration of the loop.
  std::function<void()> request_update;
  /// Requested when the ownership ends.
  std::stop_source stop;
  /// The object that contains the parts.
  std::weak_ptr<void> owner;

  TrackKey make_track(const RenditionId& rendition) const { return record->make_track(rendition); }

  /// Returns whether `source_rendition` is made on request (see RemuxingSegments), so that its viewers need no run.
  bool is_source_unplanned() const {
    const auto current = catalogue.find_film(record->id);
    return current && is_made_on_request(*current, source_rendition);
  }

  /// Returns a host besides `host` that may make the film's segments.
  std::optional<HostId> find_other_encoder_host(const HostId& host) const {
    std::vector<HostId> hosts = rank_profile_hosts(membership, record->profile, host.value, 2);
    std::erase(hosts, host);
    return options.pool_encoders && !hosts.empty() ? std::optional(hosts.front()) : std::nullopt;
  }

  /// Keeps every part alive until the task has ended, which it does on `stop`.
  void supervise_task(std::string name, std::function<Task<>()> make_task) const {
    loop.supervise(
        std::move(name), [make = std::move(make_task), parts = owner.lock()] { return make(); }, stop.get_token());
  }

  /// Keeps every part alive until `task` has ended.
  void spawn_task(Task<> task) const {
    loop.spawn(
        [](Task<> work, std::shared_ptr<void>) -> Task<> { co_await std::move(work); }(std::move(task), owner.lock()));
  }
};

}  // namespace playhead
