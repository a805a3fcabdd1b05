# What a host can encode

## Problem

Admitted viewers stalled under overload although every host was within its limits: 5% of the time in
`evening-cold-source`, and 0.4% in `evening-overload`. The guess was that admission overestimates hosts with shared cores.

## Attribution

Each 20 ms of each stall got the first stage that applied, from the viewers' requests, the peers' records and the workers'
log events. Six four-core virtual machines, seed 7101, one run each; frozen seconds.

| Stage | `evening-cold-source`, links of 300 Mbit/s | `evening-overload` |
|---|---|---|
| Delivery of a segment that was made | 559 | 24 |
| Refused, after the run was throttled | 303 | 70 |
| Its job is running | 130 | 295 |
| No job yet | 52 | 262 |
| Verification | 21 | 1 |
| Download from the swarm | 16 | 0 |
| Stall ratio | 9.2% | 0.55% |

So the guess explained less than half. There were four causes.

1. **The link.** See [busy-link](busy-link.md).
2. **Cores that other work takes.** The tunnels and the kernel took about one core of each host, and the proxy up to 0.7. The
   encoders got 1.1 to 3.1 cores where admission saw 2.5 to 4.
3. **Thrashing.** One host had eight cheap runs, at 2.6 of its 2.7 cores, and 70% of the frozen time of `evening-overload`. Each
   stalled viewer got one segment, and 412 of the host's 452 segments needed a reposition, which doubles the cost of a 360p
   segment. It stayed in that state for the whole run, because no load figure included repositions.
4. **The swarm,** on other seeds. In seed 7102 the top film has 25 viewers on a swarm at ten times the bitrate. Viewers
   who opened on bytes that others had fetched became established, were never refused again, and scattered. Three quarters of
   that run's frozen time (scaled, on a busy machine) was download.

## Measuring the cores

| Option | Verdict |
|---|---|
| The encoders' rate while all slots work, bounded at 75% (before) | No sample with a slot free, none before the damage, and it did not limit established viewers |
| The rate of work with fewer jobs, against what they should reach | Not built. A job's parallelism depends on its source, so an idle host would seem slow |
| Each job's CPU time against its runnable time | Not built. It needs a file for each thread, and a host's own jobs delay each other too |
| **The encoders' CPU time plus the idle time of the cores** | It needs no load to measure, and replaces three measurements (the rate, the proxy, the remux pool) |

Idle time had been rejected earlier as wrong for sleeping encoders and for hosts that share cores. Sleeping encoders now take
no such sample, and time at lowered priority counts as available, which covers other hosts' encoders and batch work. A program
that takes every idle core at normal priority makes the estimate too low, since more encoder threads would win more from it; hence
the floor of a quarter.

Two mistakes on the way:

- Work was first counted in estimated core-seconds. When a film's cost rose, the capacity fell and the load rose for the same
  cause, and a second viewer was throttled. It is now corrected to the real CPU time when a job ends.
- A worker resets its progress before its result arrives, so each job counted twice, and loaded hosts showed 4.0 cores. That
  run, in effect without the estimate, stalled 3.4%, which is the gain of the link's changes alone.

## Limits, in virtual time

Three hosts with 3 usable cores, repositions of 0.4 core-seconds, viewers who accept a lower rendition and act once a minute.
Sums over 16 seeds of 240 s; 16 viewers play about 56,000 s, and 20 about 70,000.

| Variant, 16 viewers | Frozen, s | Waits over 4 s, of 1,100 | Encoder starts |
|---|---|---|---|
| Measured cores | 379 | 35 | 4,040 |
| Also a time slice of at least 2 s for urgent runs | 122 | 24 | 3,033 |
| **Measured cores less repositions** | 4 | 17 | 2,389 |
| The same, with that time slice | 1 | 17 | 2,269 |
| The same, with repositions counted twice | 1 | 23 | 2,086 |

The time slice is a further rule for little gain, and was dropped. The remaining long waits were refusals: established viewers
filled every host, and left nothing for 360p.

| Variant, 20 viewers: limit for established viewers; for 360p | Frozen, s | Waits over 4 s, of 1,370 |
|---|---|---|
| 95%; as for others | 62 | 62 |
| 95%; 95% | 184 | 44 |
| 95%; 105% | 70 | 1 |
| The same with the time slice, throttling the costliest run; the latest run | 86; 107 | 4; 14 |
| **90%; 100%** | 50 | 6 |
| 85%; 100% | 27 | 5 |

105% would make a playing viewer yield to a new one. On the four seeds of `evening-faults` with the most unsaved viewers
(scaled), 90% and 95% both had no wait over 4 s.

## Throttling by buffers

A host throttled above 110% of its cores, or above 90% once 1.5 runs had been urgent for about 10 s. With a measured capacity the
first limit would throttle viewers with full buffers at each dip, and the second comes after the stalls. One limit replaces both:
the cores, plus what the runs' buffers cover for 30 s. It began at 90% of the cores, which froze a viewer for 31 s on a host at 96%.
With 20 viewers in virtual time, 90% and 100% froze 40 and 56 s, so the viewers who accept a lower rendition lose little.

A throttled run used to be admitted again like a new viewing, behind the pool's limit of 60%. Its viewer froze for up to 73 s
while other hosts had room for an established one. It now stays established.

What remained in `evening-cold-source` (0.95% without a cap, seed 7101) was almost all three viewers in 1080p who had been throttled
or refused a switch, and who accept no lower rendition. Each gap that a seek left went back to the viewer who sought. A viewer whose
playback is interrupted now comes first. With 16 such viewers in virtual time, frozen time fell from 251 to 61 s, and waits over 4 s
rose from 44 to 49 of 860: the deficit moves from a frozen picture to a refused seek.

Turning off the prefetch of whole films changed neither the available cores nor the traffic, because watched films fetch their seek
points at the same rate. So no limit on prefetch was built.

A cost is now known after two segments when it rises by half or more. With that, the test in which a film's cost doubles
passes again with 5 s of buffer, where it had needed 40.

## Jobs that wait for the owner

Every job begins by waiting for its source from the owner, which a full link stretches to seconds. Such a job was cancelled
after 3 s and begun again on the same slot, six times in a row in one stall of 18 s. And waits beyond the number of slots took each
other's slots. Both rules now apply only while the swarm owes the bytes.

## Result

The figures of 0.3.0 are in [earlier figures](earlier-figures.md#faults-and-overload), on seeds that were not used for tuning. The same table
before these changes, on tuning seeds:

| Workload | Runs | Waits over 4 s; unserved | Stall ratio | `starved` |
|---|---|---|---|---|
| `evening-faults`, full cost | 10 | 0 of 3,543; 0 | 0.04%; 0.38% in the worst run | 0 |
| `evening-faults-overlapping`, scaled | 10 | 130 of 3,543; 27 | 0.59% | 1 |
| `evening-overload` | 3 | 14; 0 | 0.43%; 0.10%; 0.02% | 1 |
| `evening-cold-source` | 1 | 41; 23 | 5.0% | 0 |
| The same with links of 300 Mbit/s | 1 | 60; 35 | 6.7% | 4 |

Seed 7101 with capped links went from 9.2% (a repeat of the last row) to 3.4% with the link's changes, 1.65% with the measured cores,
and 0.70% with the rest. Each is one run, and runs vary: seed 9101 gave 0.32% and 0.04% on nearly the same code.

With capped links, seeds 9101 and 9102 played 12,230 and 10,592 viewer-seconds. Release 0.1.0 played 4,218 and 4,260 in
`evening-cold`, without a cap.

Open:

- Refusing an established viewer's seek for the swarm's sake trusts the throughput estimate. On 1,000 hosts it left five waits unserved
  on films with two to six viewers. Up to three other streams are now exempt. Refusing only while the admitted viewers' buffers are
  low would not need the estimate, and is untried.
- A throttled run's job is paused even when it is nearly finished and viewers wait for it. Four such viewers once waited 19 s.
- That exemption changed seed 923 of `ProgressTest`'s 1,000, which then failed: a run passed over a segment that another run had begun 7 s
  earlier, and went back for it when that job was cancelled. A run now waits for another run's job in its range, and all 1,000 pass.
- The capped `evening-cold-source` then stalled 1.4 and 1.5% on seeds 9104 and 9105, against at most 0.32% on 9101 to 9103, so we suspected that
  change. Without it, on the same machines, those seeds stalled 1.8 and 2.5%. So it is not the cause; the seeds or the machines are.
- A viewing that is reopened after a partition counts as new, and so waits behind the pool's limit of 60%.

## A late renewal

A heartbeat raises the sequence number of the edge's playhead, so the owner took the next renewal for a new statement. Its age
leaves out the batch's time in transit, and on a saturated owner it was over 1 s off the clock and changed the placement. A renewal now
tells which statement it repeats. Keeping the old sequence number instead would let a short pause, stated at another edge, stand for ever.
