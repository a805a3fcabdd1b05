# What the host tells peers, and gives them

## Problem

The host announced no piece to a peer that had it, so that a seed would never drop it as another seed. A seed that had sent
70% of a film was told 0%, which PeerBanHelper takes for cheating. The host was also always interested, and a libtorrent
seed disconnects an interested peer after 60 s without a request.

## Decisions

- Every peer is told every piece that the host can read, first as a bitfield: 11,000 `have` messages to each of 300 peers would be 30 MB.
- Later `have` messages wait up to 2 s for a request to share a packet with. libtorrent charges 40 bytes of its upload limit for each
  packet that it receives, and two more a second would cost a peer at 1.4 kB/s 6%.
- Pieces of the library count as stored while one of their holders is reachable, so a host that has lost them no longer looks
  complete to seeds.
- Interest ends 45 s after the last demand, not at once, because Transmission unchokes only every 10 s.

## Does uploading shorten waits?

Real libtorrent clients with 4 slots each: 6 seeders with 4x in all, and 16 downloaders that begin with 60% of the pieces and
upload 32x in all, to each other and to the host (`--trader-count 16 --trader-throughput-ratio 32`). Seeds 7201 to 7203, 96 exact
seeks a row, side by side on a busy machine.

| `swarm.upload_limit_bytes_per_s` | p50 | p90 | Over 4 s | Unserved in 30 s | Stalls | Throughput, p50 |
|---|---|---|---|---|---|---|
| 0 | 11.8 s | 30 s | 85 | 28 | 27% | 0.34x |
| 1,000,000 (the default) | 1.7 s | 5.8 s | 15 | 0 | 2.1% | 2.6x |

The first open took 22 s even so: a newcomer has nothing to give, and waits for optimistic slots. Uploading cannot help where only
seeders supply, as in the busy swarm of [bursty-peers.md](bursty-peers.md), whose leechers upload nothing. More slots at
a lower rate were not tried: these downloaders give each other about 200 kB/s a slot, and the host's four have 250 kB/s.

## While nobody watches

Pacing and leaving out slow peers keep a swarm ready for a seek. Model, share of the summed limits over two minutes:

| | 2x | 2x, links | 8x | 150 peers | 10x, 3 leechers |
|---|---|---|---|---|---|
| As for a viewer | 0.80 | 0.94 | 0.41 | 0.81 | 0.27 |
| Every peer, unpaced | 0.94 | 0.94 | 0.96 | 0.91 | 0.27 |
| And requests of 0.25 s (chosen) | 0.95 | 0.98 | 0.96 | 0.93 | 0.40 |
| And requests of 0.5 s | 0.95 | 0.99 | 0.96 | 0.90 | 0.44 |

From real clients, the stored bytes grew at 0.93 of the limits over 150 s at 2x (one run), and at 0.88 at 8x with 2 MiB pieces (two runs).
Two runs at 2x on an overloaded machine gave 0.68. The first seek afterwards finds no saved credit, and takes about 0.5 s longer in the model. I first took "no demand but speculation" for
"nobody watches". That also matched a viewer who plays prefetched source, so the film's owner now says whether it has viewers.
