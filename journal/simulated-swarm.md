# The simulated swarm

## Problem

Every cold wait is measured against these peers, so a pacing error becomes an error in the headline figure. One process
has to carry 20 swarms of 300 peers, or thousands of small swarms in scaled mode, within 20,000 descriptors. Twenty 3 GB
films must take no disk.

## Pacing

Options, of which only the last was built:

- libtorrent sessions with rate limits: 6,000 sessions, and no control over latency, cancel handling or departures.
- A token bucket per peer: a bucket saves credit while idle, so after a seek every peer would answer its first request for
  free. With 300 peers, even one 1,460-byte packet each is 438 KB, half of a 2 s segment.
- A finish time per packet, `max(previous finish, request arrival) + size / rate`. The packet is written at that time,
  rounded up to 1 ms. A late timer delays one packet and does not lower the rate.

A stock libtorrent 2.0.8 client downloading a 3 GB film with 1 MiB pieces, churn off. One run per row, 30 s after an 8 s
warm-up. All four rows ran at once, with their clients, on two cores of a busy machine.

| Torrent | Peers | Configured ratio | Ratio at the client | Simulator cores | RSS, MiB |
|---|---|---|---|---|---|
| v1 | 50 | 2 | 2.03 | 0.03 | 33 |
| v2 | 300 | 2 | 1.99 | 0.03 | 51 |
| hybrid | 300 | 8 | 7.97 | 0.08 | 51 |
| v1 | 3,000 | 120 | 113.8 | 0.79 | 55 |

The last row is one thread's share of 20 saturated swarms of 300 peers at 12x. It was 5% short; whether the client or the
simulator lacked CPU was not determined. The cost is about 24 µs per packet, or one core per 60 MB/s, so a benchmark whose
swarms are all saturated needs threads and cores in that proportion. Writing whole messages instead of packets would be
cheaper, but the proxy detects silent peers from the gaps between packets, so it would change what is measured.

## Choices that the format leaves open

- The 13-byte header of a piece message, hash replies and metadata consume upload time, so tiny requests are not free.
  The counters report piece data only.
- The whole round trip is applied to incoming messages. A client cannot tell that from half in each direction, and it
  needs one queue. TCP's own handshake is not delayed, so a first connection is one round trip optimistic.
- The rate follows a sinusoid with a period of 10 to 30 s and a random phase. Unlike a random walk, its mean is exact.
- The floor uses mean rates, and the 0.5 s latency of delayed peers but not their 5 s unchoke time, which depends on when
  the proxy connected. It checks each missing piece against its holders and all of them against the holders of any, and
  solves no flow problem. The last two choices can only lower the floor. A wait can still beat the floor when the fast
  peers are above their mean.
- A byte counts as delivered once it was sent intact to any client. A proxy that discards and refetches it is charged both
  wasted bytes and excess time.

## Descriptors

libtorrent keeps one connection per address, so each peer needs its own address and therefore its own listener; a single
wildcard listener would be reachable from outside the machine. Listeners open at a swarm's first announce. Closing them
after a fixed idle time was rejected, because it would penalize a proxy that remembers peers. They close only above
`max_listener_count`, least recently announced first, and never in a swarm with a connection. A connected peer still
costs two descriptors, which limits one process to about 9,000 connected peers.

## Films

The payload is SplitMix64 indexed by file offset, with container and slice headers written over it: 3.0 GB/s on one core
(one run). The frames carry real slice headers so that libavformat's H.264 parser agrees with the container about
keyframes. Preparing a 3 GB torrent takes 2.9 core-seconds for v1, 3.4 for v2 and 5.2 for hybrid, and 0.04 for v1 from the
hash cache (one run each). The cache key covers the film's whole index instead of its parameters, so a change to the layout
code or to the standard library's distributions cannot return stale hashes.

## Wrong guess

Peers first rejected any request that extends past the end of the file. v1 and hybrid downloads completed, but v2-only
downloads stopped at 99.997%, one block short: libtorrent 2.0.8 pads a v2 file and requests its last block at the full
16 KiB. Peers now serve zeros there, and the system tests download all three versions.

## Bursts

The peers above pace smoothly and never choke. The first scheduler waited 1.6 s on them and 3.7 s on real clients.

- *A bucket that empties once a second* was the obvious model, and our first test expected its pauses. A trace of a real
  libtorrent 2.0.8 seeder with one saturating client showed otherwise. At 100 kB/s it sends about 50 kB every 0.5 s. At
  25 kB/s it alternates 16 and 8 kB, and at 8 kB/s it pauses up to 2.5 s. The second of credit is quota that a
  connection *holds*, and it shows as a burst only after idle time.
- Chosen: follow libtorrent's limiter step by step, with its default constants and none fitted. A connection asks to raise
  its quota to the larger of its send buffer and its 5 s mean rate. Credit arrives every 0.5 s, only while a request waits,
  up to 3 s. A request is granted when complete, or at once if 1 s of credit remains.
- TCP/IP headers count against the limit. Without them the new scheduler's p50 was 15% below the real one (1.60 against
  1.88 s); with them it was 3% below (1.67 against 1.72 s, on a later build of the proxy).

## Leechers and slots

Leechers have no sockets: 7 of them on 300 peers would cost 4,200 descriptors and most of the simulator's CPU. How they
share a bursty peer took three attempts, judged by the share of a saturating client beside three of them:

| Model of a leecher | The client's share; 25% is fair |
|---|---|
| Always takes its part of each tick's credit | 17%, because only the client left credit unused |
| Asks for fixed amounts | 18 to 19% |
| Runs a connection's state machine, starting idle | 25 to 42%, rising with the rate: the limiter favours whoever is already fast |
| The same, starting at its steady rate (chosen) | 25 to 30% |

The first model alone raised the choked p50 from 3.6 to 6.3 s.

The choker follows libtorrent's round robin for seeders. Whether a client keeps a slot depends on whether it downloaded
more in the last round than the slowest leecher, so the leechers' spread matters. We guessed a standard deviation of 6%.
A trace of 38 real seeders showed 6 to 32% depending on the rate, 20% overall, and payload at 94% of the limit.

The same trace explained the real opens of 30 s. Optimistic slots go to whoever had one least recently, and in a swarm
that is 20 s old the leechers have had none either, so the host queued behind them for 110 s. Simulated leechers start in
their steady state, where a new connection is first. Opens are therefore not comparable unless the real leechers have a
lead of 150 s.

Delayed peers keep their simple model. A real Transmission unchokes nobody new while its limit is reached, and aria2 gave
the host no slot at all; here both choke as libtorrent does.

## The model against the clients

The real swarm benchmark with and without `--simulated`: the same kinds and numbers of peers, seek targets and host. The
rates and round trips are drawn separately. A cell is p50 / p90 in seconds, and the stalled share. "Choked" is 16x with 7
leechers and 4 slots. The machine had a load average of 40 to 70.

| Scheduler | Swarm | Seeks each | Real | Simulated | p50 differs by |
|---|---|---|---|---|---|
| 47ef766 | 2x | 96 | 3.73 / 4.50, 35% | 3.74 / 4.43, 31% | 0% |
| 47ef766 | 2x, 150 peers, churn (before headers were charged) | 64 | 4.97 / 6.06, 43% | 4.59 / 5.62, 38% | -8% |
| 47ef766 | Choked | 96 | 3.99 / 8.43, 23% | 3.58 / 5.79, 15% | -10% |
| For bursts | 2x | 96 | 1.72 / 2.03, 0.09% | 1.67 / 2.04, 0.09% | -3% |
| For bursts | Choked, with the guessed spread of leechers | 128 | 2.04 / 5.28, 5.4% | 2.50 / 7.48, 7.9% | +23% |
| For bursts | Choked | 128 | 2.04 / 5.28, 5.4% | 2.15 / 5.17, 6.3% | +5% |
| For bursts | Choked, churn | 64 | 2.28 / 5.07, 6.1% | 2.17 / 4.24, 4.2% | -5% |

The tail of a choked swarm does not agree. With the new scheduler the simulated p99 is 17 to 25 s, and the real one 8 s.
We did not trace why; real Transmission seeders, which keep a client once they have unchoked it, are the first suspect.

The workloads themselves differ from the benchmark's swarm: they have 50 to 300 peers, churn, other renditions and, in
`seek-bursty`, partial peers. Seed 1, with sleeping encoders, 125 cold waits each, before the leechers' spread was measured:

| Scheduler | `seek-bursty` | `seek-choked` |
|---|---|---|
| 47ef766 | p50 4.47 s (3.3 and 3.6 s on its two swarms of 50 peers), stalls 33% | 3.88 s, 23% |
| For bursts | 1.94 s, 0.5% | 2.93 s, 20%, 3 unserved |

## One limiter

The scheduler's model in virtual time had a second implementation of libtorrent's limiter. It now uses the simulator's, unchanged.
