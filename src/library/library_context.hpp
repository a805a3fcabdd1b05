#pragma once

#include "catalogue/film_entry.hpp"
#include "cluster/membership/host_directory.hpp"
#include "coordination/ownership.hpp"
#include "library/source_options.hpp"
#include "media/media_index.hpp"

namespace playhead {

using MediaIndexLoader = std::function<Task<std::shared_ptr<const MediaIndex>>(FilmId, ProfileId)>;

/// What the parts of the library on one host share.
struct LibraryContext {
  EventLoop& loop;
  Rpc& rpc;
  HostDirectory& hosts;
  Catalogue& catalogue;
  SourceOptions options;
  /// Returns nullopt until the host has read the fleet's id. Its disk may have been moved from another fleet.
  std::function<std::optional<std::string>()> find_fleet_id;

  bool is_owned(const FilmSummary& film) const {
    return hosts.may_be_owner(film.id) && hosts.is_local(find_film_owner(hosts, film));
  }
  /// Returns the films of the catalogue that `is_selected`. It yields between pages of a large catalogue.
  Task<std::vector<FilmId>> select_films(std::function<bool(const FilmSummary&)> is_selected) const;
  /// Returns the pins that a holder of the film's current source must have.
  std::set<PinId> list_required_pins(const FilmId& film) const {
    const std::shared_ptr<const FilmEntry> entry = catalogue.find_entry(film);
    return entry ? list_live_pins(*entry) : std::set<PinId>();
  }
  std::function<bool(const HostId&)> make_reachability_filter() const {
    return [&directory = hosts](const HostId& host) { return directory.is_reachable(host); };
  }
  /// Changes of membership are batched for this long, because each makes every host talk to a few dozen others.
  Duration get_batch_delay() const { return 200ms + 2ms * std::ssize(hosts.get_hosts()); }
};

}  // namespace playhead
