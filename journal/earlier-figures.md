# Figures of releases 0.1.0 to 0.3.0

These stood in the manuals of earlier releases; "now" is 0.2.0. They are kept for comparisons.

## Against release 0.1.0

The two releases ran alternately on seeds 801 to 803, on a 32-core AMD EPYC machine with several workloads at a time, each
group on its own cores. `scattered-host` and the cold evenings burn CPU, and the other encoders sleep.

| Workload | Figure, pooled | Now | 0.1.0 | Target |
|---|---|---|---|---|
| `seek-storm` | Cold p50 / p99 of 1,800 waits | 1.40 / 2.19 s | 1.41 / 2.22 s | p99 ≤ 3 s |
| | Stall ratio | 0 | 0.1% | |
| `scattered-host` | Cold p50 / max of 98 waits | 0.50 / 0.83 s | 0.48 / 0.88 s | p99 ≤ 2 s |
| `dithering`, `dithering-control` | Starts and repositions per run; stalls | 4; 0 | 4; 0 | Equal and ≤ 5; 0 |
| `dithering-over-budget` | The same | 12 to 14; 0 | 13; 0 | ≤ 60; < 2% |
| `stray-probes` | Renditions encoded | 720p | 720p | Only 720p |
| `evening-cold-source`, against `evening-cold`; four hosts | Viewer-seconds played | 24,839 | 9,628 | Twice as many |
| | Stall ratio | 0.1% | 0 | < 1% |

`evening-release` ran on the same seeds and machine, with 36 [scaled](../docs/scaling.md) hosts on 14 cores. Its 409 cold waits have a
p50 of 0.90 s and a p99 of **3.41 s**, against a target of 2.5 s and a floor of 2.17 s. One was unserved, and the stall ratio
is 0.02%. One of the three runs was short of CPU; the others have a p99 of 3.39 and 3.34 s.

## Figures of release 0.1.0

These have not been measured again.

```sh
bench/generate_workloads.py workloads --seed 101
build/bin/playhead-sim bench workloads/busy-host.json --output-dir runs/busy-host-101
build/bin/playhead-sim pool runs/busy-host-*
```

- Runs are at full cost: the simulated encoder burns real CPU time, and films and segments have their real size.
- The machines are eight-core AMD EPYC virtual machines with 32 GB. Each host is pinned to four cores of its own.
- A fleet is a [split run](../docs/simulator.md#split-runs) with two hosts per machine and one more machine for viewers, peers and
  etcd (two for `seek-storm`). Traffic crosses tunnels that use the same cores. Between idle machines, an empty HTTP reply
  takes 3 ms and one of 1.25 MB, the size of a 1080p segment, takes 26 ms (medians of 90).
- Seeds count up from 101, and none was used for tuning.

No run had a violation, and only `evening-cold` left a wait unserved. [Missed targets](#missed-targets) are in bold.

### Cold waits

Times are in seconds, pooled over the seeds.

| Workload | Hosts | Seeds | Waits | p50 | p99 | Max | Floor p50 / p99 | Target |
|---|---|---|---|---|---|---|---|---|
| `evening-peak` | 6 | 5 | 114 † | 0.96 | 1.88 | 1.90 | 0.73 / 1.26 | p99 ≤ 2.5 |
| `evening-faults` | 6 | 5 | 113 † | 1.01 | 7.81 | **9.60** | 0.71 / 1.26 | max ≤ 6 without corrupt peers |
| `premiere` | 6 | 2 | 540 | 1.45 | 2.59 | 2.78 | 1.16 / 1.98 | p99 < 4 |
| `seek-storm` | 14 | 2 | 1,200 | 1.44 | 2.63 | 2.97 | 1.10 / 1.98 | p99 ≤ 3, max < 4 |
| `seek-2x-1mib` | 6 | 3 | 366 | 3.02 | 3.95 | 4.49 | 2.73 / 3.40 | p95 < 4 (it is 3.51) |
| `busy-host` | 1 | 7 | 605 | 0.52 | 1.01 | 1.32 | 0.52 / 0.69 | p99 ≤ 2 |
| `scattered-host` | 1 | 10 | 343 | 0.49 | 0.96 | 1.38 | 0.35 / 0.68 | p99 ≤ 2 |

† Under 300 samples, too few for a reliable p99.

The floor of `seek-storm` covers the 600 waits on the swarm's machine. A floor includes the encoder's start, so a viewer
who joins work in progress can wait less.

### Stalls and resources

Where there are several seeds, a figure is that of the worst run.

| Workload | Figure | Measured | Target |
|---|---|---|---|
| `evening-peak` | Warm wait on one idle 32-core machine, p50 / p99 of 509, pooled | 4 / 13 ms | p99 ≤ 50 ms |
| | Warm wait through the tunnels, p50 / p99 of 1,213, pooled | 38 / **283 ms** | p99 ≤ 50 ms |
| | Stall ratio, overall and over unsaved playback | 0, 0 | < 0.1%, < 0.5% |
| | Segments encoded twice; wasted swarm bytes | 0; 0.06% | < 1%; ≤ 5% |
| `evening-faults` | Stall ratio | 0.01% | < 0.3% |
| | Segments encoded twice; wasted swarm bytes | 4.3%; 12% | |
| `premiere` | Stall ratio; segments encoded twice | 0.15%; 0 | < 0.5%; < 1% |
| `seek-storm` | Encoder starts and repositions per jump and rendition | 2 | ≤ 3 |
| | Segments encoded twice; wasted swarm bytes | 0; 0.07% | 0; ≤ 20% |
| `seek-2x-1mib` | Stall ratio; indexing; slowest of 24 opens | 0.76%; 4.4 s; 3.7 s | |
| `busy-host` | Stall ratio | 0 | < 0.5% |
| | The proxy's CPU and peak memory | 0.20 core, 156 MB | < 0.25 core, < 200 MB |
| `scattered-host` | Stall ratio | 0 | < 0.5% |
| `evening-cold`, seeds 106 to 108, on one idle 32-core machine | Stall ratio of admitted viewers | 0.08% | < 1% |
| | Encoder cores per host during the overload | 3.15 | ≥ 2.5 |
| | Slowest of 558 refusals | 0.03 s | ≤ 1 s |
| | Time from the fall in load until all play | 2.4 s | ≤ 15 s |
| `evening-cold` through the tunnels, seed 102 | Stall ratio of admitted viewers | **1.9%** | < 1% |

### Missed targets

- **Stalls under overload, on hosts that share their cores.** The tunnels take a part of each host's CPU. Admission follows
  the CPU that the encoders really get, but only once it has measured it. With another process on a fifth of every core,
  three tuning seeds stalled 1.7%, 1.4% and 0% ([journal](overload.md)).
- **The longest wait under faults.** Seed 104 had waits of 9.6 and 7.8 s; in the other four seeds, the longest without
  corrupt peers was 2.6 s. A host restarted with an old disk while etcd was down. It accepted runs of films that its
  snapshot lacked, and began them only when etcd returned. A host now declines such runs, and the longest
  wait of seed 104 is 2.3 s (one run; the other seeds were not repeated).
- **Warm waits between machines.** The tunnels account for most of the median. The cause of the tail is not isolated: all 90 viewers share
  one machine's tunnel, and a host may first have to fetch the segment from a replica.
- **Throughput outside the cache.** So that no damaged byte is sent, the proxy [copies and hashes](warm-path.md)
  each file that nginx passes to sendfile.

## Release 0.1.0 on 3,000 hosts

In these scaled runs, a seven-core machine ran 25 hosts and a four-core client machine up to 1,500 viewers, so 3,000 hosts
took 156 machines. Five cores for 25 hosts are too few. Each row is one run of seed 302, which was not used for tuning. Two
runs on 3,000 hosts broke P4; the others had no violation.

### Wait against fleet size (scaled)

The workload is `evening-peak`. No wait was unserved or refused, and every stall ratio was below 0.003%.

| Hosts | Viewers | Cold p50 / p99, s (count) | Floor p99, s | Warm p50 / p99, ms (count) | Messages per host and second | Peak memory per host, mean | Cold start |
|---|---|---|---|---|---|---|---|
| 100 | 1,500 | 0.94 / 2.84 (428) | 1.97 | 9 / 33 (4,140) | 89 | 66 MB | 1.2 s |
| 300 | 4,500 | 0.96 / 2.06 (1,204) | 1.43 | 13 / 46 (12,134) | 90 | 67 MB | 1.5 s |
| 1,000 | 15,000 | 0.95 / 2.31 (4,243) | 1.52 | 12 / 42 (40,785) | 92 | 70 MB | 2.3 s |
| 3,000 | 45,000 | 0.94 / 2.15 (12,312) | 1.44 | 15 / 69 (122,600) | 93 | 86 MB | 4.8 s |

The cold wait is flat. On 100 hosts, two films with slow swarms set the p99; seed 301 at an earlier commit gave 2.06 s (418).
On 3,000 hosts the warm p99 misses its target of 50 ms, and we have not separated the tunnels' share from the proxy's.

### Losing a tenth of the fleet (scaled)

In the first 170 s of that workload, 300 of the 3,000 hosts were killed at 80 s and returned with their disks at 130 s. No
saved segment was lost. Players made 1,464 further opens, 2.3% of the segments were encoded twice, and the stall ratio was
0.01%.

| Waits that began at | Cold p99, s (count) | Warm p99, s (count) | Longest wait, s |
|---|---|---|---|
| 0 to 80 s | 2.23 (3,598) | 0.08 (33,371) | 5.4 |
| 80 to 95 s | 2.33 (977) | 1.37 (9,257) | 25.4 |
| 95 to 110 s | 2.19 (953) | 0.10 (9,169) | 25.1 |
| 110 to 130 s | 2.21 (1,154) | 0.09 (12,276) | 21.8 |
| 130 to 145 s | 2.36 (911) | 0.26 (9,316) | 3.9 |
| 145 to 170 s | 1.97 (914) | 0.07 (9,186) | 3.0 |

A segment that lost both its replicas still counts as warm. On a popular film, many viewers need such segments at once, and
its swarm [limits how fast they return](partitions.md). The waits of over 20 s are all for segments that had
been saved, and four waits were unserved.

### A premiere (scaled)

In `premiere`, all 45,000 viewers jump to the same unsaved position of one film within a second, three times. Seed 301 ran on an
earlier build, on five-core machines.

| Seed | p50 / p99 / max, s (135,000 waits) | Floor p99, s | Stall ratio | Most copies of a segment sent by a host | Busiest host, cores |
|---|---|---|---|---|---|
| 301 | 2.18 / 3.22 / 3.56 | 2.30 | 0.9% | 10 | 0.39 |
| 302 | 1.68 / 2.70 / 3.04 | 1.68 | 0 | 10 | 0.33 |

A host forgets a segment's recipients after 30 s without a request. Over the four minutes of `evening-peak`, one host so
sent up to 30 copies of a segment.

### Violations

On 3,000 hosts, `evening-peak` had 44 violations of P4 and the run with failures had 8, all of one kind. After a short skip
back, an encoder discarded its segment and began it again later. That is fixed: on 1,000 hosts no segment was begun again
in this way. **The fix has not run on 3,000 hosts.** No other promise was broken in 17.6 million checked segments.

## Real clients in release 0.2.0

The rows that do not name release 0.2.0, and the simulated workloads, are from before [the order of waits changed](concurrent-waits.md).

[The real swarm benchmark](../docs/real-swarm.md) with `--first-seed 201 --check-first-segments-only`: 38 libtorrent, 9
Transmission and 3 aria2 seeders, 20 to 150 ms away. Each row pools 320 seeks from 10 seeds that were not used for tuning.
Seven runs shared each eight-core AMD EPYC virtual machine. No checked segment differed from its reference. Times are in
seconds, and missed targets are in bold.

### Exact seeks, 256 KiB pieces

This table is release 0.2.0's. Its first row is the same in this release (1.58 and 2.20 s, against 1.55 and 2.22 s beside it).
 The synthetic film has keyframes 2 s apart, and the encoder sleeps for its modelled time. The floor at 2x is 1.34 s at p50.

| Swarm | p50 | p99 | Stalls | Reported throughput, p50 | Open, p50 / max of 10 | Target |
|---|---|---|---|---|---|---|
| 2x | 1.50 | 2.39 | 0.04% | 2.05x | 1.6 / 1.8 | 2.2, 3.5, 1% |
| 2x, limited by the links | 1.85 | 2.75 | 0 | 1.92x | 1.9 / 2.3 | 1.9, 3, 1% |
| 8x | 0.74 | 1.01 | 0 | 7.3x | 1.0 / 1.2 | p99 2 |
| 2x, sessions of 300 s | 1.51 | 2.51 | 0.03% | 2.16x | 1.5 / 2.0 | Within 20% of the first |
| 2x, 15 libtorrent, 25 Transmission, 10 aria2 | 1.55 | 2.42 | 0.06% | 1.93x | 1.5 / 1.7 | The same |
| 2x, 150 seeders | 1.64 | 2.78 | 0.09% | 2.02x | 1.6 / 2.0 | The same |
| 2x, uTP | 1.41 | 2.20 | 0.02% | 2.10x | 1.5 / 1.7 | |
| 2x, RC4 | 1.53 | 2.46 | 0.02% | 2.03x | 1.6 / 1.9 | |
| Busy: 16x, 7 other leechers, 4 upload slots | 2.17 | **7.27** | **4.3%** | 1.81x | 3.8 / **7.5** | 2.5, 6, 2%; open 5 |
| Busy, sessions of 300 s | 2.58 | **8.15** | **6.8%** | 1.46x | 4.9 / **8.1** | Within 20% of that |
| Busy, the other mix | 2.31 | **9.22** | **2.7%** | 1.94x | **13.5 / 20.4** | The same |
| Busy, 150 seeders | 2.85 | **8.12** | **7.2%** | 1.48x | **6.7 / 7.8** | The same |

At 2x, indexing takes 2.9 s, and an open that must join the swarm again 3.2 s (medians of 10). In the busy swarm such an
open takes 13 s, and one of 10 was unserved after 30 s.

**The busy swarm misses because the host lacks upload slots.** Its fair share is 2x, but a newcomer
[gains slots slowly](../docs/scheduler.md#upload-slots), and loses the fastest ones in turn. During each of the ten waits over 6 s,
the seeders sent it less than the bitrate. Nine tenths of the stalled time followed waits in which they sent under 1.3x.

### An ordinary release, 2 MiB pieces

The `release` film has keyframes 1 to 10 s apart, and the encoder is x264. One piece takes 2.6 s at 2x. The first two rows pool two
such films and ten seeds that were not used for tuning, 320 seeks each, on a 32-core AMD EPYC machine. The viewer opens the film 8 s after
indexing, so almost nothing is prefetched.

| Seek | Swarm | p50 | p99 | Stalls | Open, p50 / max of 10 | Target |
|---|---|---|---|---|---|---|
| Within 15 s, 720p | 2x | 2.80 | 3.69 | **1.5%** | 2.8 / 3.4 | 3.2, under 4, 1%; open 5 |
| Within 15 s, `source` | 2x | 2.85 | 3.76 | **1.3%** | 2.7 / 3.4 | The same |
| Within 15 s, `source`; a third film, 384 seeks on a shared machine | 2x | 2.79 | 3.92 | 0.46% | | The same |
| Within 15 s, 720p; release 0.2.0 | 8x | 0.91 | 1.96 | 0.02% | 1.1 / 1.2 | p99 2.5 |
| Exact, 720p; release 0.2.0 | 2x | 5.29 | 8.77 | 5.1% | **5.3 / 7.8** | p50 6.5; open 5 |

Indexing at 2x takes **7.5 s** (median of 20, target 7 s). Peers send nothing in the first 1.5 s, and the header and the cues lie in two
or three pieces. Unwatched, the film then downloads at 89 and 94% of the seeders' limits (two runs of 90 s).

**At 2x, 4 s does not hold where a seek needs two pieces.** That is so for most exact seeks, whose floor is 5.1 s at the median, and for
up to 1% of approximate ones, depending on the film. One approximate seek in twenty starts on a piece that holds only 1 s of whole
segments, and then stalls for about 1.8 s. [Prefetch](../docs/scheduler.md#the-prefetch-plan) removes both cases first, but needs spare time, which a
seek every 12 s does not leave. [The film's own file](../docs/original-link.md#seek-times) has the figures of mpv.

### Simulated seeks

```sh
bench/generate_workloads.py workloads --seed 4201
build/bin/playhead-sim bench workloads/seek-2x.json --output-dir runs/seek-2x-4201 --set encoder.simulated_cost=sleep
build/bin/playhead-sim pool runs/seek-2x-*
```

Each run has six hosts and eight viewers on one four-core virtual machine, so the encoders sleep for their modelled time.
Each row pools seeds 4201 to 4203, which were not used for tuning. No run had a violation or an unserved wait.

| Workload | Waits | p50 | p99 | Floor p50 / p99 | Excess p50 / p99 | Stalls, worst run | Target |
|---|---|---|---|---|---|---|---|
| `seek-2x` | 372 | 1.59 | 2.67 | 1.34 / 2.15 | 0.26 / 0.73 | 0.08% | p99 2.8 |
| `seek-typical` | 238 | 2.05 | 9.00 | 1.69 / 7.99 | 0.25 / **1.09** | 0.56% | Excess p99 1 |
| `seek-release-exact` | 374 | 3.74 | 9.26 | 3.33 / 8.46 | 0.33 / **1.31** | 2.4% | Excess p99 1 |
| `seek-release` | 365 | 2.11 | **3.98** | 1.63 / 3.70 | 0.27 / 0.72 | **1.5%** | p99 3.5, stalls 1% |
| `seek-release-bursty` | 367 | 2.29 | **4.68** | 1.73 / 3.73 | 0.49 / 1.33 | 3.9% | p99 under 4 |
| `seek-release` with `is_kept`, on a busy 32-core machine | 354 | 0.40 | **1.21** | 0.37 / 1.15 | 0.02 / 0.19 | | p99 1.2 |

`seek-typical` has too few waits for a reliable p99. In `seek-release`, the floor alone is above the target at p99: one 2 MiB
piece from the peers that hold it. The excess includes the part of the next piece that a wait
[fetches to prevent a stall](../docs/scheduler.md#what-is-fetched-first). The floor assumes that peers send at their mean rates, which
wander by 30%.

### Dithering, seek storms and probes

One run each of seed 4201. The single hosts burn real CPU on a four-core virtual machine, which also runs the simulator.
`seek-storm` is a [split run](../docs/simulator.md#split-runs) of 14 hosts with sleeping encoders. No run had a violation or a stall.

| Workload | Figure | Measured | Target |
|---|---|---|---|
| `dithering`, `dithering-control` | Encoder starts and repositions | 4 each | Equal, and at most 5 |
| `dithering-over-budget` | The same | 14 | At most 60 |
| `stray-probes` | Renditions encoded | 720p | Only 720p |
| `seek-storm` | Cold p50 / p99 of 600 waits | 1.40 / 2.32 s | p99 3 s |
| | Starts per jump and rendition; segments encoded twice | 2; 0 | 3; 0 |
| `busy-host` | Cold p50 / maximum of 94 waits; the proxy's CPU | 0.72 / 1.27 s; 0.24 core | p99 2 s; 0.25 core |
| `scattered-host` | Cold p50 / maximum of 33 waits | 0.52 / 0.89 s | p99 2 s |

## The real encoder in release 0.1.0

These ran on four pinned cores of a 32-core AMD EPYC virtual machine that was busy with other work.

| Command | Figure | Measured | Target |
|---|---|---|---|
| `bench/real_encoder.py one-viewer --seed N` | Cold p50 of 20 seeks, seeds 100 to 102 | 1.88, 1.90, 1.90 s; longest 3.24 s | ≤ 2.6 s |
| `bench/real_encoder.py twelve-viewers --seed N` | Time spent waiting or stalled, two runs of 48 waits | 2.8%, 1.9% | ≤ 7% |

In the same scenarios go-vod and hls-vod-too have a p50 of 5.9 and 5.35 s and are frozen 14 to 87% of the time. They ran
x264's slower `faster` preset with segments of 3 to 4 s; release 0.1.0 ran `superfast` without B-frames, with segments of 2 s.

The source matters. In release 0.1.0, with a swarm at twice the bitrate, the median of 7 seeks is 2.8 s for mkvmerge's Matroska, 3.1 s for
MPEG-TS, 4.2 s for fragmented MP4, 4.3 s with keyframes 10 s apart and 4.8 s for Matroska without cues. Indexing a 3 GB file
reads 0.014% of it in Matroska, 0.13% in AVI and 0.21% in MP4; the last two take over 3 s from such a swarm.

## Saved segments in release 0.1.0

`bench/serve_throughput.py` runs wrk against the proxy and nginx, with the same files and cores. These are three runs of
release 0.1.0 on the idle 32-core machine.

| Working set | Proxy, requests/s | nginx, requests/s | Ratio of medians | Target |
|---|---|---|---|---|
| 30 segments, within the proxy's cache | 13,337; 17,673; 15,895 | 18,820; 18,728; 18,227 | 85% | ≥ 70% |
| 600 segments | 7,154; 7,107; 7,152 | 18,622; 16,729; 18,168 | **39%** | ≥ 70% |

With 200,000 segments in its store, a host serves the first 0.12 to 0.18 s after a restart, against a target of 2 s
(`bench/store_restart.py`, three runs, warm page cache, the busy 32-core machine).

## Release 0.3.0 against 0.1.0

The two releases ran alternately on the 32-core machine, three runs each with the same seeds (`--playhead-binary`, `--playhead-directory`).
All seeks are exact. A cell has the pooled p50 / p99, the p99 of each run, and the stalls of the worst run.

| Workload | Waits each | 0.1.0 | 0.3.0 |
|---|---|---|---|
| Real clients, `synthetic` at 2x | 336 | 3.72 / 5.20; 5.48, 4.74, 4.94; 36% | 1.53 / 2.36; 2.46, 2.22, 2.22; 0.04% |
| `seek-release-exact` | 370 | 4.25 / 10.98; 10.98, 8.61, 11.42; 2.0%; one unserved | 3.53 / 10.28; 8.63, 8.77, 11.34; 2.4% |
| `seek-2x` | 368 | 1.57 / 2.71; 2.77, 2.53, 2.33; 0.77% | 1.60 / **2.90**; 2.92, 2.53, 2.65; 0.09% |

On the evenly sending peers of `seek-2x`, the p99 is 0.2 s longer than in 0.1.0, and the stalls are a tenth.

## Fleets in release 0.3.0

Its simulator understated the encoder's cost, and its kept films [did not count as kept](target-runs.md). Waits are in seconds, as p50 / p99 (count).

### 100 hosts at full cost

Each host was pinned to four cores of an eight-core machine, with its store in memory, and 12 more machines ran the swarms and 1,500 viewers.
Each column is one run of seed 9001, which was not used for tuning. None had a violation. Missed targets are in bold.

| | `evening-library` | `evening-loss` | `evening-release` | Target for p99 |
|---|---|---|---|---|
| The source | Kept | Kept; ten hosts die for good | In the swarms | |
| Cold | 0.28 / **1.29** (301) | 0.29 / 1.30 (300) | 1.05 / **4.12** (359) | 1.2; from swarms 2.5 |
| Its floor | 0.23 / 1.18 | 0.23 / 1.18 | 0.61 / 1.99 | |
| Its excess | 0.06 / **0.32** | 0.06 / 0.27 | 0.33 / 2.27 | 0.3 on kept films |
| Cold seek with a tolerance, in `source` | 0.07 / **0.26** (82) | 0.07 / 0.16 (82) | 1.25 / 5.05 (82) | 0.25 on kept films |
| The same in a transcode | 0.44 / **0.87** (88) | 0.41 / 0.86 (87) | 1.29 / 4.26 (81) | 0.75 on kept films |
| Cold switch | 0.43 / 1.54 (64) | 0.43 / 1.53 (64) | 0.43 / 1.71 (64) | |
| Warm | 0.03 / 0.24 (3,879) | 0.03 / **0.21** (3,880) | 0.04 / **0.32** (3,821) | 0.05 above the next row |
| Bare transfer over the same tunnels | 0.03 / 0.22 | 0.03 / 0.10 | 0.03 / 0.11 | |
| Waits over 4 s; unserved | 0; 0 | 0; 0 | 6; 0 | |
| Stall ratio | Under 0.001% | Under 0.001% | 0.008% | |
| Proxy per host: cores; peak memory | 0.12; 192 MB | 0.15; 193 MB | 0.25; 220 MB | |

Below 100 waits, the p99 is the maximum.

- On kept films, the slowest waits are exact seeks and switches in 1080p that decode up to 10 s from a keyframe first. The longest took
  1.54 s, with a floor of 1.43 s.
- About one loss of ten hosts in six includes all three copies of one of the 255 films. In this one, no viewer lost its film.
- Every wait of over 4 s in `evening-release` was a download.

### 45 viewers a host

`evening-dense`, seeds 9401 to 9403, on 20 four-core machines at full cost, [alternating with 0.2.0](proxy-cpu.md#alternating-runs-on-20-hosts)
on the same machines. No run of this release had a violation, a fallback or an unserved wait, and all stalled below 0.001%.

| | This release | 0.2.0 |
|---|---|---|
| Cold | 0.28 / 1.45 (576) | 0.38 / 1.76 (587) |
| Its excess | 0.10 / 0.29 | 0.15 / 0.88 |
| Cold seek with a tolerance, in a transcode | 0.41 / 0.80 (129) | 0.48 / 1.13 (135) |
| The same in `source` | 0.10 / 0.24 (176) | 0.15 / 0.39 (179) |
| Warm | 0.02 / 0.15 (7,211) | 0.03 / 0.12 (7,200) |
| Warm p99 above that of a bare transfer, by run | 96, 71, 56 ms | 40, 53, 33 ms |
| The proxy's cores per host, by run | 0.249, 0.249, 0.251 | 0.258, 0.272, 0.277 |

The workers use 1.8 to 2.1 cores a host. At that density, 45,000 viewers need 1,000 hosts. The workload assumes kept films, 70% of them with a `source` rendition, and
13% of the viewers on unsaved films. At 90 viewers a host (`evening-overload`), viewers are refused.

### Faults and overload

Each run had six hosts. Except in the scaled runs, each host had a four-core machine and burned real CPU.

| Workload | Runs | Cold | Waits over 4 s; unserved | Stall ratio | Violations |
|---|---|---|---|---|---|
| `evening-faults`, scaled | 10 | 0.71 / 2.11 (257) | 0 of 3,583; 0 | 0.002%; 0.006% in the worst run | 0 |
| `evening-faults-overlapping`, scaled | 10 | 0.80 / 12 (266) | 62 of 3,583; 0 | 0.10%; 0.25% in the worst run | 0 |
| `evening-overload`, a quarter of the bytes | 3 | 0.33 / 1.65 (342) | 0 of 6,183; 0 | 0.011%; 0.019% in the worst run | 0 |
| `evening-cold-source` | 1 | 0.86 / 79 (130) | 54 of 265; 38 | 0.015% | 0 |
| The same with links of 300 Mbit/s | 3 | 1.62 / 93 (364) | 155 of 786; 99 | 0.28%; 0.32% in the worst run | 0 |
| The same, two further seeds | 2 | 2.34 / 91 (152); 2.90 / 84 (153) | 198 of 558; 151 | 1.4%; 1.5% | 0 |

The seeds are 36001 and up for [the scaled runs](fault-runs.md), 9101 and up for the others, and 9102 for the single run.
The overlapping faults take up to four of the six hosts at once and destroy
both copies of many segments, which must then be downloaded and encoded again. Of their 62 long waits, 40 are mostly refusals
and 20 mostly download.

The last four rows exceed the capacity on purpose. In `evening-overload`, refused viewers accept a lower rendition. In
`evening-cold-source` nearly every long wait is a refusal, most of them [for the swarm](../docs/planner.md#hosts-and-admission) of one of the three
most popular films, and the encoders use only 1.3 to 1.6 cores a host.
