# Choosing the requests to the swarm

## Problem

At twice the bitrate, a swarm of 300 peers has a median peer of 1.4 kB/s, which needs 12 s for one 16 KiB block. A seek
needs about 1 MB within 1.3 s, so it needs nearly every peer, each for a few hundred bytes.

## Instruments

- `swarm-benchmark WORKLOAD.json`: the real client against the simulated peers over sockets, a seek 2 s after each wait,
  no encoder. "Excess" is the time until the range is verified, minus the simulator's floor. All runs here are seed 1, 50 s,
  on four shared cores.
- The pure scheduler against the link model of the unit tests, in virtual time, with rates that wander by 30%. "Encoded"
  adds an encoder that needs 0.83 s and consumes bytes in order.

## libtorrent's deadlines against our own scheduler

| Workload | Scheduler | Seeks | Verified p50 / max | Excess p50 / p95 | Wasted |
|---|---|---|---|---|---|
| `seek-2x` | piece-deadlines | 44 | 4.88 / 15.9 s | 3.51 / 12.9 s | 58% |
| `seek-2x` | earliest-finish, first version | 102 | 1.66 / 2.64 s | 0.29 / 0.53 s | 0.2% |
| `seek-2x` | earliest-finish, tuned | 103 | 1.59 / 2.71 s | 0.24 / 0.35 s | 0.2% |
| `seek-2x-1mib` | earliest-finish, tuned | 76 | 2.99 / 4.76 s | 0.24 / 0.58 s | 0.1% |
| `seek-typical` | piece-deadlines | 51 | 4.30 / 14.0 s | 2.20 / 4.47 s | 50% |
| `seek-typical` | earliest-finish, first version | 79 | 1.93 / 11.8 s | 0.27 / 0.86 s | 0.6% |
| `seek-typical` | earliest-finish, tuned | 79 | 1.88 / 11.4 s | 0.20 / 0.73 s | 0.7% |

The tail of piece-deadlines is the v2 and hybrid films, where libtorrent completes whole pieces of 2 and 4 MiB. Giving its
read-ahead no deadlines changed nothing (mean 6.31 against 6.27 s, 27 seeks each). It stays as a switch, since it alone
fetches from web seeds.

## Each rule by itself

Virtual time; mean excess in ms, verified / encoded. A: 50 peers at 2x, 1 MiB, 120 seeks. B: 300 peers, otherwise as A.
C: 250 peers at 2x, 30% delayed, 4 MiB, 48 seeks. D: as C with 200 peers at 8x. Waste was at most 1.1% in every cell.

| Change | A | B | C | D | Outcome |
|---|---|---|---|---|---|
| First reference: 0.15 s requests of at least 256 bytes | 165 / 169 | 303 / 357 | 487 / 553 | 186 / 299 | |
| Urgent bytes to any peer, however late it finishes | 396 / 397 | 2883 / 2883 | 2854 / 2857 | 854 / 866 | the main rule |
| Slow peers do not skip ahead | 166 / 225 | 302 / 838 | 487 / 698 | 185 / 609 | skipping kept |
| No longer requests early in a long wait | 166 / 169 | 307 / 338 | 776 / 840 | 185 / 277 | longer ones kept |
| 0.08 s requests | 131 / 135 | 281 / 321 | 482 / 547 | 152 / 258 | 0.1 s chosen; 19 to 48% more requests |
| 0.3 s requests | 231 / 238 | 373 / 442 | 635 / 713 | 246 / 395 | |
| At least 128 bytes | 161 / 162 | 254 / 287 | 394 / 447 | 178 / 287 | chosen |
| At least 1,024 bytes | 198 / 213 | 548 / 595 | 1155 / 1272 | 233 / 362 | |
| Queue depth ignores jitter | 159 / 162 | 308 / 379 | 570 / 641 | 181 / 289 | jitter kept |
| Background planning every 15 ms, not 30 | 165 / 169 | 305 / 356 | 508 / 576 | 183 / 291 | 30 ms is free |
| Second reference: 0.1 s, 192 bytes, 48 at the end of a wait | 139 / 141 | 245 / 290 | 493 / 556 | 160 / 261 | |
| No smaller minimum at the end | 140 / 141 | 261 / 296 | 411 / 486 | 158 / 261 | smaller minimum removed |
| Duplicates only for overdue peers | 177 / 177 | 723 / 726 | 1326 / 1352 | 280 / 305 | forecast duplicates kept |
| Duplicate for a gain of 10 ms, not 50 | 117 / 120 | 231 / 281 | 500 / 587 | 133 / 255 | 20 ms chosen |
| Rate memory 0.4 s, not 1 s | 120 / 121 | 230 / 266 | 390 / 454 | 137 / 198 | 0.5 s chosen |
| Overdue after 25% of a packet's time, not 50% | 141 / 144 | 247 / 290 | 421 / 469 | 162 / 262 | chosen |
| Queues 20 ms deeper | 158 / 160 | 268 / 315 | 446 / 514 | 178 / 286 | |

I expected the 13-byte header to make 128-byte requests a loss. It does not: what counts is how long a slow peer is still
busy with old bytes when the seek comes.

A queue of latency plus a margin collapses on a peer that sends in bursts, as Transmission does every 0.5 s: each burst
empties the queue, the measured rate falls, and the next queue is shorter. Adding 1.5 times the peer's recent worst
lateness makes the queue grow instead. A unit test holds this.

Cancels were not built at first: an even peer has on average less than one request beyond the one that it is sending.
Real clients later changed both conclusions; see [bursty-peers.md](bursty-peers.md).

## Large pieces that only some peers hold

Virtual time, 80 peers, half of them with 60% of the 2 MiB pieces; mean verified excess in ms, 48 seeks a cell.

| Order of the bytes that are needed only for verification | 3 MiB at 2x | 1.5 MiB at 2x | 2.5 MiB at 8x |
|---|---|---|---|
| Last, in file order | 776 | 757 | 292 |
| Last, the piece that would finish latest first (chosen) | 606 | 633 | 256 |
| First, but for 0.8 s worth | 583 | 750 | 253 |

Wrong guess: fetching them first should have shortened the final phase, in which peers without the last pieces idle. It
took away the freedom to balance the two end pieces, and was removed.

## Order faults that only the whole system showed

- In `seek-typical`, reads stopped just before a piece boundary until the wait was nearly over. A delayed peer that skipped
  into a piece which it lacked fell back to the last bytes before it, instead of going on to later ones. Fixing that took
  the encoded excess from 421 to 262 ms (virtual time, 200 peers at 16x, 2 MiB pieces, 48 seeks). Removing a tolerance of
  50 ms of disorder, which I had thought necessary against fragmentation, took it to 240 ms at the same request rate.
- With x264, the demuxer starts about 14 KB before the range that the index predicts. As the younger wait, that read came
  last, so encoding did not overlap the download. Reads that lead into a wait now precede it: p50 2.22 s (2 seeks) before
  and 1.89 s (5 seeks) after.

## CPU

Two swarms at 10x (`busy-host`, 8.3 MB/s together) cost the swarm thread 0.21 core. The profile is flat: half is the
kernel, and all of it is per packet.

- Sleeping 2 or 5 ms between wake-ups, to batch packets: 0.19 and 0.17 core (5 s each). Removed.
- Fetching speculation, and playback with over 20 s of slack, only from the fastest peers that make up 40% of the swarm's
  rate and at least 1.5 MB/s: 0.105 against 0.177 core over 25 s with a seek every 10 s, and 129 against 207 MB
  fetched. Kept. It does not touch swarms below 1.5 MB/s.

The whole proxy on `busy-host` then took 0.18 core, and 163 and 142 MB (seeds 1 and 2). A fixed malloc mmap threshold of
200 kB gave 122 MB instead of 163 for 0.02 core more, and was not adopted. Short requests have a price: one swarm of 300
peers at 2x costs about 0.16 core, and the busiest hosts of `seek-2x` reach 0.38 core and 230 MB.

## The whole system

`playhead-sim bench` on tuning seeds, on quiet 8-core machines, with encoders that sleep for their modelled time.

| Workload | Seeds | Cold waits | Result |
|---|---|---|---|
| `seek-2x` | 2, 3 | 121 each | p99 2.41 and 2.37 s; excess p50 0.27 s; slowest of 16 opens 2.48 s; indexing 2.03 s |
| `seek-2x-1mib` | 2 | 120 | p95 3.46 s, p99 4.08 s |
| `seek-typical` | 1 to 3 | 241 | excess p50 0.27 s, p99 1.04 s; four waits above 1.0 s, the worst 1.24 s |

`seek-typical` misses its 1.0 s narrowly. Three of those four waits had floors of 4 to 9 s, where a loss of 12 to 25% of
the swarm's rate is a second. The floor assumes that every holder of any piece sends at its mean rate throughout. The
likely losses, not measured apart, are peers that hold neither of the last two pieces, and replacements that are found
late and unchoke after 5 s.

## What the excess consists of

A model of the simulated swarm without churn (half of the peers with 60% of the pieces, rates that wander), 65 to 156 waits
a row. "Wander" is the floor for the true rates minus the floor for the mean rates; "own" is the rest. Mean / maximum.

| Swarm at 2x | Wander | Own |
|---|---|---|
| 50 peers, 256 KiB | 0.00 / 0.26 s | 0.16 / 0.42 s |
| 300 peers, 256 KiB | 0.00 / 0.08 s | 0.30 / 0.63 s |
| 50 peers, 2 MiB | 0.01 / 0.66 s | 0.17 / 0.97 s |
| 200 peers, 1 MiB | 0.00 / 0.20 s | 0.32 / 0.72 s |
| 150 peers, 30% delayed, 2 MiB | 0.00 / 0.36 s | 0.30 / 1.09 s |

Thirteen changes of one constant each (request duration and size, tolerances, duplicate gain, rate memory, queue margins) moved no mean by more than 0.05 s.

One seek in about a hundred of `seek-release-exact` took 5 s more than its floor, with the swarm at full rate and no waste. I suspected a
request that was never repeated. A log of the demands showed that they leave out what the library holds: the viewer's own playback
no longer touched its wait, was taken for another viewer's, and went first. Playback within 8 s of the swarm's time after a wait now
counts as blocked by it.
