# The catalogue as one join

## Problem

A moved host or a lost etcd could destroy a kept film, and removed films returned (C64, C72, C78, C80, C83 to C85). Each fix had
added a member to the entry and a rule to the merge: 16 members, three orderings (etcd, peers, exports), and 76 handwritten
histories, 10 of them expected failures. Three of the bugs each had two histories with identical disks and etcd that need opposite
results. No rule over that state could satisfy both, so the deciding facts had to be stored.

Films, revocations and the roster also each had their own persistence, write-back and peer exchange.

## Options

| Option | Verdict |
|---|---|
| More rules | Impossible, as above |
| A fleet id that refuses foreign hosts, as in Kafka | Refuses the fleet's own hosts after a loss of etcd, and does nothing for snapshots and old disks |
| etcd as the truth, with an explicit recovery | A restore is not reliably detectable, and a recovery from differing disks is a merge again |
| **One CRDT, and a fleet id that imports** | Chosen. The revocations already merged by maximum, and had none of these bugs |

A bounded model of the deletion rule (two hosts, two fleets, two pins) had found no violation in 1,630,028 states.

## Decisions that differ from the first design

**Requests inside an addition.** The first design made a new addition for each `add`. A script that adds its torrents again every
night would then copy each film's index into its entry every night. Making a repeated `add` a no-op is wrong too: a removal that
etcd has lost and that returns later would undo an acknowledged `add`. A request is an id and a mark, about 40 bytes, and
`undelete` is the same operation. A counter whose parity says "live" would not grow, but lets a removal beat an `add` that it has
not seen.

**Records stay.** `modify_film` derives a `FilmRecord`, lets the caller change it, and writes the groups that differ. So none of
the twelve call sites changed. A new member needs one name in `record_groups` or `index_members`.

**A removal drops the index.** The index object is deleted with the segments anyway, so `undelete` indexes from the library, and
a tombstone does not keep its 2 kB on every host.

**A running host may seed an empty etcd.** A disk may not: a host moved to a trial etcd would clone production's identity. But a
process that has read the id from its configured URLs has not been moved. This spares the usual loss of etcd an import of every
entry on every host.

**Imports hash both fleet ids.** We considered `<root id>@<fleet>`, under which a host that has missed a whole fleet still agrees
with the others. But a trial fleet's tombstone then names the original's film as soon as the original has lost its etcd once.

**A restore adopts.** Fleet Q is filled from P's export, P removes a film, and one of P's hosts moves to Q. Its tombstone maps to
the same imported id as the export did. So a restore into a fleet without an entry adds a request and a pin of its own. The price:
without `cluster.fleet_id`, an old export restored on an empty host beats a stopped host's removal.

**A foreign mark conflicts with a live one.** Two imports from one fleet give an addition the same id, so a second moved host or an
export brought the old fleet's later removal to a film that the new fleet kept. The import only weakened the mark to
`withdrawn_elsewhere`, and every copy expired. The history checker had accepted either fleet's operator for a moved copy.

| Option | Verdict |
|---|---|
| Every import adopts | After a loss of etcd without `cluster.fleet_id`, one stale host would undo a removal |
| Every imported removal only suspends | That loss would leave the whole trash without an expiry |
| A flag in the holder's manifest | `list --removed` would show an expiry that does not happen, and then omit the copy |
| **`live` and `withdrawn_elsewhere` are incomparable** | Chosen. They join to `suspended` for a request. For a pin, `live` wins |

A pinned copy's manifest has the live mark, so no foreign mark lets it expire, and a copy that was in the trash still expires. A
fleet whose id is a name cannot be the result of a loss of etcd, so there an import also adds a request with a derived id, and the
film stays listed. The price: after such a loss, a film whose removal one host had missed stays in the trash until it is purged,
and a release that one host had missed is undone. The first version let an old export cancel the trash's expiry too; an export
holds no copy, so a restore now omits such marks.

**Any host writes back, at random.** Write-back by each film's likely owner needs a ranking per film and fails if only another
host has the state. Each host instead picks random unpublished keys after a random delay that grows with the fleet.

**Holders offer torrents.** Each change of membership used to rank the fleet for every film on every host: 60 million scores at
20,000 films and 3,000 hosts. Now a host ranks only for the torrents that it stores, about 33, and tells new likely owners.

**The roster records losses.** A host that was stopped then needs no lease's time to tell an absent host from one that has yet to
register again. Observers write the state one millisecond after the one they saw, so 3,000 of them produce one value, and the
host's own next write wins. This replaced the reread of the whole roster by every host while any host was lost.

**Gossip asks two peers**, not 25 twice a second (revocations) or 8 every 303 s (films, at 3,000 hosts). Random gossip alone would
not reach 3,000 hosts within the 5 s that revocations promise, so an unpublished revocation is also flooded once.

## The upgrade

The first design froze the catalogue during a rolling upgrade and forbade a change of the encoder profile, because a move needs a
write. The profile did change. With a frozen catalogue, the last old host would encode every film, and nothing after it left.

| Option | Verdict |
|---|---|
| Translate all writes in both directions | Needs the old ordering rules in the new release |
| Freeze, and move films only in the new keys | Old edges would ask new owners for a profile that the film no longer has |
| **Write changes of a record to the old key; refuse the rest** | Chosen. It is one compare-and-swap of the old value with a later version |

There is no cutover key and no converter host. All old states of a film convert to one addition whose registers and marks carry the
old version, so conversion commutes with the join. Every host converts what it reads, the ordinary write-back publishes it, and any
host deletes the old keys once nothing is unpublished. An old disk's epoch serves as its fleet id, so the usual upgrade imports
nothing.

An old host drops the members of `FilmInfo` that it does not know. Two things protect them: a move that it requests is answered in
state `indexing`, so the new owner stores the index, and of two registers with one timestamp the longer wins.

With three real hosts of fd916d25, unsaved segments matched the reference at each of nine positions, whether a viewer, an old host
or a new host caused the move. Since moves are registers, a film now also moves while etcd is down.

### A loss of etcd's data during the upgrade

A `rename` could be reverted. A model of the old host (12 cases: restarted or not, an old host's write or not, three moments for
the command) failed in eight, for three separate reasons.

| Cause | Change |
|---|---|
| With the old key gone, the command went to the new key only. The old hosts never saw it, and their next write or their disk won | A converted film's changes go to the old key even if that is missing. fd916d25 does the same |
| Every register got the version of the whole old entry, so any write of a stale old host replaced the title | The title and the pin get their own `change_versions` |
| The emptied etcd's new epoch became the fleet's id, so the old hosts' disks were native and outranked the upgraded hosts' entries | The epoch is the id only if etcd has old entries. Of two imports of one addition, the later written is current |

## Returning to a fleet

History 14588: a host starts in the few milliseconds after etcd is erased, and chooses a new id B before a running host writes A
back. Then a snapshot brings A back. Each import renames the tombstones, so the snapshot's live entry outranked a confirmed removal.

| Option | Verdict |
|---|---|
| A starting host waits before it chooses an id | Delays every new fleet, and does nothing if all hosts were stopped |
| The older id wins | A host that was cut off for a week would turn the week's commands into imports |
| Entries carry their former fleets' tombstones | A tombstone without its addition would hide the imported film, so the join needs a special case |
| **The host saves its entries before an import, and joins them when the id returns** | Chosen. It is the same as an old disk of that fleet, which the join already handles |

History 3776: a change of the id reset the cursor on disk but not the follower's. A snapshot with the follower's old epoch then
delivered nothing, and the host kept B. The follower now starts again, and any entry of another fleet makes a host read the id.

## What a command has not seen

Two expected failures asked that a later `remove` or `release` override an `add` or `keep` that it has not read. Other tests require
the opposite result from the same two entries, and only a clock tells them apart. Hiding the film by the clock, with its copy
pinned, would let one wrong clock hide a confirmed `add`. Both tests now assert the limit, and that repeating the command works.

A third asked that a film that is added again after a loss keep the title that a stopped host has. With a configured id the earlier
addition is current anyway. With a random one, a live import's title now applies if it precedes the current addition.

## Mistakes

- The first version deleted a superseded torrent before the entry that replaces it was on disk. After a crash without etcd, the
  host had no torrent for the film.
- It also marked a torrent as superseded whenever a command stored another, even if the command could not read it. A magnet link
  then replaced a private torrent that only one host had. Now a torrent stays current until a host that has it has merged it.
- We removed the write barrier between segments and entries, and a film that was added again was still `indexing` after a crash.
  That change is now saved at once.
- We assumed that hosts need no comparison while etcd answers. The seeded histories found a write that reuses a revision right
  after a restore, which no relay delivers (3 in 8,000). Hosts now compare digests once a minute.
- The readiness check first took three round trips, and a start beside a peer at 800 ms timed out. Its reply now has the digests.
- Two system tests imitated an old release by rewriting etcd and deleting the catalogue's files. The holders' manifests brought
  the entries back, as designed, so the tests now delete those too.

## Measurements

`bench/catalogue_scale.py`: 20,000 ready films on three hosts with etcd, which shared four cores of a machine with a load average
of 110 to 190. The two builds ran at the same time, once each, so only the CPU times and the sizes mean much.

| Per host | fd916d25 | The join |
|---|---|---|
| Start with an empty disk; for the join, with the conversion of every entry | 2.6 CPU s | 13.6 CPU s |
| Until etcd has every converted entry | | 154 s more; 48 CPU s, with the library's first check of every film |
| Restart (3 each) | 2.5, 3.1 and 2.9 CPU s | 4.1, 3.7 and 4.2 CPU s |
| Resident after a restart | 145 MB | 248 MB |
| Entry on disk | 2,860 bytes | 3,443 bytes |
| Write-back to an emptied etcd | None; it needed an export | 63 s; 31 CPU s |

The join costs memory, because a host keeps each entry's text beside the derived record. Keeping parsed entries would cost far
more, so only the 256 in recent use are parsed. The first version parsed an entry for every use (26% of a profile), walked the
set of unpublished keys for each write (10%), wrote back one key at a time, and sent each small torrent to its hosts again. It
had converted 6,608 entries after 210 s and 90 CPU s. We did not measure the four fixes separately.

The 24 scripts of C1 to C15 that need no earlier release all hold. Nothing here has run on more than 150 hosts, and those were in
virtual time.

## Size

| Lines, with headers | Before | After |
|---|---|---|
| `src/catalogue` | 3,812 | 3,282 |
| The roster | 439 | 298 |
| `ReplicatedMap`, `ShardedMap` and `Register`, which all three use | | 853 |
| `src/migration`; 190 of it is the export, which was in the catalogue | | 590 |

The estimate had been 900 lines fewer in all. The ordering rules did go, but the estimate left out the trash's commands, the
import, the fleet id, and the write path of the rolling upgrade. The whole is about 800 lines larger. With the later fixes and the films' summaries, the same
files have 5,400 lines against 4,531. Each remaining special case has a test of an operator's history, and we found none to delete.
A second full reading removed about 50 lines: two copies of a parallel call, and a function that only a test used. The incremental roster and the exchange
of single entries added as many. A third reading removed 50 more: two lists of an addition's torrents, two loops that converted shards, and functions with one
caller. A search for copies of three or more lines finds only declarations. The target of fewer lines than before is missed: it would take giving up the rolling upgrade, the imports or the trash.

## Promises and cases that changed

| Promise or case | Change |
|---|---|
| Hosts of 0.1.0 to 0.3.0 form one fleet with this release, and their writes undo no `keep` ([C10](bugs/c10-old-host-drops-keep.md)) | Retired. Only the previous release runs beside this one, and `add`, `remove` and `restore` wait for the upgrade's end |
| What an earlier release has stored opens without a further step | From 0.1.0 to 0.3.0, all hosts are stopped first |
| A restore writes only what etcd lacks | A restore is a join. After a loss of etcd the hosts have written everything back, so it reports entries as present |
| `remove` deletes a film with its source and segments from every host | Segments go at once. The source and the torrent stay in the trash |
| A removed film does not return with a separate addition ([C64](bugs/c64-two-origins-are-ambiguous.md)) | Stays by design: an addition that no removal has seen survives |
| A partitioned host reports removals correctly ([C91](bugs/c91-host-without-etcd-serves-removed-film.md), [C92](bugs/c92-isolated-host-reports-film-as-removed.md)) | Stay as limits: reads are stale during a partition. C91's bound is 3.5 s in a fleet of any size |
