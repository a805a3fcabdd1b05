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
