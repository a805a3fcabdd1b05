# The source store and the trash

## The problem

The library's chunks were segments of a profile named `source`, in the evicting `SegmentStore`. Five code paths deleted
them, three of them on the strength of a merge result of the catalogue, at once: a mistaken `remove` erased every copy in
0.7 s, and a wrong merge did the same without any command. The name `file-<index>-<size>` did not say which files were
appended, so serving the right bytes after a change of an entry *required* a deletion.

## The design

- **A copy is a directory,** `source-replicas/<film>/source+<source id>`, with its chunks, its manifest and its torrent.
  Two sources of one film coexist, so no change of an entry has to delete anything.
- **`SourceStore::purge_source` is the only deletion** of intact bytes. `ManifestKeeper` calls it for four reasons, and the
  store itself for a fifth, the eviction of a film that has never been whole. Its condition is evaluated under the film's
  lock, with the catalogue's latest entry joined in.
- **The manifest is the join of every entry that the holder has seen.** The copy has the pins of each addition that has
  chosen its source. A missing entry, an unknown pin and an unreadable manifest all mean "keep".
- **Time in the trash is the holder's running time,** saved hourly. No wall clock can expire a copy, and a host that was
  off for a month still gives the operator a week.

## Options

| Question | Options | Choice |
|---|---|---|
| What the checksum of a chunk covers | The source id too; or the name that earlier releases used | The earlier name. Conversion is then one rename for each film, and chunks travel to and from the previous release unchanged. With the id, converting 700 GB would read and write 700 GB |
| What a manifest records | The entry and a set of acknowledged pins; or the entry alone | The entry. The set can be derived from it, needs no mapping of ids at an import, and also covers an addition that chose the same source without this holder's knowledge |
| How pins leave a surplus copy | A call that copies the manifest to each remaining holder; or a refusal | The owner names the pins that all remaining holders have synced. A holder with a further pin refuses, and joins its manifest into the catalogue, which carries it to them. The common case costs no call |
| When the trash gives way | At the reservation; or at the first chunk | The first chunk. Admission is all or nothing, so a reservation may be cancelled a moment later, and a film whose swarm is dead never sends a byte. Either would have purged trash for nothing |
| Whether repair may take the trash's space | Only new films; or also the repair of kept ones | Both, but a host with free space comes first, and a copy never moves onto trash. Otherwise `release`, the documented remedy for a full fleet, would do nothing for a week |
| Memory | An entry for each chunk, as for segments; or runs of chunks | Runs. A chunk's size follows from its directory's name, so a scan needs no `stat` either |

## Measurements

One host with a film of 80 GB (80,000 sparse chunks) and a rescan every 5 s, three alternating runs on a machine with a load of 150:

| | Before | Now |
|---|---|---|
| CPU time of the start | 0.70 to 0.79 s | 0.12 to 0.16 s |
| CPU time of four rescans | 2.38 to 2.54 s | 0.51 to 0.55 s |
| Resident memory; 29 MB without the film | 163 to 182 MB | 58 to 68 MB |

The remaining 30 MB are the freed names of one directory listing in the allocator's arenas, not the list of chunks.

Three hosts of the previous release, with three films of one file and three of three files and no swarm, were upgraded one by one.
At each step every host served the end of every film, and a wiped library was refilled from the other release, in both
directions. A single host was also killed at each of the first renames and syncs of its conversion (18 kills), and then served
every film.

## What went wrong

- **A queued sync recreated a purged directory.** `release --purge` left a manifest and a torrent behind, and the rename of an
  unidentified copy left an empty one. I first made the new directory purge itself again, which failed once more on a race.
  The fix is that only a reservation creates a copy.
- **The write barrier was doing more than its comment said.** Without it, a host that was killed just after a second `add`
  started with an entry that lacked the film's source. Merging the manifest into the catalogue restores that, and more.
- **A film that failed for wrong piece layers** would have got its bad chunks back from the trash, since its source id is the
  same. Its message now asks for `remove --purge`, and a purge is not postponed by a new addition.
- **The listed expiry and the holder's timer had different starts.** The list counted from the removal, and the holder from an
  earlier release. The timer now restarts when `removed_at` changes, which a holder that was down also sees.
- **An import lowered `purged` to `withdrawn_elsewhere`**, so that another fleet cannot delete a copy, and thereby listed purged films
  again. A register now records the purge for the list and `undelete` only.
- **A magnet link could not use the trash**, because indexing asked the dead swarm for the metainfo. `add` now takes it from the removed addition.
- **`retire` counted only the copies of listed films**, and so missed a pinned copy of a hidden one.
- **Holders that were paused across the expiry purged an undeleted film**: their timers fired before their replicas caught up.
  An expiry now refreshes the entry first.

## Promises that changed

- A released film's source was the first thing that the cache evicted. It now stays in the trash, within the library's space.
- A removal freed its space at once. That now takes `--purge`.
- A torrent that was lost from `torrents/` made its film incomplete. The copy's own torrent now replaces it.
- Parts of a film that did not fit are evicted a whole copy at a time, not by chunk, and a reader no longer protects them.
