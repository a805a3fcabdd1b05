# A catalogue of 10,000 films

## Method

`bench/large_catalogue.py` adds 10,000 distinct films of 10 s and 60 kB through `POST /v1/films`, from eight clients. All
are really indexed, from one libtorrent seeder, whose established TCP connections are the count of swarm connections. Hosts,
workers, etcd, seeder and browser shared four cores of a busy 32-core virtual machine, with the data in memory
(`TMPDIR=/dev/shm`). Each column is one run; times are median / maximum, with the sample count after the name.

| | One host without etcd | Three hosts with etcd |
|---|---|---|
| All added; all ready | 137 s; 333 s | 315 s; 357 s |
| Swarm connections within 0.1 s of that, and at the end | 0 | 0 |
| From the last viewer's close to no connection (3) | 5.2 / 5.3 s | 5.2 / 5.2 s |
| A page of 100 (300) | 15 / 21 ms | 32 / 69 ms |
| The same with a query that matches every title (300) | 28 / 65 ms | 44 / 94 ms |
| `playhead list` (3) | 1.9 / 2.3 s | 3.4 / 3.5 s |
| Player page, next page (208) | 69 / 153 ms | 81 / 130 ms |
| Player page, load; search with 150 ms of debounce (1) | 320; 243 ms | 429; 238 ms |
| Operator page, the same (1) | 143; 268 ms | 122; 263 ms |
| Restart after a crash, until the last film is listed (3) | 0.5 / 0.8 s | 3.9 / 3.9 s |
| The same for a new host with an empty disk (1) | | 1.3 s |
| Idle CPU per host over 20 s | 0.2% of a core | 0.4%, after 31 s of background work |
| RSS without films; after indexing; after a restart | 15; 184; 68 MB | 15; 335 to 380; 137 MB |

Indexing is limited by the start of a worker for each film, much of which is dynamic linking.

## What the first runs showed

| Finding | Change | Effect |
|---|---|---|
| With `--dead-swarms`, the host stayed in all 10,000 swarms: 1.47 cores and 365 MB while idle. | `IndexingQueue` admits 48 films at a time. | 0.06 cores and 41 MB |
| With the queue, a film that has peers took 2.8 s to index behind the dead ones, against 1.0 s before (3 films each). All time slices ended together. | Their ends are staggered. | 0.5 s |
| Hosts suspected each other during the import (118 changes of suspicion), 25 films were indexed twice, and replication fell minutes behind. One offer carried all of a home's unfinished spans. | An offer carries at most 100 spans. | With the next row: no suspicion in two runs, and 97 s of CPU per host instead of 142 s |
| Each saved segment summed the source pieces of all films for the quota: at least 11% of a host's profile. | A running total. | Not measured alone |
| Each page sorted the whole catalogue. | The snapshot keeps the films in order of title. | Not measured alone |
| A search looked up the locale's facet for each character. | One lookup per title. | A query adds 12 ms to a page instead of 24 ms |
| By reading: a replica paused only per entry between writes, which allows 50 synced shards a second on every host while the shards are small. | One shard a second, after a burst of 16. | A test counts the writes |

A plain limit on concurrent indexing was not built, because 48 dead swarms would block it for good. Nor was a queue in order
of arrival: a new film would wait for a turn of every dead film before it.

## What remains

- Hosts keep the memory of a large import until they restart. Their pages are then slower too: in one profile, `malloc`
  took about 40% of the time. We did not find out how much of that memory is live.
- With three hosts, each stores 33,000 index and init objects, and a join moves a quarter of them. That still took 18% of a
  core per host 45 s later. With 3,000 hosts, each would store 33.
- A page still walks the whole catalogue to count the matches.
- A single host rewrites a 64th of the catalogue for each change, so an import is still quadratic there.

## An import while viewers watch

`bench/import_films.py` adds the same films to a running fleet. Three four-core machines served seven viewers of unsaved, kept
films, who acted every 12 s: 69 cold waits, the same in each row, one run each.

| | Cold p50 / maximum, s | Mean excess in the first 82 s | Proxy, cores |
|---|---|---|---|
| No import | 0.29 / 1.43 | 0.06 | 0.08 |
| Import | 0.74 / 3.98, and 1.6% stalls | | 0.60 |
| A host that has encoded in the last minute begins to index one film a second | 0.28 / 1.48 | 0.10 | 0.32 |
| And a host with viewers accepts four films a second | 0.27 / 1.43 | 0.05 | 0.16 |

We had assumed that an import used only spare capacity, because its downloads do. But eight index workers ran at the encoders'
niceness, and each film is about a dozen synced files. With only the first limit, all 10,000 were added in 82 s, at 0.58 core on
every host. A higher niceness was not tried: it does nothing for the syncs, and a starved worker counts as a sick host.

## The memory of an import

`mallinfo2` every 5 s, and heaptrack on a smaller import, found the peaks that we had missed.

| Cause | Change |
|---|---|
| A replica fetched every new object at once, and held it until its one writer was free | At most 16 at a time from each provider; the rest join the paced backlog |
| Each change of a film queued a task that stores its torrent and index | A set of films and one task |
| A follower that times out on its relay moves to another, which loads 2 kB per film and frees it 30 s later | None |
| Freed pages in the middle of the heap stay resident; one trim returned 20 MB | `malloc_trim` once a minute |

Before, the hosts had 92 MB in use and 180 to 205 MB resident after the import. With all three changes they have 150 to 152 MB
resident two minutes after it, against 115 to 121 MB after a restart (one run each, on different machines). Up to 16 MB of the
difference is the piece cache, which any download fills; we take the rest for fragmentation, since the films' records were
allocated between the import's temporary objects. The backlog costs 15% of a core while it lasts. Periodic checks and the scrub
cost 4 to 6% for good, with 3,300 films and 50,000 files per host.

### The last megabytes

`test_large_import.py` allows 1 MB more private memory after adding 1,000 magnet links than after a restart. tcmalloc's statistics show where the
rest is. Each row is one run at a load average above 100, in MB; the caches are those after the import, in MiB.

| Version | After the import | After a restart | Difference | Thread caches | Transfer cache | Partly used spans |
|---|---|---|---|---|---|---|
| Free pages are returned once a minute (two runs) | 22.9, 22.7 | 18.5, 18.1 | 4.3, 4.6 | 4.5 | 2.9 | 0.8 |
| And the loop and idle blocking threads give up their caches, every 5 s | 20.4 | 18.1 | 2.2 | 0.9 | 3.3 | 1.1 |
| And the transfer cache is emptied, once a minute | 19.3 | 17.4 | 1.9 | 1.0 | 1.5 | 1.8 |
| Both every 5 s | 17.9 | 16.6 | 1.3 | 0.8 | 1.0 | 1.2 |

tcmalloc 2.10 has no call that empties the transfer cache. The experiment allocated its objects, and freed each into a new thread cache, which returns
a single object to its span. Even with empty caches, 0.4 MB more is allocated, and the spans that the import has left partly used hold 0.5 MB more.
That sum is the test's limit, so no flush passes it reliably; it would take a compacting heap. We kept none of this. It depends on the allocator's
internals, and takes the event loop's cache away every 5 s, for 5 MB.

## The import during `evening-peak`

Six four-core machines, in the order: without, with (seed 9401), with, without (9402). [The figures](../docs/scaling.md#a-catalogue-of-10000-films)
show the p99 of all waits 5% higher, that of warm waits 20% (14 ms) higher, and the median excess of a cold wait 50 ms higher. 55 cold
waits cannot resolve a change of 10% in their p99. The importer was still adding films when the hosts stopped, and it prints no
count before it ends, so we do not know how many it had added.

The run before these changes kept 8,713 films, had 211 to 242 MB resident after the import and 128 MB after a restart, and idled at up to 7% of a core.

## Hosts that dropped each other

With a 150th of a core for each of 12 hosts and a lease of 3 s, an import cost hosts their leases within seconds. The renewal ran on
the event loop, and 15 ms of queued work there is 2 s of waiting. We had blamed the lack of pacing, but any backlog has that effect,
and each lost lease adds repair to it. `LeaseRenewer` now repeats the last renewal on its own thread when the loop is half a lease
late. It stops after a minute, so a host whose loop hangs still leaves; the others avoid it after a second in either case.
