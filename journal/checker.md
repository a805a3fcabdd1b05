# Checking a run from outside

**Problem.** The promises must be judged without trusting the proxy, for runs from one host to 3,000.

## P4

The proxy logs a cause with each placement change, but a dithering planner would log one too. So the checker derives
causes itself, from the statements that viewers sent and the faults that were injected, and follows the segments that
workers begin.

- *Replaying the planner* would be exact, and would share its bugs. Not built.
- *Windows after a cause* were chosen: 2 s for the plan and 10 s for encoders. The weakness is that a busy host always has
  a recent cause. In scaled `evening-peak` on 30 hosts, 2,449 of 8,608 segments were begun between causes, and in
  `stray-probes` none was, so the first version could not have seen an encoder on a probed rendition in the one workload
  made for that. Beginning a rendition that nobody has stated is now a violation at any time, and the summary reports how
  many segments were judged.
- A cause can be recorded after its effect: a worker logs that it abandons one film's segment before it logs the segment of
  the film that displaced it, and machines' clocks differ. Events are therefore judged 0.25 s late.

The check is strict about false suspicion. On a machine with a load average of 270, the owner in `premiere` got no CPU for
over a second, the runner-up took over, and the checker reported 8 violations, because no fault had been injected. We kept
that, and moved the benchmarks to idle machines.

## P7

The player gives up after 10 s, so its own requests could never show a hold of over 15 s. A request that the player has
given up stays open until 16 s for the checker.

## History size

Scaled `evening-peak` on 30 hosts records 62 MB, of which requests are 45% and `segment_sent` 20%. That would be 6 GB for
3,000 hosts. P1, P3 and P7 need only one viewer's requests, so each part of a split run checks them itself and passes on
a digest: 20 MB for the same run, and 1.3 MB after `xz`. A test shows that a digest gives the same summary as its history.
P2 keeps ranges instead of keys, because 3,000 hosts hold 12 million presaved copies.

## The simulator as a bottleneck

With 1,500 viewers, one viewer thread ran at 100% on a busy machine, and 592 of 3,001 statements timed out in an 11 s
sample. The players then failed over and reopened, which looks exactly like a failing fleet. Viewers now run on one thread
per 50, up to the core count, and each thread reports how late its timers ran (`max_simulator_lag_s`).

Killing the hosts one after another at the end let the last ones suspect the first and take over their films (299
suspicion events, starting 0.6 s after the end). All now get their signal before any is reaped.

## "Busiest" in a split run

Each part could ask all hosts for their load, but two parts could then disagree, and kill two hosts or none. A coordinator
would need a control protocol for this one word. The parts instead compute the owner of the most watched unsaved film.

## A loss that is noticed late

With `evening-faults` prolonged to 90 s after its last fault, three of three seeds had two P4 violations each: a run was
replaced for a lost segment about a minute after a host had returned with an empty disk. The first guess was a false loss,
since an owner believes one home's answer when the other is slow. Five runs with only the two disk replacements showed no
such change. In all three histories one copy had been corrupted at 45 s and the other was on the emptied disk, so the
segment was really lost, and nobody could know before a read. The checker was wrong.

A longer window would also excuse false losses. Instead the owner logs `lost_index`, and the checker, which follows every
host's intact copies for P2 anyway, accepts the change only while that segment has none.

A review found two gaps. A segment that nobody encodes again could be named as a cause any number of times. And each
such change exempted the whole film from the run rules for 10 s, although the planner replaces the run so that none goes
back. A loss is now a cause for 2 s, like a statement, and exempts only the slot rules, for 5 s on its rendition.

## Narrowing P4's blind spot

One window covered all rules: a changed statement on any film of a host exempted all its segments for 10 s. But a
statement changes a *run* only through a logged change, so the rules that follow a run need no window at all. Only the
*slot* rules do, because a new wait may preempt any run of the host, and 5 s is what the planner documents. Causes are
now matched by rendition instead of by film.

Scaled runs of seed 1, each history checked both ways:

| Workload | Segments begun | Judged before | By the run rules | By the slot rules |
|---|---|---|---|---|
| `busy-host` | 610 | 124 | 610 | 599 |
| `scattered-host` | 1,245 | 296 | 1,245 | 1,223 |
| `dithering-over-budget` | 487 | 334 | 487 | 487 |
| `seek-storm` | 471 | 242 | 471 | 471 |
| `evening-peak` | 2,058 | 769 | 2,058 | 2,058 |
| `evening-cold` | 3,083 | 205 | 3,083 | 2,931 |

A segment that continues its slot's run passes the slot rules trivially, so the last column mostly shows how few context
switches are exempt. The first version reported three violations, and none was one:

- Twice a run began a segment again about 5 s after encoding it. In the case that we traced, the job had been preempted
  in the millisecond in which it finished, and the host dropped the result. That is discarded work with a cause, which no
  `segment_abandoned` shows. A repeat is now allowed only if the first result was never verified and came within the slot
  rules' window.
- A worker began a segment 2.07 s after its run was cancelled, and abandoned it at once. It had been paused with the job
  in its socket. The limit is now 3 s.

A split run then had seven: a worker's clock was 2 to 17 ms behind that of the owner who logged its run. The old window
had hidden that. Logged changes now get the same 0.25 s of lookahead as causes.

## Excusing only what a fault touches

Every film and host was excused for 30 s after any fault. The faults of `evening-faults` are at most 30 s apart, so P4 was
off from 45 s to its end. The window was also too short for two things, which gave false violations at scale:

- After a tenth of 100 hosts had died for good, 12 changes for "a saved segment was evicted or lost" were reported. The
  checker counted the copies on the dead hosts' disks as intact. It now asks whether the owner can *reach* a copy.
- On 1,000 hosts, 58 expiries were reported. An open that times out at the viewer may still create a viewing, whose key
  the viewer never learns, and which expires 60 s later, after the window. The checker now follows such opens.

Hosts, viewings and films are now excused one by one, from the injected fault, the viewings' hosts and the logged
ownership. Taking ownership from the proxy's log is a concession: computing it would need the membership as each host
saw it. A false takeover still shows, because none of its owners is touched.

The narrower check then reported changes in the runs with overlapping faults and with capped links. Each was
traced. One run, on an earlier build, showed a real defect: a host listed segments that it had yet to copy from a host
that had since lost its disk, so the owner replaced one run three times for the same loss. The others were the checker's:

| Report | What had happened | Correction |
|---|---|---|
| An expiry 59.0 s after the last statement | That statement had failed. The host counted from the one before. | Both times count |
| The same loss named twice | The only copy was unreachable in two separate faults. | A new fault of a holder makes a new loss |
| A move from a host that the run never had | The run had inherited its host, with no `run_dispatched`. | The host in every change counts |
| A change 2.06 s after a close | The close had taken 2.1 s over the capped link. | A close counts until its reply |

## Progress

All checks were of safety, and a viewer who waited 45 s behind a job that nobody needed passed them. The question is
what "not computing" means for a job that holds a slot.

- *CPU time from `/proc`* is independent of the proxy, but is zero for the sleeping encoder of scaled runs.
- *A job's begin and end* would have counted the blocked job as busy, which is the defect itself.
- *A logged state of each job* would trust the scheduler that is being checked, and release 0.2.0 has none.
- Chosen: a job computes only for five times its CPU time before its end. That is lenient on a loaded machine, and a
  job that is blocked for a minute gets almost no credit.

A review found two gaps in the first version. Jobs of both pools counted as one queue, so three busy encoders excused an
idle remux pool. And a saved segment was always in `delivery`, which would have hidden a lost notification.

On a capped link, a viewer who was refused for 80 s added up 2 s between refusals that arrived late. Two refusals up to 2 s
apart now cover the time between them.

The time is summed, not taken in one stretch. Twenty exact opens in `source` shared one process in turns, so each viewer
saw its own job run for 60 ms every 1.2 s, and no single gap reached 2 s. The download is observed at the peers, every
100 ms. That also moved the download of a `source` segment from the stage `plan` to `last_block`.

## Measuring another build

The simulator computed references and presaved segments with its own copy of the encoder library, so `--playhead-binary`
worked only while both builds had the same timeline and output.

- *Keeping the old timeline and output in the library* would tie every later change of either to the simulator.
- *Taking the timeline from the playlist* does not help presaving, which precedes the hosts' start, and would leave the
  playlist itself unchecked.
- Chosen: run the other build's `playhead reference`, on a sparse copy of the film with the index and 12 s around the
  segment. One probe film tells whether that build cuts at keyframes. Each served playlist is compared with the assumed
  timeline, so a wrong assumption is a violation instead of a wrong figure.

With 47ef766, `seek-release` checked 1,204 answers without a violation, at a cold p50 of 4.7 s.

## A violation that was the simulator's

**Problem.** In a split run of a kept premiere on 1,000 hosts, only the first client part exited with 1, and its history was lost.

A part can report only `wrong_bytes`, `stale_served` and `hold_exceeded`. The first differs from the others in running etcd and the
film's swarm. The same workload on one machine (seed 44101, 60 scaled hosts, two client parts of 1,875 viewers on two cores each) failed in
the same way at the first attempt:

| | Part with the swarm | Other part | Part with the swarm, after the fix |
|---|---|---|---|
| `hold_exceeded` | 131 | 0 | 0 |
| Longest request | 16.0 s | 1.4 s | 2.5 s |
| Segments received | 107,091 | 279,187 | 281,102 |
| Lag of the viewers' loop | 3.1 s | 0.16 s | |

Both parts used the same hosts at the same time, and all 131 were closes that were sent in one second and answered with 200. Where the
swarm is local, each waiting viewer made two blocking calls to the swarm's thread every 100 ms, to attribute its wait. When all seek at
once, one pass of the viewers' loop takes seconds, and a request on a new connection needs about six passes. So the hosts held nothing.
The viewers now read the swarm's state under a shared lock. The hosts in the last column are the same build, and the checker's limits are
unchanged. No byte was wrong or stale in any of the 944,243 answers of the two runs.

**Wrong guess.** We expected etcd to starve the first part, or the owner's seek-point queries to overload it.

That this was also the violation on 1,000 hosts is an inference from the matching pattern. It probably also explains the earlier
holds of over 15 s among 840 viewers of one film.

## Excuses that were too wide

| Excuse | Now |
|---|---|
| Any `source` segment that a host had logged as made on request needed no saved copy | Only for a film that the workload keeps, or that the library completes during the run |
| A stock player's silence excused every change of its rendition's runs for 21 s | It excuses the changes that name that player, within 2 s of the first of them. A host infers one pause from a silence |

With half of the viewers stock, `stray-probes`, `dithering`, `seek-storm` and `evening-library` still have no violation (seed 5, scaled, one run each).

## Expected failures that no program could pass

| Deleted test | Why | The test that remains |
|---|---|---|
| A film that is kept without a font joins no swarm after a restart | From the same stored state, another test requires that the font is fetched from a swarm that has recovered | `test_film_that_is_kept_without_a_font_and_its_poster_serves_the_rest` requires that it joins none once the download has timed out |
| 190 of 200 segments get their replicas over a full link | That link carries 50 in the test's time | `FullLinkTest.CopiesOverAFullLinkArriveAtItsRate` requires 45 |
