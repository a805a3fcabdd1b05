# Who owns a peer connection

## Problem

The scheduler needs requests below 16 KiB and the progress inside a block. libtorrent 2.0 disconnects a peer that sends a
short block, cannot forget one evicted piece, and verifies v2 blocks only for its own picker.

## First design: a plugin that writes private members

libtorrent kept trackers, DHT, handshakes, encryption, uTP and the metadata exchange, and believed that it had no piece
and was always choked. A `crypto_plugin` renamed message ids to get short blocks past it. RC4 uses the same slot, so the
plugin wrapped the private cipher. Five more private members set `TCP_NODELAY`, bans, the transport and the connect boost.

- It corrupted the heap once: the size of a connection's handler storage depends on `__clang__`, and Debian builds with
  GCC, so our offsets were 176 bytes too high. The layout check ran only after the first writes.
- Since libtorrent saw no payload, every announce said `downloaded=0` and that all was left.
- A session holds a torrent once, so a second file needed a second session, whose connections real clients refuse.
- Its picker was the only way to web seeds.

## Options

| | Public plugin API only | Debian's source with patches | Own connection (chosen) |
|---|---|---|---|
| Short requests, progress | Not with RC4 | A hook | Yes |
| `TCP_NODELAY`, quick ACKs | No | A patch | Yes |
| True counters; BEP 27 per torrent | No: the tier settings are per session | Two patches | Yes |
| Address filter for the DHT | No | A patch | Yes |
| Web seeds under our scheduler | Own HTTP client | Own HTTP client | Own HTTP client |
| Build | As before | Source packages at build time, patches for 2.0.8 and 2.0.11, a static copy without Debian's security updates | Three more Debian libraries |
| Our code | | About seven patches | About 4,700 lines more |

The first two columns come from reading 2.0.8 and were not built. The price of the third is the code, and that trackers
no longer see a known client. Libraries do what they can:

| Part | By | Why |
|---|---|---|
| Torrents, magnet links, bencoding | libtorrent's public API | |
| HTTP trackers, web seeds | libcurl | Its socket callback sees every numeric address, after DNS. Redirects are followed by hand so that names are checked too. |
| RC4, Diffie-Hellman | OpenSSL | |
| Port mapping | miniupnpc, libnatpmp | A libtorrent session maps only beside listeners of its own, which it then forwards too. |
| uTP | Ours | Debian 12 has no libutp, and libtorrent does not export its own. Tested against libtorrent, and against Transmission's libutp with 2% loss. |
| DHT | Ours, read-only | libtorrent's DHT ignores `ip_filter`: with a blocked loopback address in a reply's `nodes`, it sent 13 datagrams there in 12 s. Nor can it share the UDP port with another uTP. |
| Local discovery | Ours | libtorrent's announces only its own torrents and port. |

The DHT client has met only libtorrent nodes on loopback, and uTorrent was not available.

## Result

50 real seeders (38 libtorrent, 9 Transmission, 3 aria2) at 2x, the same scheduler, no lingering, seeds 101 to 108, the two
builds side by side:

| | Plugin | Own connection |
|---|---|---|
| An open that must join the swarm, mean (range) | 3.03 s (2.73 to 3.44) | 2.84 s (2.31 to 3.20); sooner on 7 seeds of 8 |
| `add --wait`, which polled every 0.5 s, mean | 4.57 s | 4.47 s |
| Announces per run against `min interval` 900 | 3 | 1 |

The tests for a second episode, a downloading Transmission, a choking seeder, tracker counters, `min interval`, private
torrents, web seeds and the address filter all fail on the plugin.

## Interest together with the handshake: tried twice, removed

An empty bitfield and `interested` are valid whatever the peer answers, so they can go with our handshake and save a round
trip. aria2 1.36 answers such a handshake and then closes, because more than 68 bytes are buffered, so the first version
lost every aria2 peer. The second dialled such a peer again without them. I expected it to save a 0.5 s tick of
libtorrent's rate limiter. Over 9 seeds, indexing took 4.37 s against 4.43 s, and an open 2.32 s against 2.13 s.

## Closing a uTP connection

I first closed with a FIN. With uTP-only libtorrent seeders, an open after a restart then took 4.8 to 5.4 s (4 runs) against
2.7 to 3.2 s over TCP: the seeders closed the new connection during its handshake, probably as a duplicate, and accepted
one about 2 s later. With a reset it takes at most 3.3 s (6 runs).

## Where indexing spends its 4.2 s

One traced run of the same swarm: half of the peers have answered the handshake after 0.5 s and all after 1.0 s; 41 have
unchoked after 1.5 s, and Transmission after 4 s. The header is read after 2.0 s and the cues after 2.8 s. Probing the last
clusters takes until 3.5 s, and completing their two pieces for verification until 4.15 s. Rate-limited libtorrent seeders
seem to send even their handshake only on a tick. The five pieces alone are 1.4 s of the swarm's rate, so 3 s needs fewer
dependent reads, not a faster handshake.

## Transmission's write cache

`tr_cacheReadBlock` (3.00) and `Cache::read_block` (4.1.3) find the cached block that contains the requested offset, and
copy from its start. Any length is right if the request starts on a block boundary. The cache is flushed when a file
completes, so a peer that begins with `have all` is safe. For any other `-TR` peer the connection extends each request to
its block's start and strips the prefix, so correctness does not depend on the scheduler, which aligns its requests to
avoid the waste.

## The address filter and the documented loopback swarm

The documentation has a default host play from `playhead-sim swarm` on loopback, and loopback services must be out of
reach. Allowing only `/announce` paths on loopback, as libtorrent does, still lets a torrent reach any port. Requiring a
setting would break the documented steps. So the simulated swarm moved wholly into `127.1.0.0/16`, which the filter allows
unless a probe `bind` shows a wildcard listener on that port: only a program that chose such an address can be reached.

## Trackers across memberships

Indexing and the first viewer are two memberships a few seconds apart, which gave `started`, `stopped`, `started`. The
tracker state now outlives a membership by a minute. Holding `stopped` back for the whole `min interval` was rejected: a
viewer who came ten minutes later would have only stale peers and no right to announce.

## Web seeds

One server with an added delay and a shared rate, 10 exact seeks each, 720p, a sleeping encoder:

| Delay, rate | Seek, least to most | Mean request | Estimated capacity |
|---|---|---|---|
| 20 ms, 20 MB/s | 0.49 to 0.74 s | 603 kB | 18.7 MB/s |
| 100 ms, 4 MB/s | 0.61 to 0.88 s | 174 kB | 3.9 MB/s |
| 100 ms, 0.9 MB/s | 1.35 to 1.74 s | 53 kB | 0.91 MB/s |
| 300 ms, 4 MB/s | 1.08 to 1.48 s | 100 kB | 1.5 MB/s; limited by four requests at a time |

So nobody could want the `piece-deadlines` scheduler any more. It was last in commit 47ef766.

## Threads

The swarm has its own thread and loop, so that dialling hundreds of peers and hashing pieces delay no viewer's request.
Loopback hosts take a random source address each, because clients keep one connection per address.

## Storage

One checksummed file per piece makes eviction and damage local. Files are not synced, since a damaged piece is fetched
again. The first version spared only stated demands from eviction, so a read larger than the free quota evicted its own
pieces and never ended. Pending and recent reads are now spared too, and a test plays a film three times the quota.
