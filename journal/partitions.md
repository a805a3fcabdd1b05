# The slowest waits under faults

## Viewers on the small side of a partition

In `evening-faults` on 100 hosts, 16 hosts were cut off for 25 s. Of 5,838 waits, 17 took over 6 s, and 16 of those began
in the partition or within a second of its end. The longest took 29.1 s.

The first guess was that an edge on the small side walks down the film's rendezvous order and spends a second on each
unreachable host. The history refuted it: in the three longest waits an owner had the statement after 0.04, 2.6 and 0.04 s.
The time went into `over_capacity` refusals and jobs that did not finish. A viewing with two of its three hosts on the small
side keeps its quorum, so its player stays there. With 84% of the hosts out of reach, 70% of the saved spans have no
reachable home, so the small side had to encode nearly everything that its viewers watched.

| Option | Verdict |
|---|---|
| Probe the next owners in parallel | Not built, since finding the owner was not the cause. |
| The small side refuses only unsaved segments | Not built. Its statements still succeed, so a player moves between the two hosts there and never reopens. |
| The small side refuses everything, at least for some seconds | Not built. If the other hosts are really dead, most viewers must reopen at that very moment and would find no host. |
| **The small side refuses the viewings that it had before** | Chosen. Each player reopens once, usually while its buffer plays, and most land on the large side. If there is none, the cost is that one reopening. |

A host counts itself on the small side while it suspects at least 7 of 12 witnesses, the first hosts in the rendezvous order
of its own id. It pings them only when it comes to suspect a host and already suspects another, so a single failure costs
nothing. The threshold is absolute, so a fleet of under 8 hosts never applies the rule.
