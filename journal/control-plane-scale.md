# The control plane of 3,000 hosts and 20,000 films

## The problem

A reading of the code predicted several limits. Three had already gone with [the catalogue's join](catalogue-join.md) and
[the etcd client](etcd-client.md): the roster's rereads, the relays' full reads, and the discarded tokens. The join had made another
worse: a host with 20,000 films had 248 MB resident, against 145 MB before. Nothing had run on more than 150 hosts.

## Memory

A host had each film three times: the entry's text, its relay's copy of that text, and the record.

| Change | Per film, by its size; not measured alone |
|---|---|
| Entries omit the default members of `info` and its renditions | The text of a converted entry shrinks from 3.4 to 1.4 kB |
| The relay and the map share one string | One text fewer on a relay, which in a fleet of up to 16 is every host |
| Only `FilmSummary` stays in memory, and a record is parsed when it is used | No renditions, tracks or chapters. The benchmark's film has five renditions and no track, so real ones gain more |

Together, a restarted host of three has 124 MB resident and needs 2.0 CPU s instead of 4. That is only 14% below the release before the join.
heaptrack, with 2,000 films, shows what remains of each:

| Text and its map | Summary and its map | The title index | The relay's index | On its owner | With its torrent |
|---|---|---|---|---|---|
| 1.6 kB | 1.3 kB | 0.35 kB | 0.2 kB | 1.0 kB | 0.25 kB |

| Further option | Verdict |
|---|---|
| A summary of only the eight members that loops read | Would save about 0.6 kB, but repeats members and their logic. As the record's base class, it left most loops unchanged |
| Compress the text with a preset dictionary | Would save about 1 kB, for an expansion at every save and poll. Not built |
| Read the text from the disk's shard | The disk may be minutes behind. Not built |

**A mistake.** To compare two records of an earlier release without their `info`, the summary got a checksum of it, at first only
while the record named no source. Recording the source then looked like a replacement, and deleted the film's segments. The test on
the releases' data failed at once, but we had not run it.

**The memory of an import.** After 1,000 films, a host has 1.3 to 2.2 MB more resident than after a restart, with glibc or tcmalloc. We
took the cache of parsed entries for the cause, and it now expires. heaptrack shows only 0.2 MB more in use, so the rest is the allocator's.

## Ranking

A sweep asked for each film whether this host owns it, at N scores each, and so paused for 40 ms per host: the check every 120 s ran
every 240 s. A cache of scores would need invalidation. But a host is not the owner as soon as *one* healthy host of its own profile
outranks it, and the first such host is found after about ln N scores on average. That also holds when no host has the film's
profile, which was the slowest case. The pause is now the batch delay, 7 s at 3,000 hosts.

## Virtual time

`VirtualTime` polls every loop at each step, so all hosts share one loop here, and a host dies by being cut off. Shards are encoded but
not written. The hosts share the text and the summary of each entry, as flyweights; otherwise 60 million of them would take 170 GB and 40
minutes of parsing. So the run shows messages, and understates the CPU time of a first load.

Its profiles found work that grew with the fleet:

| Finding | Change |
|---|---|
| Each choice of a relay or of a gossip peer scanned all hosts; during an outage that is ten times a second | One list in checksum order for each version of the directory |
| The first hosts of a fleet copy every torrent, and ranked all of them after each change: 79% of a profile | A host stops offering a torrent once it is no likely owner |

With 20,000 films, the fleet of 100 was still copying its 1,000 torrents a host during the workload, so the fair comparison is the one
with 200 films. At that point a host's CPU time still grew from 0.8 to 3.4 ms a second, and the busiest host's calls from 23 to 411.

## Removing what grew

Only the whole was measured: 0.70 and 0.88 ms, and 37 and 138 calls ([all phases](../docs/scaling.md#the-control-plane)). The costs below are estimates.

| Cost at 3,000 hosts | Change |
|---|---|
| Each version copied all hosts into a new placement and sorted them: 2 ms | `HostPlacement` adds and removes hosts, and rebuilds only its domains |
| Each save encoded all hosts as JSON: 30 ms | The texts are kept, and a save joins them |
| Each CORS request lower-cased every host's URL; each fetch through a relay counted the site's hosts; each suspicion copied all addresses | `HostSummary`, and a subscription to the changed hosts |
| The roster compared all hosts after each departure, and asked etcd about each whose registration was only late | A set of unchecked hosts, taken before the delay |
| A relay answered a sixteenth of the fleet | Group relays, below |
| Gossip chose among all hosts, so an outage of etcd would open thousands of connections. A cut-off host came to suspect everyone: that phase had not ended after three minutes of CPU time at 1,000 hosts | 16 stable random peers; 41 peers a host at 3,000. We also made the test's outage a partition of the site, not of each host |
| A call to a silent host waited 4 s for its first ping | One ping after 1 s. The continuous ones, which had overloaded replicas, still wait |

| Option for the relays | Verdict |
|---|---|
| More relays | Each costs etcd five reads a second and a count of the catalogue |
| Other relays for each topic | Only halves the busiest host's load |
| A second level that stores entries | Adds a poll's duration to the age of a confirmation, which must stay below 2.5 s, and repeats the logic of epochs |
| **A second level that merges equal polls** | Chosen. It has no state, and passes a confirmation through. It adds 25% to the calls of 100 hosts |

A ranking still visits every host, at about a nanosecond each. The scores have no structure to index, and another hash would move every copy.

The rest of the growth is not all the product's: 3,000 hosts in one process have 14 GB, share one map of timers, and miss the processor's caches.

## What the virtual fleet missed

It has no library, and its hosts are never short of CPU time. On 1,000 real hosts, on saturated machines:

| Finding | Cause | Change, not yet measured there |
|---|---|---|
| An import of 9 MB of entries made each host send 425 MB | Late confirmations started gossip, copies always differ during an import, and a difference cost a whole shard | The request has the digests of the caller's entries. No gossip while the relay delivers changes |
| 3 to 13 surveys a second during a site's outage | Each change of membership or suspicion checked every owned film | A digest of the film's 16 candidates and its holders |
| 2,176 connections a host, against 1,130 among 300 | Probably viewers' calls to random hosts, and an idle timeout of 4 minutes | None |

## Compressed entries

Deflate with the process's first long entry as its dictionary needs no trained dictionary and no format. A restarted host of three went from
125 to 97 MB. The restart took 4.7 CPU s against 2.0, but on a machine that was much busier; we did not run the two alternately.

An import's excess of resident memory is in tcmalloc's free lists: 1.6 MB in the transfer caches, 0.9 in the threads' and 0.5 in the central
ones. It has no call that empties them. So the test now compares allocated bytes (0.53 to 0.57 MB more in three runs), which is weaker.
