# Slow hosts

## The problem

The failure detector asks only whether a host answers, and the self-check only whether its disk and workers fail. A host with an fsync of 2 s gave a
wait of 22 s that was blamed on the encoder. One that ran 5% of the time caused 13 s of stalls and no report, and one that lost 20% of its packets 10 s.

## Who judges

| Option | Verdict |
|---|---|
| Each caller ejects the hosts that it finds slow | Callers disagree, so a film gets two owners. In a large fleet a caller has few samples of any host, and cannot tell the cause |
| Fixed thresholds | An overload, or a fleet of hard disks, ejects everyone |
| A judge collects all latencies | A new role, with its own failures and 3,000 reports a second |
| **A host compares itself with a few peers, and says so in its registration** | All hosts agree, the cause is known, and the cost is one call a second for each host |

Each comparison uses the peer's latencies of the same seconds. Medians over a window were the first design, but at the onset of a general
overload a host's own median rises before the reports of its peers do, and the first hosts would eject themselves.

## The measurements

- **CPU** is the lateness of a timer, less the thread's own CPU time. Without that subtraction the owner of a premiere would eject itself, and then its successor.
  The interval is random, because a fixed 100 ms falls into step with a CPU quota's period and is never late.
- **Network** is a call with a reply of twelve packets. At 20% loss, 64% of plain pings lose nothing, but only 5% of these. An unanswered call is no sample:
  otherwise a short partition would leave the host "slow" after its end.
- A host that lacks CPU time sees its disk and its peers as slow too, so twice its longest timer delay is subtracted from both.
- A peer's network latency leaves out its calls to the asking host. In a fleet of three, the slow host would otherwise find both peers as slow as itself.

A host that is slow only under load recovers as soon as its work has left. The hold-down time therefore doubles: in virtual time such a host changes its
state at most 12 times in 15 minutes.

### A host that cannot finish a comparison

Among 99 hosts, one with 5% of the CPU time has more work than time, and gets to a reply only after seconds. Its comparisons timed out after 3 s, so it reported itself after 117 s, or on
a busy machine never, while its peers changed their suspicion of it 3,000 times. Comparing with the peers' last known latencies would eject hosts in a general overload. In a trial that is not
merged yet, the calls overlap and have 30 s, and a late reply counts for the CPU and the disk. Among 24 hosts, those that ran for 5, 2 and 1% of the time reported after 8, 18 and 26 s (one run). The last two left
changes of placement that came over 30 s after the fault, which the checker counts as violations. The one run of 99 hosts with this change overloaded its machine, and neither slow CPU was reported.

Commit 048171fb lets a comparison take 30 s, so that a host with 5% of its CPU time still gets samples. It worked on 24 hosts, and is reverted
until it has run on 99: with it, one of 30 runs of the site tests had a starved viewer at a load average of 190, and without it none of 30 at 120 to 140.

## Hedging

Detection takes six comparisons. Until then a slow disk would delay every new segment, since none is served before it is durable. Serving it earlier would break P2, so after
250 ms a replica host is asked to save it from memory, and the first durable copy counts. The replica would have copied it anyway, so an overload
gets no extra traffic. Duplicating a late encoding job was not built: it costs a slot just when slots are short, and a slow host loses its runs within seconds.

## In the simulator

The kernel may have no netem, and the simulator has no privileges, so its relays delay and stall the connections. `strace` can delay fsync, but slows every other system
call too, which would make the host slow in two ways; a preloaded library does it instead.
