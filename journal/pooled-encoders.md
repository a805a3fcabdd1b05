# Isolated hosts, an owner alone, or pooled encoders

## Problem

A capacity model says that hosts which work alone cannot carry the evening peak, and that one owner per film is not enough
either, because a film's viewers can need more CPU than its owner has. All three designs run from the same binary, so we
measured them.

## Method

`evening-peak` on six hosts (90 viewers), scaled: encoders sleep for their modelled time, bytes are divided by 20 and peers
by 3. The three designs ran side by side on one quiet eight-core machine, once per seed. Isolated hosts are `--isolated`;
the owner alone is `--set owner.pool_encoders=false`.

| Seed | Design | Cold waits | p50 / p95 / max, s | Unserved | Stall ratio, unsaved | Wasted swarm bytes | Starts and repositions |
|---|---|---|---|---|---|---|---|
| 1 | Isolated hosts | 33 | 2.62 / 71.9 / 92.6 | 7 | 2.5% | 16% | 172 |
| 1 | Owner alone | 33 | 1.04 / 71.9 / 103.6 | 3 | 4.6% | 0.0% | 100 |
| 1 | **Pooled** | 32 | 0.92 / 1.49 / 1.54 | 0 | 0.0% | 0.0% | 45 |
| 2 | Isolated hosts | 23 | 1.26 / 9.28 / 17.6 | 0 | 8.1% | 36% | 123 |
| 2 | Owner alone | 22 | 0.63 / 1.27 / 1.33 | 0 | 0.0% | 0.0% | 89 |
| 2 | **Pooled** | 21 | 0.65 / 1.06 / 1.28 | 0 | 0.0% | 0.0% | 38 |

Isolated hosts download the same pieces from one small swarm. An owner alone does as well as the pool until several unsaved
films hash to one host, as in seed 1, where viewers were refused for over a minute. Pooling is the default. The samples are
too few for a p99.

The owner-alone run of seed 1 also broke P4 six times: a run about to stall cancelled playback jobs that were blocked on
source for a moment. Only a waiting viewer's blocked job can be cancelled that way now.

## Downloading the whole film

`owner.prefetch_whole_film` gives the swarm's spare time to the rest of a film after the likely targets.

| Workload | Whole film | Cold waits | p50 / p95, s | Downloaded, MB |
|---|---|---|---|---|
| `evening-peak` as above, seeds 1 and 2 | on | 32, 21 | 0.92 / 1.49, 0.65 / 1.06 | 532, 516 |
| | off | 32, 21 | 0.87 / 1.41, 0.63 / 1.14 | 181, 160 |
| `busy-host`, seed 1, sleeping encoders | on | 96 | 0.61 / 0.91 | 714 |
| | off | 95 | 0.59 / 0.97 | 684 |

In runs of three or four minutes it gains nothing measurable, and at the peak it triples the download. It stays on for a
reason that these runs are too short to test: a swarm at eight times the bitrate or more completes a film in its first
quarter of an hour, after which no seek waits for the swarm and the film survives the swarm's death. Turn it off where
traffic is charged for.
