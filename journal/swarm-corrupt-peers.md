# Finding corrupt peers in a v1 piece

## Problem

With short requests, nearly every peer contributes to every piece. With 2% corrupt peers every piece fails, so no peer
ever earns trust, and the usual method (fetch the piece again, compare after it passes) never gets a piece that passes.

## Options

Only the last was built; the figures for the others are arithmetic.

- Fetch it again from one peer: 2 MiB from the fastest of 300 peers at 8x takes about 15 s.
- Fetch it again from the fastest peers with half of the rate: about 35 peers, so it fails again half of the time, and
  each attempt takes twice the floor.
- Sample: fetch one contribution of each peer again from whoever is free, about 0.1 s of the swarm's time. Two copies
  that agree vouch for both senders. Peers that disagree and are vouched for by nobody are excluded, and only their bytes
  are fetched again. A peer that corrupts only some requests escapes sampling, so after four rounds the contributors are
  halved until the piece passes or has one sender.

A peer is banned only when its bytes differ from verified ones, or it alone sent a unit that failed. A ban discards its
bytes in all other partial pieces, so they need no search of their own. The same code handles a failed v2 block.

## Result

`swarm-benchmark`, three `evening-peak` films (192 to 295 peers, 1 and 2 MiB pieces) with 2% corrupt peers, 50 s: the three
opens, which meet all corrupt peers at once, were verified 1.0 s above the floor. The 49 later seeks were 0.14 s above it
at p50 and 0.31 s at most. 0.6% of 661 MB was wasted.
