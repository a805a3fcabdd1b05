# Dead addresses, NAT and VPNs

## Problem

One bad address could hold up all others. Twelve tracker names that timed out delayed a live tracker by 21 s, 1,200 dead peers
delayed a seeder by 47 s, and one DHT address with eight ids beside the info hash hid every peer.

## DNS

| | Many dead names | Bound to an interface | NSS |
|---|---|---|---|
| `getaddrinfo` on more threads | A thread each | No | Yes |
| c-ares (chosen) | A socket each | Yes | `/etc/hosts` and DNS only |

Debian's libcurl uses `getaddrinfo`, so it gets the resolved addresses under an alias, and its own resolver is made to fail.
That also selects the IP version of an announce, and moves the address filter before the connection. Each lookup has its own channel,
which reads `/etc/resolv.conf` again, as VPNs rewrite it. With the twelve names, adding takes 0.9 s.

## The interface

`SO_BINDTODEVICE` holds whatever the routes say; binding a source address does not. A recreated interface has a new index, so the
listening sockets are opened again and every connection is closed. libnatpmp connects its socket before it can be bound, so it is given
ours. miniupnpc's HTTP connections cannot be bound, so UPnP is off with an interface.

## Dialling

Peers were dialled in the order of their addresses, so low ones were retried before high ones were tried. A fair order alone would need
12 s for 1,200 dead peers. With a timeout of 1.3 s beyond the first 100 pending dials, adding takes 3.7 s, and 16.7 s
behind 6,000. A peer that loses two SYNs is retried with the full timeout.

## The DHT

libtorrent admits one node per subnet to a lookup, which would hide honest nodes behind one NAT. Here they are all asked, up to 24, but
count as one of the eight closest. Nodes that have only been named count for at most four per referrer, so a node that names dead ones cannot
fill the eight either. BEP 42 was not used, because honest nodes that ignore it exist.

## The gateway's port

The first announce races with the first mapping, and a tracker may forbid another for 15 minutes. Waiting for the gateway would
delay the first film on every host without one. So a changed port causes `stopped` and `started`, which trackers accept at any time.
