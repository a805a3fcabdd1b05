# How much of BitTorrent is left to libtorrent

## Problem

libtorrent 2.0.8 disconnects a peer that sends a block shorter than 16 KiB, cannot forget a single piece that was evicted
or damaged, verifies v2 blocks only for its own picker, and writes files under the names in the torrent.

## Decision

libtorrent keeps trackers, DHT, peer exchange, handshakes, encryption, uTP and the metadata exchange. Under the default
scheduler it believes that it has no piece and is always choked. Requests, verification, storage and uploading are ours.

Handing verified pieces back with `add_piece` would have kept its uploader. It would also hash each piece twice, its
choker would see no received bytes, and each lost piece would need `force_recheck`, which drops every connection.
The piece-deadlines scheduler pays that last price.

The session has its own thread. Running it on the host's loop would have saved the messages between the two, but a
session cannot be shut down cleanly on a foreign `io_context`, and connects would delay viewers' requests.

## Short blocks

A `crypto_plugin` that renames message ids gets short blocks and hashes past libtorrent. RC4 uses the same slot.

- Option: leave RC4 peers on 16 KiB blocks. That needs a second receive path, and gives no leaf hashes when encryption is required.
- Chosen: wrap the cipher, which is a private member. One path serves plain, RC4, uTP and incoming connections.

The first version corrupted the heap. The size of a connection's handler storage depends on `__clang__`, and Debian
builds with GCC, so our offsets were 176 bytes too high. The one file that uses internals now includes that header as GCC
sees it, compares one offset with the library's at each handshake, and the session refuses another library version.

## Connecting

- libtorrent tries uTP first and waits 3 s for a peer that has only TCP. New peers are now marked for TCP, and for uTP
  after that fails. Using its failure count for this did not work: a refused handshake does not raise it.
- Its connect boost applies only to the first tracker reply; it is now renewed for each new peer.
- The simulated tracker's interval is 30 minutes while sessions last 5, so the host announces again after a departure.
- The peers of a swarm that was left are remembered in memory. The gain was not measured by itself; it is at most the
  tracker's reply time.
- With several benchmarks on one machine, opens took 5 to 14 s. The likely cause: libtorrent binds each connection to a
  port of its own, and the machine had more such sockets than its 28,000 ports. Loopback sessions now take an address each.
  A direct comparison on a quieter machine showed no difference (8 opens each), so the cause is not proven.
- `swarm.require_encryption` is off by default: it excludes peers without encryption and adds two round trips.

## Storage

One checksummed file per piece makes eviction and damage local. Files are not synced, since a damaged piece is fetched
again. The first version spared only stated demands from eviction, so a read larger than the free quota evicted its own
pieces and never ended. Pending and recent reads are now spared too, and a test plays a film three times the quota.
