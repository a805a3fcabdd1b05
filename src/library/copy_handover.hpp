#pragma once

#include "cluster/membership/handover_tracker.hpp"
#include "library/library_protocol.hpp"
#include "library/manifest_keeper.hpp"

namespace playhead {

constexpr bool is_in_trash(Retention retention) {
  return retention == Retention::trash || retention == Retention::reclaimable_trash;
}

/// Makes the copies of a retiring host safe elsewhere. A copy that its film's owner replicates is only awaited. Any
/// other, such as the trash, is offered to the CopyAdopters of the film's first hosts.
///
/// Another host's copy counts once it has every chunk and pin of this one, and has been read since the retirement
/// began.
class CopyHandover {
 public:
  using Holders = HandoverTracker::Holders;

  CopyHandover(const LibraryContext& context, SourceStore& store, ManifestKeeper& manifests)
      : context_(context), store_(store), manifests_(manifests) {}

  /// Both return the number of copies that are not safe yet. The trash moves only once the pinned copies have, so that
  /// it takes no space that those need.
  Task<std::int64_t> hand_over_films();
  Task<std::int64_t> hand_over_trash();
  /// Offers `copy` to `required_count` other hosts, and returns them once each has read it within `maximum_age`. It is
  /// content with one holder if no further host has room.
  Task<Holders> offer_copy(CopyKey copy, CopyChunks chunks, std::size_t required_count, Duration maximum_age);

 private:
  Task<std::vector<HandoverTracker::Item>> list_items(bool is_trash);
  Task<Holders> hand_over_copy(CopyKey copy, SourceStore::Copy stored);
  /// Returns the hosts of `copies` that have all that this host has of the files in `location`.
  std::vector<HostId> list_replacements(const FilmId& film, const CopyChunks& chunks, const FilmLocation& location,
                                        const HostCopies& copies) const;
  Task<Holders> verify_replacements(CopyKey copy, CopyChunks chunks, FilmLocation location);
  /// Returns the film's first hosts that are staying, those with the most of `copy` first.
  Task<std::vector<HostId>> rank_adopters(CopyKey copy);

  const LibraryContext& context_;
  SourceStore& store_;
  ManifestKeeper& manifests_;
  HandoverTracker tracker_{context_.loop, context_.hosts};
  TimePoint start_time_ = no_deadline;
  bool are_films_safe_ = false;
};

}  // namespace playhead
