# Keeping the source in the fleet

The rules for space, placement and repair below were later replaced by [the library](library-and-cache.md).

## Problem

A film's source existed only on its owner, and only while someone watched. The first viewer always waited for the swarm, an
owner's death lost the download, and a dead swarm lost the film.

## What is replicated

| Option | Verdict |
|---|---|
| Torrent pieces | Not built. Their size varies from 16 KiB to many MiB, they cross files, and a host would need the torrent to read one. |
| Replace the owner's piece store by the segment store | Designed and dropped. Pieces are written without a sync, on a waiting viewer's path. |
| A second instance of the store and its replication | Designed and dropped. It doubles the background tasks and the calls between hosts. |
| **Chosen: chunks of 1 MiB of the verified file, as one more track of the film** | Checksums, placement, repair, handover and removal are the segments' code. Only eviction and the directory differ. |

`ReplicatingSwarm` wraps the swarm, so indexing, encoders and the owner read chunks without knowing of them. A read takes a local piece
first, then a chunk, and then the swarm.

The first background download asked for seek points as a viewer's prefetch does, and stored no chunk from them: scattered
pieces never completed one. Its demands are now rounded to chunks.

## Space

Chunks are written only while a tenth of the quota is free, so they evict nothing. We did not build a store that replaces old
chunks by new ones: in a catalogue larger than the fleet it would download for ever, and the oldest films are the likeliest
to have lost their swarms. The cost is that a full store keeps the source of no new film.

## Results

Four hosts with real processes: the film plays in five renditions after its swarm and owner are killed, and again after repair and the loss of a second host.

`seek-release` with all source on its replica hosts (six hosts, a tenth of the bytes, one seed) took nothing from the swarm. Its 99 cold
waits had a median of 0.47 s, a p95 of 0.86 s and a maximum of 1.37 s. The maximum is a switch whose encode alone takes 1.35 s.

An import of 10,000 films of 60 kB, as in [the large catalogue](large-catalogue.md), on three hosts that shared three cores of an
overloaded machine; one run each:

| | A rate limiter that reserves a time for each chunk | One that counts a chunk when it passes |
|---|---|---|
| All films ready | 497 s | 529 s |
| Chunk files at that time, of 20,000 | 84 | 11,377 |
| Afterwards | No chunk for 135 s more | 1.5 films a second on each host |
| RSS at that time | 216 to 238 MB | 203 to 214 MB |

An import closes each film once it is indexed. That cancelled the film's wait but kept its reservation, so the queue grew by
0.2 s a film. No test with a few films could show it.

The second run was stopped at 12,587 files. With 900 films all 1,800 were there after 176 s.

We expected the memory after an import to be free heap that `malloc` keeps, but `malloc_trim` returned only 20 of 235 MB. With 900
films, heaptrack found 35 MB live: 26 MB of stored bytes, which fit the bounded caches, and 9 kB a film, mostly in the catalogue and the store's table.

## Preparation as a job

The only durable state of `prepare` is a member of the film's catalogue record, and the film's owner carries it out. Progress is
what the replica hosts hold, so a new owner needs no handover. A queue in etcd was not built, because a single host has no etcd.

## Not measured

The effect of an import on the waits of `evening-peak`, and whether another [order of eviction](disk-quota.md#order-of-eviction) is better.
