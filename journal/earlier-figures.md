# Figures of releases 0.1.0 and 0.2.0

These stood in the manual of 0.2.0, where "now" is that release. They are kept for comparisons.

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
