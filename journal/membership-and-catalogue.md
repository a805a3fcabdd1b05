# Membership and the catalogue through relays

## Problem

Through its JSON gateway, etcd delivers about 60,000 watch events a second (20 updates to 3,000 watchers). If every host
watches, a cold start of 3,000 hosts is 9 million events, or 150 s, and adding 10,000 films with two updates each is
60 million. Reading 10,000 records of about 1 kB into 3,000 new hosts is 30 GB. These are estimates from that one rate.

## Options

1. **Every host watches.** Rejected on the arithmetic above.
2. **An elected host publishes a compressed list of hosts under one key.** Not built. It needs an election, stalls while
   the elected host is dead, and does nothing for the catalogue.
3. **Relays (chosen).** The 16 hosts with the lowest keys watch etcd. Every other host long-polls one of them with a
   cursor, and waits 0.2 ms per host of the fleet between polls, which batches the changes. The same code carries hosts and
   films. A host that is asked becomes a relay, and stops 30 s after the last poll, so there is no election.

## Cold start of 3,000 processes

Each process ran only the store, the cluster code and RPC, on real sockets, with etcd 3.4.23 and all data in memory. All
were released within about a second. From the second row on, etcd had 3 cores and the 3,000 hosts shared 5, of a busy
32-core AMD EPYC virtual machine. One run per row unless stated.

| Version | Result |
|---|---|
| Relays by rendezvous rank; a host whose first read of etcd failed was its own relay | No convergence in 90 s. 2,262 hosts logged etcd timeouts. |
| The same with separate cores for etcd | All registered, then ever more hosts read the full list: 19,582 range requests and rising, with etcd at 3 cores. |
| Relays are the lowest keys, so one read of 16 keys finds them, and that read is retried | No convergence in 60 s. Starting hosts pinged their relay, and a host that suspected all 16 went to etcd itself. |
| No pings at the start; a suspected group is followed by the next 16 | etcd stayed healthy, but relays timed out: they built a JSON tree of 3,000 entries for each of 188 followers. |
| Relays encode each entry once and concatenate | **Converged in 33.8, 33.0, 25.9, 51.0 and 27.4 s**, with 30 to 39 CPU-seconds and 170 MB in etcd, and 6 MB of heap per host. |

The wrong guess, made twice, was that "ask etcd yourself" is a harmless fallback. Under overload it is positive feedback.

The hosts' 5 cores were the limit in these five runs. In the slowest, etcd timed out and expired leases on the way. After
a tenth of the 3,000 was killed, the last view had dropped them after 26.3 and 24.9 s, including about 3 s to query all hosts.

With 1,000 hosts: convergence in 3.5 and 2.9 s; 0.16 ms of CPU per host and second when idle; a tenth killed at once was
gone from every view after 9.5 s, of which 9 s is the lease (14.2 s right after the films below were added). Adding 3,333
films took 80 s, limited by the hosts' 5 cores, and 1.5 kB of heap per film and host.

Adding 1,000 films to 3,000 hosts on 5 cores did not complete in three attempts. The cores were saturated, a relay got no
more CPU than any other of the 600 processes on its core, and in one run etcd stalled for 7 s and all leases expired. This
needs a repeat with realistic CPU.

## When etcd returns

After an outage, leases may all have expired, or the data may be gone. A host therefore drops another only after its own
lease has been renewed without a gap for a whole lease period, by when every live host has registered again. This is decided
at each host and not at the relay, because a new relay cannot know who was there before.

For films the rule is stronger: only a recorded removal removes a film. An empty etcd then deletes nothing, and a host with
an old disk finds the removal. Hosts do not refill an empty etcd by themselves, since the first to do so might have an old
disk; the operator restores from a current host.

## Torrents

Storing torrents only on three hosts would spare etcd gigabytes, but losing a tenth of the disks would lose one confirmed
film in a thousand. So they are in etcd, in unwatched chunks, and each film's first three owners keep a copy on disk.

## A trap in etcd's watch

In 3.4.23, a watch that starts exactly at the compaction revision is accepted and omits a deletion at that revision. We
saw this with a put, a delete at revision 4, a compaction at 4 and a watch from 4. The client starts one revision early and
discards the repeated events, so that etcd reports the compaction instead.
