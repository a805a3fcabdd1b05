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

Among 99 hosts, one with 5% of the CPU time had more work than time, and got to a reply only after seconds. Its comparisons timed out after 3 s, so it reported itself after 117 s, or on
a busy machine never, while its peers changed their suspicion of it 3,000 times. Comparing with the peers' last known latencies would eject hosts in a general overload. There were two causes:

- **The comparisons ran one at a time, with a short timeout.** They now overlap and have 30 s. Each takes its CPU and disk samples when it starts, so replies that arrive together after a partition
  do not count one slow fsync eight times. With only this change, hosts among 24 that ran for 5, 2 and 1% of the time reported after 8, 18 and 26 s (one run).
- **Its calls queued in their channels,** which sent [one frame in each pass of the loop](load-shedding.md#calls-starved-behind-http).

The review found a third fault: the delay that is subtracted from a call's latency left out the thread's own CPU time. So a host that was merely busy, such as a premiere's owner, could blame its network. The whole
delay now counts, and a loop that is over 20 ms late gives no sample of the network.

### Taking films back

On 300 and 1,000 hosts, machines that lost up to 60% of their time to their hypervisors made hosts report themselves slow, at 21 to 112 ms. The reports were true, and the threshold cannot rise much: a host that runs for 5 ms of each 100 is
45 ms late on average. Such a host takes its films back when it recovers. The encoders keep their work, but the new owner creates the runs anew, and logged them with the cause `open`.

| Option | Verdict |
|---|---|
| The film stays with its present owner while it is watched | The library, the encoder hosts and each new edge find the owner by its rank, so the film would have two |
| The handover carries playheads, saved segments and runs | No run would change. Not built: it adds a second way to build all of an owner's state, beside the one after a crash |
| The owner infers a takeover from a statement's age | A slow open looks the same |
| **An edge marks the batch that follows a change of the owner's session, and the cause is `takeover`** | Exact, and true for a join and a crash too |

The checker at first excused such a takeover if the slowness began before the workload. It no longer does.

### Two levels

On 3,000 hosts, 721 of 815 changes without a cause followed reports of 21 to 112 ms. Such a delay harms neither planning, which has seconds, nor a run that is 40 s ahead. So slowness now only bars new work,
and a second verdict, with the same window and hold-down, moves films and runs.

| Option | Verdict |
|---|---|
| Raise the threshold | A host that runs for 5 ms of each 100 is only 45 ms late, and would get new runs and viewers |
| Severe by latency alone | The same host would keep its films, since its timers are no later than under a busy hypervisor |
| **Severe by latency, or by the share of a core that 20 ms of computation get** | It tells 5% from 40%. The probe runs only while the CPU is an outlier, and then costs 2% of a core |
| Runs on a mildly slow host wait for a hedge | A hedge needs a waiting viewer, so each late run would stall once |
| **Such a run moves when its lead is under a quarter of the run-ahead** | In virtual time, a run at 5% of its speed moves without a stall |

The severe latencies are judgements, not measured knees: 250 ms is over twice the highest report on 3,000 hosts, 1 s is half of the fsync that gave a wait of 22 s, and 150 ms is below one TCP retransmission timeout.
The flag in the registration says *mild*, so a registration of 0.4.0 reads as severe. That release ranks no slow host as an owner, so no host says mild while one is registered.

A wrong guess: an idle host among busy peers might blame its network, because its calls wait for their loops. A test showed that it does not, since such peers report no network latency to compare with.

## Hedging

Detection takes six comparisons. Until then a slow disk would delay every new segment, since none is served before it is durable. Serving it earlier would break P2, so after
250 ms a replica host is asked to save it from memory, and the first durable copy counts. The replica would have copied it anyway, so an overload
gets no extra traffic.

### A late encode

A host at 5% of its speed takes 10 to 20 s for a segment, and one whose CPU is slow without making it wait is never detected.

| Option | Verdict |
|---|---|
| A one-off job on a second host; the run stays | The next segment is late too, and is hedged again |
| Two hosts until one wins, which keeps the run | Two logged moves for a needless hedge, and two hosts that both encode ahead |
| Move the run, and let the old host finish as for any cancelled run | Built first. A cancelled job gets only spare capacity and 2 s. In a restart of 30 hosts, one that would have ended after 1.3 s was paused, and the wait took 2.3 s |
| **Move the run, and leave the old host that one segment at its priority** | A needless hedge costs one segment's CPU time and an encoder's start |

The delay was first 1.5 times the expected time. Two tests of split runs, whose encoder start is costly, then hedged a punctual segment and stalled at the next, so it is now twice. The time counts from when the job has
a host, its source and a waiting viewer. Only a host with spare cores, no queue and three quarters of its CPU takes a hedge, so an overload gets none. In virtual time, with the owner's encoder at 5%, the wait is under 2.5 s.

A hedge comes up to seconds after the statement that began the wait, so both checkers needed a rule for it, as for throttled runs.

### What the system test found under load

`test_sites.py` ran ten times at once on six cores, at a load average of 120 to 200. All but the last failure were errors of the checker:

| Failure | Cause |
|---|---|
| "went back", 4 times | A slow disk fails a job after its segment was encoded, and the next host, or both, repeat it |
| "went back"; "moved to another host" | A run's former host had begun, or still began, the next segment. Both hosts may now go forward for 3 s after a move |
| `starved` | The later copy of a hedged segment counted as the time at which it was ready |
| `over_budget` | The pid of a restarted host was reused by a host of another fleet |
| `starved` for 2.16 s, once in 108 runs | The open alone took 0.8 s, and each further step 0.2 to 0.7 s, for lack of CPU time. Nothing was changed for it |

With eight runs at once on two cores, at a load average of 150 to 250, 4 of 64 runs failed. Two were `starved` for 2.0 and 2.9 s, with 0.2 to 0.9 s for each step, one had a takeover after a starved host had failed its self-check, and one an open of over 8 s.
The simulator's own lag was under 0.1 s in the first three, so it cannot tell such runs apart. These limits are now asserted in virtual time (`site_fault_test.cpp`), and the system test asserts state.

The test starts its workers in advance, as a host does by default. A start on demand takes 0.2 s, and over 1 s at such a load.

## In the simulator

The kernel may have no netem, and the simulator has no privileges, so its relays delay and stall the connections. `strace` can delay fsync, but slows every other system
call too, which would make the host slow in two ways; a preloaded library does it instead.

## A hold-down for suspicion

With 30% of the packets lost between one site and the others, one answered ping ends each suspicion, and placement follows. This is still open. A prototype kept a host suspected until it had answered
every ping within 200 ms for 15 s, doubling with each relapse within two minutes. It ran in virtual time: 12 hosts, 24 viewers, and TCP's doubling retransmission delays on the lossy links. No viewer stalled in any run.

| Hold-down | Changes of placement, 35 to 135 s after the fault began | 135 to 235 s |
|---|---|---|
| None (two seeds) | 58, 93 | 67, 57 |
| From the second suspicion of a host (two seeds) | 95, 84 | 0, 0 |
| From the first (one seed) | 38 | 0 |

So it does settle, but not within the 30 s that a fault excuses, presumably because each pair of hosts must find out for itself. It also delays a host's return after plain pauses, which was not measured, so it is not in the product.
The next thing to try is evidence for a whole site, from its late pings.
