# Scheduling slots by least laxity

## Problem

The slot scheduler had grown by one rule per failure ([overload](overload.md)): five tiers, nine kinds of preemption cost,
four CPU classes, and an exception to P4 for jobs that were blocked on the swarm. Most P4 violations came from them.

## Method

The real coordination code runs in virtual time with modelled encoders. *Bursts* are 60 seeded scenarios of four to eight
viewers on one host who open, seek, switch and pause at nearly the same time, with 4 and with 3.5 usable cores; each plays
about 26,000 viewer-seconds. Three tests guard the extremes: six simultaneous opens without a stall, a scrubber beside two
viewers on one slot, and a property that no admitted run is late beside a viewer who always waits.

## Options

| Rule for taking a slot | Frozen seconds | Encoder starts | p97 wait, s | Fails |
|---|---|---|---|---|
| Tiers (before) | 9, 92 | 1,614, 2,363 | 3.22, 3.66 | |
| The victim's laxity exceeds the run's by 0.3 s plus three times its laxity above 1 s | 24, 109 | 1,842, 2,795 | 2.36, 2.70 | not run |
| The victim has 6 times the laxity, no queue delay | 7, 48 | 1,412, 1,875 | 2.36, 2.70 | scrubber, six opens |
| 9 times, with the queue delay and a minimum time slice | 5, 31 | 1,377, 1,833 | 2.36, 2.70 | the property |
| **A full buffer, or the last boundary that is in time** | 2, 44 | 1,339, 1,910 | 2.36, 2.74 | |

Wrong guess: that one ratio could give both the hysteresis and the safety margin. A large ratio switches late, which is what
lets time slices grow, but near zero laxity it also declines the last boundary that would have been in time. No ratio from 4
to 14 passed all three tests. The chosen rule computes the time to the next boundary that is at least as good, and switches
only if the run cannot wait for it.

Three details came from traces of the failing property:

- A run that lets a slot go must not lose it to a less urgent wait. So hysteresis is off while a viewer waits.
- A wait that aged at once outranked playing viewers on a single slot. Its laxity now stays at 2 s for the first second.
- The margin for segment costs, applied both to the laxity and to the time until the boundary, used up the six context
  switches of the six opens after 53 s. In steady playback the second margin is dropped. That scenario is at the limit
  of P4 whatever the rule: the buffers grow by only 1.7 s a second in all, so neighbouring constants fail it.

A cost that rises with each recent context switch, as the tiers had, made no measurable difference and was left out.

## No exception for blocked jobs

A job that blocks on a dead swarm holds its slot, and in steady playback P4 forbids cancelling it. Instead of cancelling
later, the host now does not begin it: the owner tells it which of the next segments lack source bytes. Only an
oversubscribed host waits for them, so elsewhere encoding still overlaps the download. The memory of which run had stalled,
and the rules for runs of the same film, went away with the exception.

## With real CPU burn

An otherwise idle 32-core machine ran the first 115 s of four workloads side by side, alternating the two versions, on
seeds 701 to 703. The fleets had three hosts. The new version also has the [fair share](fair-share.md), which throttled
nothing. No run had a violation.

| Workload | Figure | Tiers | Least laxity |
|---|---|---|---|
| `evening-cold` | Played seconds; frozen seconds | 3,461; 0 | 3,492; 0 |
| | Encoder starts | 151 | 119 |
| `scattered-host` | Frozen of 2,390 s | 0 | 0.3 s |
| | Median cold wait by seed, s (48 waits) | 0.49, 0.56, 0.47 | 0.52, 0.59, 0.47 |
| | Longest cold wait by seed, s | 0.74, 0.92, 0.73 | 1.70, 1.03, 0.74 |
| | Encoder starts | 146 | 140 |
| `dithering-over-budget` | Encoder starts; frozen seconds | 27; 0 | 27; 0 |
| `evening-faults`, seeds 701 and 702 | Frozen of 8,390 s | 0.5 s | 3.4 s |
| | Longest cold wait by seed, s | 1.70, 3.65 | 1.78, 4.74 |

On seed 703 of `evening-faults` the old version failed to index a film, and the new one froze for 2.0 of 4,335 s. Each
difference against least laxity is a single event, and all lean the same way; the samples are too small to call that a loss,
and the histories were not kept. It stays, for having no exception to P4 and half the stalls in the model.

## A slot that is held but unused

`evening-cold-source` at full cost, seed 801 on four hosts, had one P4 violation in each of two runs. The record of the first
was lost; in the second, an encoder switched runs while another had been idle for 10 s. Scaled runs of six seeds and two
shorter runs at full cost did not show it, so the cause comes from reading. A run that lacks source keeps its slot on an
oversubscribed host, and as a victim it counted as a full buffer, 35 s. A run that was encoding with more laxity than that, or
speculatively, was therefore the cheaper victim. A slot that its run has not used for 8 s now goes first.

The first 155 s of that seed then had no violation in three runs, and stalled 0.5%, 0 and 0.5%. That supports the diagnosis
without proving it.
