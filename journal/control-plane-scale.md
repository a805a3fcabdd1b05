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

What still grows is the work for each change of membership: the directory is copied into a new placement, and saved as JSON at most
every 10 ms per host. A relay serves a sixteenth of the fleet, so the busiest host's calls grow with it.
[The figures](../docs/scaling.md#the-control-plane) are from one run each. With 20,000 films, the fleet of 100 was still copying its 1,000
torrents a host during the workload, so the fair comparison is the one with 200 films.

The fake etcd has no logins. With a simple token, a restart of etcd still costs one for each host: 15 CPU s for 3,000 at the documented
bcrypt cost, by the measured 5 ms each, and none with a JWT.
