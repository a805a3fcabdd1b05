# Admission and turns under overload

## Problem

In `evening-cold` the viewers ask for about twice the fleet's encoder CPU. Those who play must stall below 1%, the others
must be refused at once, and the encoders must stay busy. Each host has more runs than slots, so runs take turns, and each
turn costs a reposition.

The options were compared in virtual time: the real coordination code on six hosts, modelled encoders and no swarm. A
cell gives the range over seeds 1 to 4, one run each.

## Admission

| Step | Stall ratio | Encoder starts |
|---|---|---|
| Waiting viewers up to 82% of a host's cores, playing viewers up to 95% | 1.4 to 6.1% | 774 to 1,544 |
| Playing viewers up to 105%, so that no switch is refused (reverted) | 2.4 to 6.2%, in 41 to 148 stalls instead of 4 to 13 | 1,651 to 2,119 |
| A viewer who seeks keeps the higher limit; retried runs only up to 65% (second part reverted) | 2.1 to 4.0% | 1,330 to 1,685 |
| Newcomers up to 70% of a host without a free slot | 1.2 to 4.2% | 420 to 1,582 |
| **Only playheads that reach a run within the run-ahead count** | 0 to 1.1% | 250 to 351 |
| The same with newcomers back at 82% | 2.5 to 3.3% | 577 to 1,221 |
| The same with turns that need a 16 s difference in lead, not 8 s | 0.2 to 1.5% | 254 to 442 |

Three steps were wrong guesses, made without looking at the hosts' load. Printing it showed every host at 3.45 cores or
more, above any limit for newcomers. A run carries the deadlines of all playheads behind it, so one playing viewer an hour
earlier in the film made a newcomer's run count as playing. Nearly all frozen time came from switches to 1080p that no
host had room for.

## Turns

With real processes (scaled, seed 1, on a busy machine) the stall ratio was still 2.5%, with 986 starts and repositions.
Some hosts changed runs 20 times in 8 s: runs with equal, small leads swapped after each segment, and the repositions took
the CPU that would have built a lead. The model reproduced this with 3.6 usable cores and 0.2 core-seconds per reposition:

| Step | Stall ratio | Stalls | Encoder starts |
|---|---|---|---|
| As above | 1.0 to 2.7% | 72 to 182 | 760 to 1,390 |
| **The 70% apply to the pool, not to each host** | 0 to 0.8% | 0 to 113 | 298 to 736 |
| **Equally endangered runs swap as late as possible** | 0 to 0.9% | 0 to 44 | 248 to 625 |

A limit per host works like a ratchet: a seek moves a viewer to another host under the higher limit, and a newcomer fills
the gap. The pool limit costs about 6% of the watch time. Letting an endangered run wait for the slot that is furthest
ahead was also tried, on the 105% variant; it made no fewer starts and more stalls.

With both changes, real processes (scaled, quiet machine) stalled 0.15% and 0% on seeds 1 and 2, with 234 and 225 starts
and repositions.

## The limit of six turns a minute

`scattered-host` on cores that other processes also used broke P4's limit in both of two runs, because a run that is
about to stall could always take a turn. The limit is now absolute in steady playback. On such a host a viewer may stall
briefly instead; its `waiting` statement is a cause, and it gets a slot at once. The model shows the difference between
2.3 and 2.55 usable cores for 2.4 cores of demand, and none from 2.6 on.

## Six opens at once

Six viewers who open distinct unsaved positions at the same instant on one host (3.1 cores of demand) exposed a livelock.
A job's slack counted only its remaining work, so a waiting run could cancel it. The cancelled run then had a whole segment
to do, became endangered, took the slot back, and was cancelled again. One virtual-time run per row:

| Step | Starts in the first 10 s | Stalls in 130 s |
|---|---|---|
| Before | 81 | 16 |
| A job is displaced only if its *whole* segment has slack | 17 | 3 |
| Equally endangered runs swap at 1 s of slack, not 0.5 s | 21 | 1, when a slot had used its six turns |
| Each turn in the last minute raises the lead difference that the next one needs | 21 | 0 |

## A stalled viewer must not starve

With real processes (scaled), seeds 1, 4 and 5 then stalled 1.9%, 0% and 0%. In seed 1, two viewers froze for up to 15 s
at a time. Two hosts carried about 3.7 cores, and a waiting run never took a slot from a run without slack. A viewer who
was watching now gives way for 2 s at most. After that change, on another machine, seed 1 stalled 0.56% and 0.05% in two
runs, and seeds 2, 3 and 4 stalled 0%, 0.74% and 0.31%. Runs of one seed differ as much as the versions do, so this shows
no gain in the mean; the change bounds a freeze. In the worse run of seed 1, the longest freeze outside a switch was 2.1 s.

What remains is mostly a switch to 1080p that no host has room for. It is refused with the available renditions, but the
simulated player keeps asking, and freezes.

## With real CPU burn

Wrong guess: that sleeping encoders predict an overload. With them `evening-cold` stalled under 1%. With real burn on
pinned four-core virtual machines it stalled 11%. The history showed two causes. Hosts with six or seven cheap runs used
only 2.3 cores: each stalled viewer states `waiting`, its job paused the others, and the paused jobs held the slots that
further runs were queued for. Hosts with 1080p runs lacked CPU, because the proxy and the network took up to a core.

Seed 101, one run each, so this seed now counts as a tuning seed:

| Change | Stall ratio | Repositions | Encoder cores per host |
|---|---|---|---|
| None | 8.5% | 734 | 2.85 |
| Pause no job while an urgent run has no slot | 4.5% | 637 | 2.97 |
| Also admit newcomers up to 60% of the pool instead of 70% | 1.3% | 312 | 2.88 |

Both are kept. A still lower limit was not tried: `evening-peak` already averages 43% of the cores.

## A starved swarm

Fourteen isolated hosts on one swarm at twice the bitrate broke P4 71 times in one `seek-storm` run. Four waiting runs of
one film shared three slots and got no bytes, so each in turn displaced a stalled job and then stalled on the same swarm.
A run of the same film now displaces a stalled job only in the first 5 s of a wait, or for a viewer who is playing.

## The limit from 5 s after a statement

The audit counts alternations from 5 s after the last changed statement. The scheduler counted from 9 s after a wait
began, and did not apply the limit to free slots, old waits or blocked jobs. A wait older than 5 s could also cancel a job.

Now one check, `may_change_run`, guards every change of run, from 4.25 s after the last cause that the host has seen. A
run's demands change only for a cause, so the host needs no new message: a changed or removed run is one, and so is the
start of a wait. In a burst of opens the last cause is the last `playing` statement, about 3.5 s after the opens.

A trace of six opens showed why the limit then stalls: an endangered run took the first slot that reached a segment
boundary, often from a run that had had it for one segment and so needed another turn within seconds.

One host in virtual time, 100 seeded bursts of opens, seeks, switches and pauses by four to eight viewers. Each cell gives
4 usable cores, then 3.5:

| Step | Bursts over the limit | Stalls | Bursts with a stall | Encoder starts | Six opens stall |
|---|---|---|---|---|---|
| Before (also 4 late discards each) | 22, 24 | 211, 750 | 14, 33 | 3,762, 4,694 | no |
| The single check | 0, 0 | 105, 599 | 21, 37 | 3,833, 6,031 | yes |
| **Also wait for the slot that is furthest ahead** | 0, 0 | 78, 584 | 16, 33 | 3,684, 5,842 | no |
| The same, and an early swap needs twice the lead difference | 0, 0 | 96, 582 | 17, 32 | 3,737, 5,772 | no |
| The same, and a late swap ignores the queue delay | 0, 0 | 108, 534 | 16, 33 | 3,608, 5,025 | no |
| The same, and a late swap needs a 2 s lead difference | 0, 0 | 81, 489 | 16, 35 | 3,359, 4,685 | yes |

Waiting for the furthest slot had failed earlier, on hosts with no CPU to build a lead. The price is a quarter more starts
on a host that is short of CPU, because each stall is a cause that lifts the limit. Bursts that fill a lone host still
stall briefly, about as often as before.

## Other paths to a P4 violation

| Defect | Found by | Fix |
|---|---|---|
| After a backward seek the new run contained the old run's job, which got a deadline an hour away, stayed paused and held its slot for 45 s. | 3,000 hosts | A job beyond the horizon has the orphan timeout. |
| While a cancelled job was being abandoned, its run began the next segment on another slot and then went back. | The audit, with 840 simultaneous opens | The run waits. The model hid this by cancelling at once, and now has a latency. |
| With every tenth segment missing, 14 viewers used up the turns of idle slots and stalled twice. | Review of the single check | After four turns in a minute a slot's run may encode 80 s ahead: no stall. Exempting idle slots would break the audit's count. |
| A cancelled worker was resumed, then paused again by an update for another job, and killed for not responding. | 3 of 4,500 seeks | A worker ignores pauses while it abandons a job. |

Admission then still charged a mostly saved run its full rate; see [fair-share](fair-share.md).

## Hosts that lose CPU to other work

Wrong guess: that the 1.9% of `evening-cold` came from the admission limits or from refused switches. On one quiet machine
the same limits stall 0% (three hosts, seeds 1 and 2; six hosts, seeds 103 to 105). That figure came from machines whose
network tunnels ran on the hosts' cores, so the likely cause is that admission counted cores that the encoders did not get.

A process on each host core that burns 2 ms in every 10 reproduces it. Three hosts, real CPU burn, one run per cell,
stall ratio and encoder cores per host:

| Version | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|
| Before (901dbb0) | 0.75%, 2.52 | 3.19%, 2.58 | 2.51%, 2.52 |
| The P4 changes | 3.51%, 2.42 | | |
| Also measure the capacity | 1.88%, 2.47 | | |
| Also keep viewers established, rank hosts by headroom, use the estimate for slack (d7ee714) | 1.30%, 2.36 | 1.72%, 2.46 | 0%, 2.44 |
| **Also bound the estimate (756459c)** | 1.69%, 2.43 | 1.42%, 2.67 | 0%, 2.60 |

Pooled, the stall ratio fell from 2.1% to 1.0%, but seed 2 got worse, and single runs cannot separate the middle rows.

The history of the second row showed two causes:

- Hosts had committed 2.6 to 3.0 cores and delivered 2.4, so their 1080p viewers stalled for a fraction of a second at
  most segments. `CapacityEstimator` now measures the encoders' rate while all slots work. Reading the kernel's idle time
  was rejected without a trial: it is wrong for sleeping encoders and for hosts that share cores.
- One viewer froze for 31 s of the 73 s. It stalled and then switched, and two consecutive `waiting` statements made it a
  newcomer, who was refused. A viewer now stays established.

The first estimator counted a pause of the host as time without work. The host then admitted too few runs to measure again,
and refused watching viewers for up to 60 s. With only seeds 2 and 3 known it was removed; seed 4 brought it back, with
bounds: no sample over 1 s, at least 75% of the cores, and no effect on the limit for established viewers.

The remaining stalls are mostly on hosts that took three 1080p runs in the first 10 s, before any measurement. P4 forbids
moving those runs.

Six hosts on one otherwise idle 32-core machine, real CPU burn, one run per seed, no violation:

| Commit | Seeds | Stall ratios | Encoder cores per host | Slowest refusal (count) | Slowest recovery |
|---|---|---|---|---|---|
| 901dbb0 | 103 to 105 | 0, 0, 0 | 3.23 to 3.26 | 0.031 s (551) | 2.0 s |
| d7ee714 | 103 to 105 | 0, 0.006%, 0 | 3.24 to 3.31 | 0.021 s (549) | 1.9 s |
| 756459c | 106 to 108 | 0, 0, 0.075% | 3.15 to 3.29 | 0.031 s (558) | 2.4 s |

The one stall of seed 108 was a refused switch to 1080p, which ended after 4 s only because the load fell.
