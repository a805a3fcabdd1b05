# Requests that fail

## Problem

The scheduler took each peer for a first-in, first-out queue that answers every request of any size. Real clients differ:

| Client | Behaviour | Effect on 0.2.0 |
|---|---|---|
| BitComet | Skips requests; rejects with an empty `piece` | A seek of up to 23 s: each later packet made the skipped request look punctual |
| rqbit | Closes on anything but an aligned whole block (`chunk_info_from_received_data`) | No byte |
| rTorrent 0.9.8 | Drops a metadata request that arrives while it sends a block, and may stop reading (`read_done`, `down_extension`) | A magnet link with over 16 KiB of metadata hung |
| libtorrent as a super-seeder | Offers two pieces, and the next only after our `have` | No byte, because we announced nothing to holders and wanted neither piece |

## Skipped requests

A later answer marks the earlier requests as overtaken, as RACK does in TCP. They expire after a reordering window that is
learned per peer, since libtorrent answers in the order of its disk reads. A late answer still counts. With five seeders at
2x and one skipped request per seek, seeks take 1.5, 1.5 and 1.9 s, the same as with none.

A skipped last request has no later answer, so a silent peer needs a probe.

- **Expiring all of its requests** was rejected on paper. A limiter that only pauses would still hold them, and a dead peer
  would get new urgent bytes at every timeout.
- **Repeating the newest request** passed every test with mocks and failed on real clients. A libtorrent peer at 2 kB/s
  that had been given 16 KiB was overdue, got the request again up to five times, and stayed busy with copies for a minute.
  The timeouts then counted as refused partial blocks, so it got whole blocks. After the reconnect one block arrived in a
  burst 6 s late. The wait was taken for latency and the burst for the rate: 1 MB/s. The swarm was rated at up to 4.6x
  instead of 2x (64 seeks, 2 MiB pieces), and 2% of the bytes were copies.
- **A probe of 16 bytes** (chosen). Timeouts count against partial blocks only for a peer that has never served one, and
  latency is capped at 1 s above the handshake's. A whole-block peer still needs a copy, so each copy that turns out to be
  needless triples its first timeout.

## Whole blocks

The client's name is not used. Closes, rejects and skips of partial requests are weighed against answers, because every peer
does each at times, and the fallback expires after 15 s, 2 min, 16 min. A wrong guess thus costs seconds, and rqbit
is disconnected four times in an hour. The planner extends such requests itself, so that its forecasts are true; the
connection's own extension and trimming for Transmission went away.

Learning a peer's queue limit from lost requests was designed and dropped. Bursts of random skips would have cut the
queue of a good peer to one, and skip detection already recovers what a short queue drops.

Seeders that fail in other ways, at 2x over 50 ms, 7 seeks a row:

| Seeders | Seeks |
|---|---|
| 1, which answers everything | 1.1 to 1.8 s |
| 1, which skips 20% | 1.2 to 1.8 s |
| 1, which skips 10 in a row of every 100 | 1.3 to 2.5 s |
| 1, which rejects 30% | 1.6 to 3.0 s |
| 1, which closes at every 100th request | 1.1 to 3.2 s |
| 10, which answer everything | 1.3 to 2.0 s |
| 10, which skip 20% | 1.8 to 2.9 s |
| 10, which ignore unaligned requests, close on them, or reject sizes other than powers of two | 1.7 to 2.9 s |
| 10, which close on requests under 4 KiB | Up to 10.4 s while a close counted as one failure; 1.8 to 3.3 s now that it counts as 25 |

## Metadata

I first kept two outstanding requests and fell back to one after a skip or a timeout. That failed once in two runs against
rTorrent, which sent one block and then nothing on ten connections. With one request at a time it succeeded six times of six, in 2.2 s.
The price is a round trip per 16 KiB from a lone peer.

## Super-seeders

Announcing a piece without fetching it would make a super-seeder reveal every piece within seconds. That is a lie to the peer,
so the host fetches what is offered, and only while a demanded piece has no other holder.

## Slow start

The copies above exposed an older fault: a limiter answers the first requests from credit, so a slow peer was given 10 s of
work. Unanswered bytes are now bounded by 0.4 s of the assumed rate plus what has arrived. Model, mean of the first wait
and its stalls, 30 seeds:

| | 2x | 150 peers | 2 MiB pieces | 8x | Even peers |
|---|---|---|---|---|---|
| Before | 3.52 s | 4.11 s | 6.73 s | 2.12 s | 1.57 s |
| Slow start | 3.35 s | 3.61 s | 6.10 s | 2.16 s | 1.58 s |
| And two first requests of 0.1 s, not 128 bytes | 3.19 s | 3.51 s | 6.09 s | 2.10 s | 1.59 s |
| And one of 128 bytes and one of 0.2 s (chosen) | 3.44 s | 3.55 s | 6.12 s | | |

The third row cut the bytes in order after 0.8 s of a later wait from 339 to 249 kB (16 seeds, a third of the peers delayed),
probably because only a tiny first request measures the latency. The last row keeps 330 kB. Growth factors of 1.5 to 4 per
round trip and first windows of 0.05 to 0.6 s were within 0.15 s of each other.

A faster ramp for a fast swarm of limiters (250 peers, 10x, 4 MiB pieces; 3.57 s against a floor near 1.6 s) was not found. Larger first
requests, a larger first window, deeper queues and a shorter rate memory gave 3.41 to 3.78 s, and cost up to 0.7 s at 2x.

## The whole system

Real clients at 2x, seeds 7401 to 7410, side by side on a busy machine, 320 seeks each: 0.2.0 took 1.55 s at p50 and 2.22 s at p99, and this
version 1.58 and 2.20 s. An open took 1.53 and 1.69 s, and one that must join the swarm 3.17 and 2.93 s (means of 10).

`seek-2x-variants` has a p99 of 3.00 s (366 waits) in the runs in which the simulator lagged by under 0.03 s. The same seeds on an
overloaded machine gave 3.3 and 3.7 s with a lag of 0.3 and 0.5 s, about 7 s with 3 s, and 25 s with 18 s.

## uTP under loss

At 2% loss seeks were seen to take twice as long over uTP as over TCP. The cause is the sender's congestion control: that
machine's TCP used BBR. One libtorrent seeder, 50 ms, 8 seeks or 40 s a cell:

| Sender | To Playhead | Seeks | To libtorrent |
|---|---|---|---|
| uTP | 402 kB/s | 2.2 to 3.9 s | 342 kB/s |
| TCP with Reno | 215 kB/s | 3.5 to 8.7 s | 218 kB/s |
| TCP with BBR | 3,880 kB/s | 0.9 to 1.3 s | |
