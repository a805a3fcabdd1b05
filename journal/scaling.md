# Growing the fleet

**Problem.** The wait should stay flat up to 3,000 hosts. We went up through 30, 100, 300 and 1,000 scaled hosts, one run
each, and looked for anything that grows with the fleet. The waits are in `docs/scaling.md`.

## What a scaled host costs

We expected over a hundred hosts per 8-core machine. A host with 15 viewers takes 0.08 core, about a third of it in the
swarm thread, and with the simulator and the machines' tunnels, 100 hosts kept about 17 cores busy. We suspected the
sleeping encoders' 10 ms steps; a profile put the workers at 1.3% of the machine, so they stayed. 3,000 hosts therefore need
about 950 cores.

On one saturated machine, 23% of the hosts' samples were in the kernel's search for a free port: libtorrent binds each
outgoing connection, and all hosts shared 127.0.0.1. Loopback sessions now have an address each.

## The owner of a premiere

In `evening-peak`, the mean message rate per host stayed at 114 to 121 a second from 30 to 300 hosts. In `premiere`, the
busiest host's did not:

| Hosts | Version | Its messages per second | Its cores | Statement stage p50 | Wait p99 |
|---|---|---|---|---|---|
| 30 | no fetch relays | 410 | 0.14 | 2 ms | 2.83 s |
| 300 | no fetch relays | 1,348 | 0.20 | 13 ms | 2.74 s |
| 1,000 | fetch relays | 5,529 | 0.56 | 311 ms | 3.32 s |

**Wrong guess.** The owner also encoded, and every edge asks the root of a segment's tree for a redirect, and both homes
on a miss. 300 edges times about four segments a second matched 1,348 well enough that we built the fix without counting:
a host that has been redirected fetches that track through the relay of its group of 32, which remembers a miss for 0.5 s.
In virtual time with 200 hosts, the root and each home now answer under 100 calls for a segment that every host misses
five times and then fetches. That removes a term that is linear in the fleet, but the owner's rate per host did not fall,
and the relays' gain on real machines was never measured by itself.

**Counting.** With each call logged, in another run on 1,000 hosts, the owner served:

| Method | Calls in 125 s |
|---|---|
| `edge.exchange_statement` | 581,043 |
| `owner.update_playheads` | 81,256 |
| `edge.probe_load` | 14,982 |
| `cluster.ping_host` | 9,918 |
| `owner.wait_for_segment` | 8,131 |

So most of its load came from holding generation registers, which are meant to be on random hosts. With 130 hosts on
loopback the effect was absent (2,262 such calls in 60 s). Our reading of the code: an open probes the film's first hosts
and two random ones, and waited 25 ms for the rest after three answers. Every edge is already connected to the first hosts,
while a random one needs a new connection, which took longer than that between machines. The replicas then went to whoever
had answered. The remedy is a `slow_candidate_timeout` that covers a new connection. **Its gain has not been measured.**
After it, the owner still gets one probe per open and every playhead batch.

## Still growing

- The warm wait: p50 5, 15, 18 and 47 ms. In a larger fleet, fewer calls find an open connection. That is a guess; the
  tunnels may matter as much.
- Indexing while all films are added at once: the slowest film took 5.6, 6.4, 10.9 and 19.9 s, with up to 32 additions in
  flight per client machine.
- In `evening-peak`, the most copies of one segment sent by a host over the whole run: 6, 12, 21 and 27. A sender forgets
  its recipients after 30 s, which probably lets a chapter start be sent anew several times.

## 3,000 hosts: no result

Both attempts, on 118 machines, failed in our launch procedure, and there was no machine time for a third. In the first,
each machine rounded its own clock to get the start time, and one rounded differently. The other 2,967 hosts started, and
the four that we looked at each knew all 2,967 within 90 s, but the run refuses to begin with hosts missing. The second was
launched while the first one's processes still held the ports, and was discarded. Compute `--start-time` once and pass the
same number to every machine.
