# What the bug fixes cost together

Each file in [bugs/](bugs/) names its own fix's cost. This compares 61b6f20 with 9bbb0f8, which has every fix but H95.

## Results

Three alternating runs of each commit's own programs, on 32 otherwise idle cores, with seed 7401. `seek-2x` ran on eight cores with
`encoder.simulated_cost=sleep` and its data on disk. At the same time, `evening-library` ran with five hosts at full cost on the other 24,
with its data in memory, so its figures exclude `fsync`. In the run marked *, other virtual machines took 40 s of CPU time, against at
most 4 s in the rest. No run had a violation or an unserved wait. Waits are in seconds, by run.

| | 61b6f20 | 9bbb0f8 |
|---|---|---|
| `seek-2x`, 120 cold waits: median | 1.59, 1.58, 1.59 | 1.59*, 1.61, 1.58 |
| p95 | 2.38, 2.23, 2.33 | 2.19*, 2.34, 2.23 |
| Maximum | 2.80, 2.75, 3.04 | 2.86*, 2.86, 3.10 |
| Stall ratio | 0, 0, 0.004% | 0.001%*, 0, 0.012% |
| The proxy's cores per host | 0.129, 0.138, 0.134 | 0.143*, 0.133, 0.136 |
| `evening-library`, 10 cold waits: maximum | 1.20, 0.52, 1.21 | 0.52*, 1.22, 0.51 |
| 217 warm waits: p95 | 0.009, 0.009, 0.009 | 0.010*, 0.010, 0.010 |
| 75 opens: p95 | 0.25, 0.25, 0.25 | 0.24*, 0.25, 0.25 |
| The proxy's cores per host | 0.054, 0.050, 0.048 | 0.060*, 0.054, 0.057 |

Cold waits and opens do not differ beyond the variation between runs. Warm waits take about 1 ms longer, and in `evening-library` the
proxy uses about 14% more CPU time.

## An earlier comparison, with both workloads on one disk

Three alternating runs of each commit's own programs, on 32 cores with nothing else running in the machine, with seed 7301.
`seek-2x` ran on eight cores with `encoder.simulated_cost=sleep`. At the same time, `evening-library` ran with five hosts
at full cost on the other 24. In the runs marked *, other virtual machines took CPU time: 465 and 776 s, against at most
12 s in the rest. No run had a violation. The samples are too few for a p99.

Waits are in seconds, by run.

| | 61b6f20 | d7ece6d |
|---|---|---|
| `seek-2x`, 122 cold waits: median | 1.58, 1.61, 1.63* | 1.62, 1.66*, 1.62 |
| p95 | 2.38, 2.34, 2.77* | 2.58, 2.59*, 2.50 |
| Maximum | 2.65, 2.80, 4.95* | 3.53, 4.53*, 4.09 |
| Stall ratio | 0.02%, 0, 0.09%* | 0.14%, 0.15%*, 0 |
| `evening-library`, 18 or 19 cold waits: maximum | 0.82, 0.81, 0.80* | 0.81, 1.01*, 0.81 |
| 195 or 196 warm waits: p95 | 0.011, 0.011, 0.025* | 0.011, 0.025*, 0.011 |
| 75 opens: p95 | 0.39, 0.41, 0.56* | 2.04, 0.66*, 0.57 |
| Maximum | 0.65, 0.65, 0.65* | 3.41, 0.92*, 1.67 |
| The proxy's cores per host | 0.060, 0.049, 0.064* | 0.058, 0.077*, 0.054 |

The medians and the CPU time are unchanged. The slowest seeks and the slowest opens are slower, and one undisturbed seek
exceeded 4 s.

## The cause of the slower waits

The added time is in `fsync`, and it needs the writes of the benchmark's own set-up. `evening-library` presaves 12.5 GB without a sync,
and the kernel writes them back during the run, to the disk that both workloads use.

Three more alternating runs, of 61b6f20 and 8cd7d7f, used the same method for the first 60 s and sampled `Dirty` in `/proc/meminfo`.

| | 61b6f20 | 8cd7d7f |
|---|---|---|
| The writeback, in seconds from the start of `evening-library` | -6 to 0, 33 to 42, 39 to 48 | 13 to 25, 17 to 26, 19 to 28 |
| `seek-2x`: the slowest seek | 2.59, 2.45, 2.59 | 5.53, 2.81, 3.15 |
| Its stage `sync` | under 0.15, 0.34, under 0.15 | 2.42, 0.29, 1.24 |
| `evening-library`: the slowest open | 0.66, 0.64, 0.63 | 1.60, 0.69, 0.96 |
| Its stage `sync` | under 0.15 in each | 1.31, under 0.15, 0.40 |

The opens are in the first 40 s, so only the new commit's met the writeback. Without it the commits do not differ (one run each):

| | 61b6f20 | 8cd7d7f |
|---|---|---|
| `seek-2x` without `evening-library`, 122 cold waits: p50, p95, maximum | 1.67, 2.42, 2.71 | 1.67, 2.39, 2.82 |
| `evening-library` with a byte divisor of 16, 90 opens: p95, maximum | 0.48, 0.82 | 0.45, 0.78 |

In that `seek-2x`, only the new commit had its data on a disk, and the old one in memory. So neither the planner nor the piece scheduler
is slower. Why the writeback begins about 20 s earlier under the new commit was not found, nor whether its hosts sync more often.
