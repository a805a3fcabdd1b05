# The fleet's limits

## Questions

1. At how many viewers a host do six full-cost hosts miss the target, which resource has then run out, and do they recover? The same with less CPU time, capped links, distant sites, simultaneous seeks and a lost site. One 32-core machine answers these.
2. Why did 250 scaled hosts have a warm p99 of 0.7 s, and what do the members' replica sets cost there?
3. For many machines: how many more messages does a host send among 1,000 hosts than among 100 when a site is lost, and which violations remain?

## Method

`bench/load_workloads.py --seed 66001` and `bench/load_steps.py`, on 32-core AMD EPYC virtual machines with the data in memory. Six hosts have four cores and 1 Gbit/s each, in three sites 20 ms apart, and the design target's mix of viewers.
A step lasts 45 s. *Before* is 4a999136. *After* is 5b40124f, with [hedge budgets](hedging.md), [the queue for opens](load-shedding.md#a-queue-for-opens), [the return to `source`](return-to-source.md) and fewer moves for slowness.

- Each table is one run of each build, on two machines, which lost up to 7 of their cores to their hypervisors. Host ids are random, so placement differs too. Small differences mean nothing.
- A step has too few waits for a p99, so the tables give p50 / p90 in seconds, and the count. A wait counts in the step in which it began.
- So that the data fits, viewers of `source` and of saved transcodes seek within a film's first 200 s. More of their requests then hit a cache.
- Traffic to viewers is estimated from the count of segments. The relay sends 64 KiB at a time on a timer: a cached segment of 1.2 MB took 25 to 45 ms, where the idle link needs 9. So waits in `source` are too long, perhaps by half.
- The viewers are on the hosts' machine, so no response is paced.
- After, the simulated stock player follows a refusal of its lowest variant to `source`.

## At the target's load, against 2da5d465

`load-steady`, seeds 66201 to 66203, the builds alternately on one machine, each under its own simulator. In both runs of the third seed, the cores waited about 1,500 s for their hypervisor; in the others, under 4 s. Waits are p50 / p99 (count).

| | 2da5d465 | 5b40124f |
|---|---|---|
| Cold, the first two seeds | 0.05 / 0.86 (367) | 0.05 / 0.98 (371) |
| Cold, all three | 0.08 / **1.91** (574) | 0.07 / **1.50** (578) |
| Each run's cold p99 | 1.77, 0.69, 1.99 | 0.98, 1.00, 1.91 |
| The floor's p99 | 0.60 | 0.60 |
| `source` | 0.07 / 0.89 (541) | 0.07 / 0.97 (546) |
| Transcodes; the p99 is the maximum | 0.69 / 4.46 (33) | 0.70 / 2.17 (32) |
| Warm | 0.04 / 0.25 (266) | 0.04 / 0.16 (262) |
| Opens | 0.12 / 1.01 (360) | 0.13 / 1.17 (360) |
| The worst stall ratio; violations | 0.064%; 0 | 0.001%; 0 |

**These runs show no gain in the cold p99**: both builds are under 1.0 s on a quiet machine, and neither is with the third seed. The tail is stock players, whose cold p99 is 1.74 s (313), against 0.74 s (265) for ours.
The simulated one requests an interval of `source` segment by segment, so it does not show what fetching them concurrently gains.

## More viewers

| Viewers a host | 20 | 30 | 45 | 60 | 90 | 120 | 20 again |
|---|---|---|---|---|---|---|---|
| Stalled, %: before | 0.006 | 0 | 0 | 0.51 | 5.9 | 13.7 | 3.3 |
| With the hedge budgets alone | 0.07 | 0 | 0.03 | 0.56 | 3.9 | 10.6 | 1.4 |
| **After** | 0.42 | 0 | 0 | 0.49 | 3.8 | 9.7 | 0.58 |
| After, under the earlier simulator; no time lost to the hypervisor | 0 | 0 | 0.03 | 0.29 | 2.5 | 7.9 | 0.30 |
| Seeks in `source`: before | 0.08 / 0.30 (31) | 0.06 / 0.27 (61) | 0.11 / 0.47 (80) | 0.23 / 1.00 (116) | 0.43 / 3.84 (159) | 0.47 / 3.52 (173) | 0.07 / 0.41 (25) |
| After | 0.14 / 0.49 (31) | 0.04 / 0.18 (60) | 0.08 / 0.31 (80) | 0.15 / 0.54 (117) | 0.43 / 2.48 (148) | 0.45 / 2.89 (192) | 0.06 / 0.18 (33) |
| Cold transcodes, p50: before | 0.36 (3) | 0.38 (4) | 0.85 (1) | 1.25 (4) | 27 (26) | 17 (31) | 9.2 (4) |
| After | 10.6 (3) | 0.37 (4) | 0.62 (3) | 2.2 (5) | 34 (27) | 16 (28) | None |
| Segments served a second: before; after | 181; 177 | 232; 232 | 328; 328 | 414; 431 | 521; 553 | 613; 645 | 142; 147 |
| After: Mbit/s a host, to viewers + to hosts | 201 + 100 | 273 + 129 | 386 + 210 | 497 + 267 | **592 + 289** | **687 + 300** | 162 + 135 |
| After: cores of the event loop; of the workers | 0.16; 2.6 | 0.16; 3.3 | 0.21; 3.1 | 0.29; 3.0 | 0.39; 2.1 | 0.45; 1.3 | 0.18; 3.5 |
| Refused runs: before; after | 0; 8 | 0; 0 | 1; 2 | 13; 9 | 145; 144 | 185; 162 | 49; 41 |

In the first step after, the hypervisor took 7 cores. Starved waits and placement changes without a cause were 519 and 39 before, 328 and 23 with the budgets alone, 302 and 16 after, and 226 and 9 under the earlier simulator. No byte was wrong, lost or stale in any run of this page.

**The knee is between 45 and 60 viewers a host, and the links run out.** About a third of their bytes go between hosts. Beyond the knee, throughput does not fall, but:

| Obstacle | Measurement |
|---|---|
| Nothing refuses an open when the link is full | All 720 viewers were admitted, so they stall 10% of the time, against a target of 0.1% |
| Stock players then fall to unsaved renditions, and source bytes for the encoders share the full links | The workers compute on 1.3 cores while 162 runs are refused |
| The encoders stay full after the load has fallen | 3.5 cores and 41 refused runs in the next 45 s. From 10 s on, stalls are 9 s in all, and were 102 s before |
| A stock player that has never played `source` is not offered it | At 45 a host, one opened 1080p of a 2160p HDR film, for which no transcode fitted, and waited 99 s without an end, before and in one of the two runs after |

Before, hedges wasted the full links: at 120 viewers a host sent 27.3 MB/s of saved segments and received 12.6. With the budgets it is 8.4 and 8.3.

## Links of 300 Mbit/s

| Viewers a host | 10 | 15 | 20 | 30 | 40 | 10 again |
|---|---|---|---|---|---|---|
| Stalled, %: before; after | 0.001; 0 | 0.16; 0.003 | 1.5; 0.21 | 6.4; 5.0 | 14.6; 15.0 | 3.0; 1.6 |
| Seeks in `source`, after | 0.07 / 0.74 (17) | 0.13 / 0.52 (24) | 0.18 / 0.52 (43) | 0.46 / 1.85 (65) | 1.21 / 7.46 (64) | 0.08 / 0.40 (19) |
| Cold transcodes, p50, after | None | None | 0.87 (4) | 9.3 (12) | 21 (10) | 0.83 (3) |
| Mbit/s a host, after | 107 + 35 | 138 + 48 | 163 + 76 | **174 + 118** | **190 + 106** | 65 + 74 |

The knee is again where the mean link is three quarters full. Violations fell from 228 to 170.

## Less CPU time

All hosts and their workers are stopped for a part of each 100 ms, with 20 viewers a host. This is the build after; the one before ran at 70, 50 and 30%, and stalled at most 0.1%.

| They run for | 100% | 50% | 25% | 10% | 100% again |
|---|---|---|---|---|---|
| Stalled, % | 0.13 | 0.05 | 0.47 | 9.0 | **4.6** |
| Seeks in `source` | 0.05 / 0.34 (23) | 0.10 / 0.48 (44) | 0.25 / 0.73 (46) | 1.67 / 9.30 (27) | 0.05 / 0.38 (23) |
| Cold transcodes, p50 | None | 3.0 (3) | 0.96 (3) | 11 (8) | 0.98 (7) |
| Segments served a second | 178 | 136 | 134 | 74 | 147 |
| The workers' cores; refused runs | 2.6; 0 | 1.4; 0 | 0.9; 0 | 0.55; 91 | 3.7; 76 |

The knee is between 25 and 10%, where the CPU time runs out. As after a full link, the encoders stay full for the next 45 s. There were six placement changes without a cause.

## Sites 110 ms apart

| Viewers a host | 20 | 20 | 30 | 45 | 20 again |
|---|---|---|---|---|---|
| Stalled, %: before; after | 0.93; 0.23 | 0.89; 0.002 | 0.58; 0.02 | 0.42; 0.03 | 0.87; 0.13 |
| Refused runs: before; after | 13; 0 | 14; 0 | 6; 0 | 7; 0 | 13; 2 |
| Seeks in `source`, after | 0.21 / 0.83 (29) | 0.13 / 0.48 (35) | 0.20 / 0.59 (62) | 0.20 / 0.64 (89) | 0.12 / 0.38 (39) |
| Cold transcodes, p50: before; after | 2.34; 0.74 | 1.60; 0.70 | 0.82; 0.84 | 1.93; 0.94 | 0.99; 0.98 |

Before, the other sites' encoders were not used, and one stock viewer stalled on 360p for 212 s. After, nothing runs out, and there is no violation. Each step has three to six transcodes.

## All 120 viewers seek at once

| The seeks at | 45 s | 90 s | 135 s |
|---|---|---|---|
| Seeks in `source`: before | 0.23 / 0.94 (136) | 0.19 / 1.13 (132) | 0.27 / 1.78 (144) |
| After | 0.25 / 0.95 (128) | 0.21 / 0.94 (120) | 0.21 / 1.03 (129) |
| Cold transcodes, p50: before; after | 0.85 (10); 1.85 (15) | 0.81 (6); 0.65 (12) | 0.45 (7); 0.98 (8) |
| Stalled, %: before; after | 0.23; **0.85** | 0.01; **0.47** | 0.05; 0.04 |
| Refused runs: before; after | 0; **48** | 0; 6 | 0; 0 |

The burst fills the links for seconds. A stock player whose segment takes 1 s leaves `source`, and then alternates between 360p and 1080p, which fills the encoders. The run after was the worse one. Seed 66002, with both builds on one quiet machine, did not repeat that: the first burst stalled 0.20% before and 0.15% after, with 8 and 3 refused runs.

## Two of the six hosts are silent for 90 s

| | Before | After |
|---|---|---|
| Stalled in the first 45 s | 0.14% | 0.02% |
| The longest wait of our player then (30) | 2.29 s | 2.23 s |
| Refused runs in the 90 s | 40 | 37 |
| Violations | 0 | 0 |

No stock viewer of this seed sought on a silent host. The table for 1,000 hosts has those.

## 250 scaled hosts

The first 115 s of `evening-loss`, with a tenth of the hosts lost at 75 s. Each row is one run with about 3,700 warm waits.

| Build; data | Warm p99, s | Messages a second; cores | Fleet's start; slowest index, s | Violations |
|---|---|---|---|---|
| 2da5d465; memory | 0.045 | 127; 0.049 | 4.2; 0.9 | 0 |
| The same, with 479 s lost to the hypervisor | 0.11 | 129; 0.057 | 4.4; 1.0 | 0 |
| 2da5d465; one disk | 0.04 before the loss, 0.40 after it | 127; 0.056 | 4.7; 1.6 | 0 |
| aec4e802, with replica sets; memory, two runs | 0.043, 0.047 | 126; 0.050, 0.053 | 5.5; 4.4, 2.8 | 0 |
| 4a999136; one disk | 0.09 before the loss, 0.46 to 0.80 after it | 128; 0.060 | 5.7; 4.3 | 2 |

**The slow warm waits came from the one disk that all hosts shared.** In the last row a task waited for it 7% of the time before the loss and 81% during the repair, and 38% while the viewers arrived, with a p99 of 0.48 s.
Its two violations are a run that was recreated for a saved segment that had not been lost, as in the full links above. A run of aec4e802 on the disk exceeded its time limit.

The replica sets cost 4 MB a host and no measurable messages or CPU time. At a start, 64 to 84 groups move, the fleet converges about 1.2 s later, and the slowest film is indexed 2 to 3 s later.

**The collapse is open.** Held to 14 cores, both builds collapse: stalls of 63% before and 68% after, and over 220,000 requests time out. Before, opens took over 1 s from 20 s on. By 40 s, 2,400 a second timed out and none succeeded, while the hosts still
opened about 550 viewings a second for nobody. Only 1,136 requests before, and 380 after, were refused, probably because the shedder measures the loop's own queue and not a busy machine. The simulated player gives an open 1 s and repeats it at once. The shipped one waits while its host answers health checks, and
backs off, so real viewers would feed this less. The simulator was left as it is.

## 100 and 1,000 scaled hosts with a lost site

`evening-premiere-outage`, seed 66101, one run each, 17 hosts to an eight-core virtual machine, with the data in memory. **The build is a working copy of 96dbb235: it has the changes to slowness and the roster, and not those to hedges, opens and links.** Waits are p50 / p99 (count).

| | 100 hosts | 1,000 hosts |
|---|---|---|
| Seeks in `source`, before the loss | 0.03 / 0.25 (1,244) | 0.03 / 0.30 (12,799) |
| Cold transcodes | 0.38 / 4.12 (19) | 0.42 / 4.63 (253) |
| Warm | 0.04 / 0.16 (330) | 0.04 / 0.30 (4,411) |
| Opens | 0.12 / 0.57 (1,923) | 0.13 / 0.68 (18,955) |
| Our player, in the loss's first 30 s | 0.04 / 2.26 (360) | 0.06 / **2.95** (3,344) |
| Stock players then | 0.03 / 10.4 (351) | 0.04 / 10.8 (3,395); the longest 21.7 |
| Cold, in the next 60 s | 0.03 / 0.45 (972) | 0.03 / 0.89 (8,939) |
| Cold, in the return's first 30 s | 0.03 / 0.36 (475) | 0.03 / 0.95 (4,469) |
| Stall ratio; unserved waits | 0.003%; 2 | 0.008%; 23 |
| Violations | 0 | 4 |
| Messages a host and second; its cores | 102; 0.054 | 111; 0.062 |
| etcd's cores | 0.30 | 0.88 |
| Every host knows the fleet; the last film is indexed | 13 s | 31 s; 36 s |

Messages grow by 9% and CPU time by 15%. No run of an earlier build has these sizes, and 3,000 hosts were not run again. Before the loss, the median machine of the 1,000 hosts computed for 23% of the time, lost 8% to its hypervisor and was idle for 67%; the worst lost 42%.
One host reported itself slow. The violations are two starved waits of 2.6 and 3.0 s, and two runs that were split for a statement that the checker does not see. Eight waits that began in the loss's first 30 s took over 12 s.
The slowest 1% of our player's seeks in `source` then spent 1.5 of 4.2 s on requests without a reply, and 2.6 s on their segments.
