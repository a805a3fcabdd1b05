# Where the time goes at the design target

## Questions for many machines

One machine holds 250 scaled hosts. [Earlier runs](target-runs.md) reached 1,000 on saturated machines, and measured only the waits.

1. On 1,000 hosts with idle cores to spare, which phase, which resource and which cause makes the tail, before and after the loss of a site? This chooses what to speed up.
   A run on 48 hosts and four machines first tries the recording.
2. After those changes, what is the same table for 3,000 hosts and 60,000 viewers?
3. Scaled hosts leave out bytes and encoders. What is the table at full cost, on the smallest fleet that has three copies and survives a site?
4. The run on 3,000 hosts showed that a scaled run never reached a film's share of its holders' links. With that share scaled, does a premiere of 5,000 viewers on 1,000 hosts
   hold on the saved path and its relays, without a failure?

[The fleet's limits](load-limits.md) has later runs: overload at full cost, and a lost site on 1,000 hosts.

`bench/time_breakdown.py` samples each machine once a second, and divides each wait among the requests that its viewer had open.

## The table: 3,000 hosts, 60,000 viewers, 20,000 films

`evening-premiere-outage`, seed 5703, commit 13e2f346, one run. The hosts are scaled, 19 or 20 to each of 156 eight-core virtual machines; 24 more run the viewers and one runs etcd. At full cost the
fleet would need 12,000 cores, and 2,048 were the most that we could have. A site is silent from 100 to 190 s. Times are seconds. For the first two phases they count from the phase's start until that share had
finished; for the others they are single waits. The machines' shares are those of the median host machine.

| Phase (count) | Limit | 50% | 90% | 99% | Last | Hosts and workers; tunnels and simulator; hypervisor; idle | Why the last were last |
|---|---|---|---|---|---|---|---|
| Every host of a machine knows the fleet (155) | About 1 | 24 | 34 | 39 | 40 | 35; 7; 11; 46% | Waiting for others: the import had begun, and etcd's machine was 81% busy |
| A film is indexed (20,001) | 11 | 53 | 87 | 98 | 103 | 46; 8; 11; 35% | The same: etcd took 5.6 cores, and the simulator adds 768 at a time |
| Opens, before the fault (55,491) | 0.06 | 0.27 | 0.65 | 1.56 | 5.9 | 22; 9; 12; 56% | Slower machines; the last are more work |
| **Cold seeks and switches, before the fault (33,660)** | **0.02 typical; 0.43 at p99** | **0.04** | **0.18** | **0.75** | 7.3 | The same | Slower machines; the last are more work |
| Of those, transcodes (670) | 0.38; 3.94 | 0.45 | 1.28 | 4.67 | 7.3 | The same | More work: the pre-roll of 2160p HDR |
| Warm ones (6,904) | 0.02 to 0.04 | 0.07 | 0.22 | 0.52 | 2.1 | The same | Slower machines |
| All, in the loss's first 30 s (20,564) | 10.3 at p99 | 0.11 | 2.16 | 11.8 | 23.3 | 35; 12; 6; 45% | The fault: 1,250 waits took 10 s, a stock player's timeout, or more |
| Those of our own player (10,290) | 2.1 at p99 | 0.14 | 1.36 | 4.16 | 11.5 | The same | The fault: its slowest 1% in `source` spent 3.4 of 5.1 s on requests that got no reply |
| Cold, in the next 60 s (30,013) | 0.48 at p99 | 0.05 | 0.31 | 1.27 | 11.4 | 28; 10; 6; 55% | Slower machines |
| All, in the return's first 30 s (20,828) | 0.44 at p99 | 0.08 | 0.53 | 2.39 | 15.8 | 27; 12; 15; 46% (to the end) | Not traced; the longest are stock seeks in `source` |

On the median machine some task waited for the disk 1 to 4% of the time, and for a core 12 to 26%. It sent 37 Mbit/s before the fault, 67 after it and 113 during the import.

**The limits.** A transcode's is the cost model's start, pre-roll and encoding on four idle cores. A `source` or saved segment needs one round trip between sites for the generation, and a seek with a tolerance in a transcode a
second for the owner; an open needs three. The cold p99's limit is the p99 of the waits' own floors. In the loss, a sixth of the viewers are stock players on a silent host; they wait 10 s and 0.25 s more, and make far over 1% of the waits.
Our player gives the seek point and the statement 1 s each. In the import, each of 19.2 hosts on eight cores must parse every entry, which takes the 4.7 CPU s of a restart. At the start each must parse 3,000 registrations; that limit is an estimate.

**Within a wait**, before the fault, as means:

| Wait | The fastest 90% | The slowest 1% |
|---|---|---|
| Our player seeks in `source` | 0.052: its segment 0.037, earlier ones of the interval 0.007, the seek point 0.007 | 0.66: earlier segments 0.33, its own 0.26, the seek point 0.07 |
| A stock player does | 0.038: earlier segments 0.023, its own 0.014 | 0.97: earlier segments 0.45, an abandoned request 0.41 |
| Our player seeks in an unsaved transcode | 0.455: encoding 0.27, planning 0.08, the statement 0.07, source 0.03 | 3.76: encoding 3.49, planning 0.19 |
| It opens `source` | 0.26: the open 0.17, the segment 0.09 | 1.50: an open that timed out 0.68, the next 0.42, the segment 0.33 |

So the hosts mostly wait, for round trips, and the cold p99 is 1.7 times its limit.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The machines. A tenth of them lost over 43% of their time to their hypervisors | Moving a segment's bytes over the same two hops with no proxy took 0.054 / 0.66 s (p50 / p99 of 12,562), which is the warm wait's whole tail. These machines cannot show a warm p99 of 0.1 s |
| Decoding up to 10 s of 2160p HDR | 93% of the slowest transcodes' time is encoding and pre-roll, at their floor. Only a prepared ladder avoids it, and the simulator's sparse films cannot be prepared |
| A stock player's timeout | It is 10.26 s of the 14.3 s of the slowest stock seeks. No reply can come from a silent host, so only a load balancer or content steering shortens it, and the simulated player uses neither |
| etcd during a start and an import | 5.6 of its machine's 8 cores, for 200 films a second. We did not profile it |

## What the runs found

| Finding | Change | Its gain alone |
|---|---|---|
| An edge's first request for `source` waited for the film's owner, which a lost site had silenced | [It asks the placed holders](source-on-request.md#an-edges-first-request) | None at the median (0.029 and 0.030 s, 377 opens each on 24 hosts), where the generation check hides the round trip. After a loss, our player's p99 in `source` was 5.2 s on 1,000 hosts before it, and 3.5 s on 3,000 busier ones with it: single runs, with other changes |
| An open loaded the index, asked for the seek point and probed the hosts in turn | The probes run beside the other two | One round trip: the request's median fell from 0.207 to 0.185 s (`source`, 377 opens) and from 0.245 to 0.225 s (163); three seeds on 24 hosts, the builds side by side |
| A scaled run did not scale a film's share of a link, so three holders served a whole premiere; one of 312 sampled hosts answered 1,434 requests a second | The share is scaled. **The table predates this** | On 1,000 hosts the premiere then took the saved path: its p99 was 0.58 s (4,987), and the busiest host sent 388 messages a second |
| The checker did not count the fault of a host that failed to open a link | It does, as for a viewing | |
| While 1,000 departures are recorded, the rosters always differ, so each comparison reads shard after shard: 14 calls a second on each host, against under 1 among 1,000 hosts | None | |

**A wrong guess.** On one machine, an open of our player took 130 ms longer than a link's, which looked like a defect in loading the index. The index is not scaled, but the relay's link rate is.

## The violations

No byte of 17.6 million checked segments was wrong, lost or stale, and no host exceeded its budget or a hold. There were 815 changes of placement without a cause and 193 starved waits, or 822 and 211
without excusing 23 outages of machines. 102 waits stayed unserved.

| Count | Kind | Evidence |
|---|---|---|
| 608 | A host takes films over | 317 hosts had reported themselves slow. For 268, their machine had lost a quarter or more of the last 40 s to its hypervisor, as 23% of all machines had at three sampled times. The reports were true, but the checker knows only injected faults |
| 113 | A run leaves a slow or unreachable host | Half are by owners on such machines. 41 are around the site's return, for which [removals are now postponed](failure-domains.md) |
| 54 | A run is split for a statement that the checker does not see | The 12 of a smaller run were stock players that stalled briefly at each segment. The checker has since learned to count their drift; this history was not checked again |
| 40 | Other changes | Not read |
| 193 | Starved | 109 opens in the first 90 s, and 71 seeks and stalls in the minute after the return. Not traced |

Without a fault, 1,000 hosts on the later commit 4c512854 had no slow host and no such change, and two starved seeks of 2.5 and 2.7 s.

`merge` took 9 minutes for this history on eight cores, and the digests were 0.9 GB compressed. One machine's samples were lost to a race in the sampler.

## At full cost

Twelve hosts with 240 viewers, real bytes and links of 1 Gbit/s, on commit 77088e16; [the manual](../docs/scaling.md) has both runs. Without a fault the median host used 1.8 of its four cores and sent 250 Mbit/s, and no task waited for its disk.

| Wait (count) | Limit | 50% | 90% | 99% | Last | The slowest consist of |
|---|---|---|---|---|---|---|
| Cold (496) | 0.72 at p99 | 0.06 | 0.32 | 1.67 | 2.12 | Transcodes, which are 19 of them |
| A stock player's in a transcode (9) | 0.52 | 0.99 | | | 2.12 | 1.0 s for the request that it abandoned, and 1.1 s for the lower rendition |
| Our player's in a transcode (10) | 1.1 to the last byte | 0.52 | | | 1.67 | Encoding, 1.58 s |
| A stock player's in `source` (220) | The bytes over the link | 0.09 | 0.36 | 0.82 | 0.83 | The earlier segments of the keyframe interval, 0.60 s |
| Warm (163) | A bare transfer: 0.12, and 0.39 at p99 | 0.05 | 0.13 | 0.36 | 0.38 | The transfer |

The four slowest waits were stock players whose first transcode missed their 1 s, which then paid for a second one. A link's segments are not streamed, so its first byte comes with its last. Streaming them to such
players is what we would try next; whether real ones would then keep their request is untested.
