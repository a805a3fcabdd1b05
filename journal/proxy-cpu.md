# The proxy's CPU with many viewers

## Problem

With 45 viewers a host (`evening-dense`), the proxy should stay below 0.25 core. Release 0.2.0 takes 0.28 on virtual
machines that are joined by tunnels, and 0.12 on loopback.

## Where it goes

A profile of three hosts during the workload's busiest minute, on such machines:

| Share | Of |
|---|---|
| 52% | The kernel. Context switches and wake-ups are 18 points of that, and copying bytes only 8. |
| 10% | `malloc` and `free`, mostly for coroutine frames and JSON |
| 3% | OpenSSL, which looked its algorithm up for every short digest |
| 64% | The coordination thread, as a share of all threads |

No function has over 4%. A host serves about 65 segments a second, 2.4 times what its viewers play, because each seek
discards a buffer of 30 s. Each segment costs one exchange with a replica of the viewing (P3) and, unless it is local, one
fetch. Those two are nine tenths of the 330 messages a second. So the cost is per segment and per wake-up, not per byte.

## What was tried

| Change | Proxy, cores | Verdict |
|---|---|---|
| None, on loopback: two hosts, all four variants at the same time | 0.121 | |
| Checksum received segments on the loop, look SHA-256 up once, decode no known viewing id, pace in 256 KiB | 0.120 | |
| The same with jemalloc | 0.121 | Dropped. I had expected half of `malloc`'s 10%. |
| The same with mimalloc 2.0 | 0.156 | Dropped. It saved 65 MB and cost 30% more CPU. |
| None, between machines: the even hosts of one fleet of 20 | 0.273 | |
| The four small changes, on the odd hosts of that fleet | 0.263 | Kept. Hosts differ by 0.04, so this is at the limit of the noise. |

## Not built

- **A lease in place of the exchange per segment.** It would remove half of the messages, but a seek that moves to another
  host would have to wait for the lease of a dead one.
- **Redirecting a viewer to the segment's replica host.** It halves the bytes, but costs a viewer a round trip and often a
  TLS handshake for each span.
- **Choosing the edge by what it holds.** The 48 MB cache holds about 70 segments, and turns over in under two seconds.
  Even a host that serves only the top film has its 45 viewers spread over some 4,000 segments, so by that arithmetic it would
  hit about 2% of the time. Viewers who are at the same position, as in a premiere, already share transfers.
- **Keeping hot segments on the edges.** The segment that one host sent 217 times in four minutes was a chapter start, sent
  once for each seek to it. That is under 1 MB/s. In `evening-dense` on 20 hosts the most is 20 copies.

## A second attempt

The [shorter segments](keyframe-timeline.md#later-parts-of-at-most-15-s) added 17% more requests, so the cost of each had to fall by
more than that. A profile by coroutine was as flat as before. The loop wakes about nine times per segment, and a wake-up costs
180 µs on these machines, on which the encoders keep the caches cold.

Three four-core machines, the first 100 s of `evening-dense`, one run a row, in this order on the same machines:

| Change | Segments served | Proxy, cores | Per segment |
|---|---|---|---|
| None | 14,395 | 0.228 | 4.75 ms |
| Shorter segments; no prefetch at the edge; a viewing's signature verified once; a worker's progress every 200 ms instead of 50 | 16,897 | 0.229 | 4.06 ms |
| The same with `http.thread_count = 0` | 16,886 | 0.227 | 4.03 ms |
| The second row with `owner.prefetch_whole_film = false` | | 0.259 | |
| The second row, with a small call to confirm a statement, and no task for a segment that is not stored | | 0.214 | about 3.8 ms |

The fourth row changed nothing that matters, since a partly stored film joins its swarm anyway, so it shows the noise: up to 13%.
The changes of one row were not timed by themselves, except for the prefetch. Their shares of the profile were:

| Change | By itself |
|---|---|
| No prefetch | 18% fewer transfers between hosts (9,425 to 7,710), and no gain in CPU that two simultaneous runs could show (0.221 and 0.228). The cache had evicted a playing viewer's next segment before its request. I had expected a tenth. |
| The signature | 4.9% of the profile was access control, and 2.0% is |
| Progress reports | 4.6% was the workers' channel, and 3.2% is |
| No HTTP threads | Nothing, although it saves two of the wake-ups. Dropped. |
| No `TCP_NOTSENT_LOWAT` on bulk connections | Not measured |

The simulator's kept films lack the chunks that nobody reads, so their owners join the swarms and dial peers that are gone. That
thread took 6 and 13% of two hosts' CPU, and a film that is really kept has none. It stays in the figures, as does the debug log.

Not built: reading a segment on the loop when the page cache has it. It saves two wake-ups in a benchmark whose store fits into
memory, and none on a host whose store does not. Storing `source` once [saves 3%](job-queue.md#where-source-is-made), and the
arithmetic above against choosing the edge by its content still holds.

Pacing waits only between the parts of one response, so a segment of under 256 KiB is not paced, and a shorter one less than a long one.

## Alternating runs on 20 hosts

`evening-dense` at full cost on 20 four-core machines. The old arm is 552e7d6's hosts under today's simulator, built with that commit's
container indexer and cutter. The rows are in the order of the runs. The first two used other machines, three of eight cores for the
clients, and 9a705c9 as the new arm; the rest used six of four cores and 65d0679. A first attempt at the old arm of 9402 failed on every
machine, and its logs were lost. Times are p99 in seconds; [the pooled figures](earlier-figures.md#45-viewers-a-host) are with those of 0.3.0.

| Arm | Seed | Cold (count) | Floor | Excess | Warm | Bare transfer | Proxy, cores | Violations |
|---|---|---|---|---|---|---|---|---|
| Old | 9401 | 1.69 (201) | 1.38 | 0.76 | 0.114 | 0.074 | 0.258 | |
| New | 9401 | 1.47 (194) | 1.17 | 0.56 | 0.216 | 0.120 | 0.249 | |
| New | 9402 | 1.30 (195) | 1.07 | 0.28 | 0.114 | 0.043 | 0.249 | |
| Old | 9402 | 1.82 (197) | 1.41 | 1.37 | 0.128 | 0.075 | 0.272 | |
| New | 9403 | 1.48 (187) | 1.29 | 0.29 | 0.099 | 0.043 | 0.251 | |
| Old | 9403 | 1.67 (189) | 1.15 | 0.90 | 0.095 | 0.062 | 0.277 | One `starved` |

The new arm serves about 40% more segments with 7% less CPU. Its mean of 0.2497 core is at the target of 0.25, with no margin.
Its warm p99 is further above the bare transfer in all three pairs. In 9401 the clients' tunnels were slow for 11 s; in the other two
the warm p99 is about the old arm's and the bare transfer is faster. We have not separated the effect of the smaller segments from
that of the missing prefetch. Before these changes, seed 4103 had a cold p99 of 1.67 s and 0.268 core, against 2.36 s and 0.282 for 0.2.0.

## Scaled hosts

`short-loss` is the first 115 s of `evening-loss`, with the loss at 75 s. On 250 scaled hosts, fd916d25 took a third more CPU time than 61b6f20, and 132 MB against 82.
These runs have 16 hosts and a byte divisor of 64, on four cores of a Xeon at a load of 80 to 170; one run a row, same seed. Equal builds differed by 7%.

| Build | Proxy, cores | Mean peak RSS, MB |
|---|---|---|
| fd916d25 | 0.067 | 119 |
| With tcmalloc and threads on demand | 0.062, 0.061 | 90 |
| Kept films that are whole, so that `source` is made on request; the first three changes below | 0.035 | 87 |
| Caches that expire | 0.038 | 79 |

The third row's changes were not timed apart, so these are their shares of a profile with call graphs:

| Cost | Before | After | Change |
|---|---|---|---|
| The scrub | About 9% | Under 1% | Its 2 MB/s were not scaled, so it read 150 files a second, more than the viewers did. A host of full size reads three. 61b6f20 counted each file as 256 KiB, which hid that. |
| A segment's path | 3.6% | Under 1% | It was parsed into components six times for each read |
| `EventLoop::suspend` and its resumption | About 8% | 4% | No Asio timer, and callbacks that `std::function` stores without an allocation |
| `plan_prefetch` | 5% | 0 | The simulator's fault: its kept films were not whole |

What remains is flat: TLS 9%, parsing frames 5%, `epoll_wait` 5%, and sending 7%.

The heap was 45 MB on 48 hosts: 22 of source chunks, 10 of segments, 4 of media indexes and 3 of TLS sessions. The caches had only size limits, 150 MB together, and
filled with entries that nobody read again. Entries now expire, which halved the first two. Another 34 MB of the RSS are code, which the hosts of a machine share.

| Tried, on 10 hosts at the same time | Cores | RSS, MB | Verdict |
|---|---|---|---|
| Nothing | 0.033 | 80.5 | |
| tcmalloc's thread caches limited to 2 MB | 0.035 | 77.9 | Dropped |
| The same, and a release rate of 10 | 0.035 | 76.4 | Dropped |
| Linking with `--icf=safe --gc-sections` | | 0.9 less code | Dropped |

Not caching local chunks would save about 10 MB in a scaled run, where a chunk of 1 MiB serves a viewer for minutes. At full size it would read each chunk more than twice.

On 250 hosts, [CPU time is below 61b6f20's](../docs/performance.md#the-proxys-cost), and memory is 9 MB above it. The warm p99 is 55 ms against 27, and 74 against 25 among transcodes
alone, so remuxing on request does not explain it. Its cause was not found. Both builds left waits unserved in that run, two and four, with maxima of 16 and 33 s.

### Shorter lifetimes

`short-loss` on 16 hosts, seed 7002, one run a row, at a load of 100 to 200:

| Change | Mean peak RSS, MB | Verdict |
|---|---|---|
| None | 81.7 | About 45 are private, and 34 code |
| Cached segments expire after 10 s instead of 30 | 77.2 | Kept. At full size the caches turn over sooner anyway |
| And tcmalloc's thread caches limited to 2 MB, with a release rate of 10 | 73.5 | Dropped. Page faults took 0.8 to 2.1% of the time of serving saved segments, instead of 0.2% |

The first row's run had two `starved` violations while most viewers opened, and the others none. Its cores were shared with other work, and it was not repeated on idle ones.

### The unserved waits

With 3 of 30 hosts killed, no wait stayed unserved. With 11, one did, for 34 s: its film had lost all three copies, and a kept film's swarm is offline in the simulator, so it was refused as `swarm_unavailable`.
When 25 of 250 hosts without sites die at once, each film has a chance of 0.09% of that, so about every second run loses one of its 619. That fits the two and four waits above, whose histories were not kept.
