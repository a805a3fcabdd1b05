# The tail of an ordinary evening

## Problem

`evening-release` on 100 hosts had a cold p99 of 5.06 s against a floor of 2.42 s, and 8.1 s on 300 scaled hosts. Runs with one viewer a film
showed nothing. The suspects were fresh joins, library downloads, and the last blocks of a piece.

## Instrument

A harness ran the real timeline cutter, seek point choice, prefetch plan and scheduler in virtual time, against `ModelPeer` with the simulator's
peer profiles and churn, for all unsaved films and viewers of a workload file. A seed of `seek-release` takes 13 core-seconds. Without fitting it gave
a p99 of 3.94 s for `seek-release` (measured: 3.98), 4.46 for `-bursty` (4.68) and an excess p99 of 1.10 for `seek-typical` (1.09), and it found the same slow
waits as a real run of 35 films. It was a throwaway and is not in the repository. It has no leaf hashes, admission or reads by encoders.

A trace of the demands in the real proxy found what the harness understated. None of the three suspects was the cause: saved films have no cold waits, so
almost no cold wait is a fresh join.

## Several viewers on one swarm

Half of the waits over 4 s were on films with 3 to 6 viewers at 6 to 8 times the bitrate.

- **All urgent bytes finished together.** A slow peer gets bytes if it delivers them by the end of *all* waits, and nothing is duplicated before that. One wait
  lacked 8% of a piece for 7 s while two later ones were served. The rule for a wait's last piece even favoured whichever viewer was furthest into the film.
- **Playback overtook a wait without bound,** because each second brought more of it within the horizon.
- **Pacing held every buffer at 3 s.** It saves credit from 3 s of slack on, at 45 to 85% of the rate, which is about what five viewers consume.

The harness on the 37 busiest unsaved films of eight seeds, bytes divided by 16 and peers by 8, about 265 cold waits a row:

| Version | Mean excess | Excess p99 | p99 | Stalls |
|---|---|---|---|---|
| Before | 0.40 | 5.66 | 6.75 | 0.18% |
| Only the first wait is urgent | 0.46 | 7.29 | 8.79 | 0.34% |
| No pacing below 20 s of slack with several streams | 0.35 | 3.46 | 6.14 | 0.14% |
| Both | 0.39 | 5.60 | 6.67 | 0.22% |
| Both; playback overtakes only if due within 3 s of the wait's start | 0.32 | 2.83 | 4.58 | 0.19% |
| The same within 1.5 s | 0.28 | 1.95 | 4.17 | 0.25% |
| The same, but all waits are urgent | 0.29 | 2.08 | 4.59 | 0.22% |
| Both; playback never overtakes | 0.27 | 1.42 | 4.10 | 0.30% |

I expected the first change to be the cure. Alone it is worse, because sharing had let a wait progress beside the playback that overtook it. The horizon
is the gain, and 2 s was chosen. Real hosts on the same films (16 and 4), with both but without the horizon: p99 6.4 s and 0.09% stalls, against 8.2 and 10.3 s and
0.25% in two runs without. Review added that a wait of over 6 s no longer holds back the next, and that the horizon counts from the wait that is being fetched.

## Prefetch

The other half were skips and chapters that needed two pieces of 4 MiB, up to 170 s after the film was opened. Speculation used 40% of the swarm to save CPU, and came after
80 s of run-ahead, which each seek discards. The 100 or so films of three seeds with the slowest pieces, about 335 cold waits a row:

| Version | Mean | Over 2.5 s | Over 3 s | Floor p99 | Share of the swarm used |
|---|---|---|---|---|---|
| Before | 1.45 | 46 | 19 | 3.40 | 0.49 |
| Speculation fetches a piece in 0.7 s, with up to 90% of the swarm | 1.24 | 30 | 14 | 3.35 | 0.73 |
| And the last pieces of slow exact targets precede run-ahead beyond 20 s | 1.22 | 25 | 8 | 2.72 | 0.74 |

The slowest tenth of the rate would have cost 2.4 times the requests for 0.04 s. Swarms with small pieces are as before, and so is their CPU time. What remains is
the floor: a piece of 4 MiB at 6x takes 2.1 s from the peers that hold it.

`plan_prefetch()` was a tenth of a scaled host's CPU time. It now runs every 2 s instead of after each piece; I did not measure the saving.

## Limiters

A trace of the limiters showed that a second of credit stays in libtorrent's bucket through a whole wait, and that the last 2% of a piece take 0.5 s. Changes of the
mean wait, for 50 real-like peers and for `seek-release-bursty`, about 240 waits a cell; the noise is about 0.02 s:

| Idea | Real-like | Bursty | Outcome |
|---|---|---|---|
| Polling delay is the least of five samples, not the median | 0.00 | -0.02 | kept |
| Pauses of up to 8 s count on slow peers, whose rates were 3 times too high | 0.00 | -0.02 | kept |
| No background requests in a wait's last 0.7 s | -0.02 | -0.03 | more stalls |
| Pace the wait, and spend the credit at its end | +0.16 | +0.19 | |
| One request of 1.8 s at a wait's start, to empty the bucket | -0.05 | 0.00 | |
| Requests of up to 2 s early in a wait | -0.01 | +0.13 | |
| Paced requests of 0.4 s | +0.18 | +0.02 | |
| Forecasts include a share of the jitter | 0.00 | 0.00 | |
| 34 constants from an evolution strategy, two independent runs of over 20 generations | -0.07 | -0.07 | most of it kept |

The two searches agreed on a shorter jitter margin, a later overdue time, earlier duplicates and longer measurements. Their shorter requests gave 0.03 s for 45% more of them, and
were not kept. Nor was keeping credit at 75% of the rate, which slows prefetch.

## What did not move

- **Joining.** Seventeen settings of the first window, its growth and the probes. None gained 0.05 s, and the bolder ones lost up to 0.8 s through duplicates. Indexing 1.75
  pieces of 2 MiB at 2x takes 4.4 s at the limits. Real clients send nothing for 1.3 s, keep a second of credit, and Transmission unchokes after 5 s.
- **The p99 of `seek-release`.** Nine settings of the seek point's cost gave 3.82 to 3.99 s, in exchange for 0.78 to 1.15% stalls. The floor's p99 is 3.5 s. I took the
  fewer stalls. Fetching slow stretches before run-ahead beyond 7 s gained 0.04 s.
- **Removing the prebuffer** lowers the excess p99 of `seek-release` from 0.79 to 0.47 s, and raises the stalls on real-like peers from 0.9 to 2.1%.

## On new seeds

Real clients gained most: stalls fell from 1.3 to 1.5% to 0.2 to 0.3%, though on another film. `seek-release-bursty` went from 4.68 to 4.49 s and `seek-release` from 3.98 to
4.20 s, each on other seeds than before; the harness had predicted 4.2 and 3.9. `seek-2x` has a p99 of 2.90 s against 2.71 s for release 0.1.0 on the same seeds. I did not isolate
why. The suspects are the prebuffer, which now applies to small pieces too, and the shorter first segments.

Two runs of `seek-typical` at a time on a disk with 24 GB free each downloaded 5.5 GB, and from 230 s on their hosts evicted thousands of segments, which the checker reports as lost.
Two of those seeds had no violation with ample space. [The cause](bugs/k3-full-disk-in-benchmark.md) was the disk.

## Refusals in a saturated swarm

The unsaved films of `evening-release` for 40 hosts, seed 62003, with divisors 16 and 4, had a cold p99 of 24 s in 137 waits. Two films had all the long ones.

- Six viewers shared a swarm of six times the bit rate. The host downloaded 5.1 to 6.1 times it throughout, and estimated 5.4 to 6.8, so the refusals were right.
- Three viewers had a swarm of 16 peers and nominally seven times the bit rate, which delivered 3.2. I suspected the estimate, and then the window for delayed peers.
  Without churn, or with a tracker that answers every 5 s, it delivered seven; without delayed or bursty peers, no more than before. A peer with a large share had been replaced
  between indexing and the open, while `bench` keeps the host out of the swarm. Simulated peers have no PEX, so the tracker's 300 s hid its successor. Among
  the 63 peers of the unscaled film, one matters less.

Admitting an established viewer's seek until the others take all of the swarm, instead of 80%, did not help. On three copies of the first film, one run each, the
cold p95 was 93 s against 29 s, with six unserved waits against four, and stalls of 0.4% against 1.6%. Each seek discards up to 40 s of run-ahead, so six viewers need more than six times
the bit rate. It was not kept.
