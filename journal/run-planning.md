# Runs that do not depend on the clock

## Problem

Placement must not change while statements do not (P4), yet a silent viewer must not freeze at a gap an hour later. A
seek is followed within seconds by a `playing` statement, and often by a pause and a resume; none may restart an encoder.
One film can have 45,000 viewers who all seek within a second.

## Options

| Option | Why not, or why |
|---|---|
| One run per gap in the saved set | Needs the whole film's saved set at each open: about 110 calls per track to as many hosts in a large fleet. Not built. |
| Runs over a window ahead of each playhead | The window moves with the clock, so runs would be created without a cause. Not built. |
| Runs from the *clocked* position | A playhead that overtakes its encoder (a vanished viewer) would have its run replaced at the next statement of any other viewer. Not built. |
| **Runs from the first unsaved segment after the *stated* position, up to the next run** | Chosen. The plan is a function of statements and the saved set. Segments that have not been listed count as unsaved, so the owner lists 64 at a time as a run approaches them, and the run passes over those that turn out to be saved. |

Property tests confirm what this gives: progress changes no run, nor does a change of state or rate, and a seek creates
and cancels at most one run.

## No segment twice

A seek to just after an encoder's cursor splits its run while the encoder may have begun the segment. The owner remembers
for 6 s where encoders were, and sends a run that begins within five segments of such a location to the same host. That
host ignores segments that it has begun until an assignment arrives that was sent after the owner acknowledged them. With
300 seeks aimed at the cursor, 1 to 30 ms of delay and 10% duplicated messages, no segment was encoded twice
(`SeeksAroundACursorEncodeNoSegmentTwice`).

## Cost of a crowd

CPU seconds of the owner's loop for 45,000 statements in 3,000 batches over one virtual second, JSON conversion and the
virtual transport included. One run for the first two rows, the range of three for the last.

| Version | All seek to one position | All seek to 13,000 distinct unsaved positions | Renewal |
|---|---|---|---|
| Playheads grouped by segment; a pause of 10 µs per demand after each plan | 0.76 | 15.3 | 0.28 |
| Runs found by binary search; one sorted list per placement pass | 0.60 | 1.08 | 0.34 |
| Hash tables for viewers | 0.44 to 0.75 | 0.72 to 0.85 | 0.19 to 0.23 |

Wrong guess: that grouping playheads was enough. With thousands of refused runs, the placement pass searched all runs for
each one. The second row also paused 200 ns per playhead after each plan; that had no effect beyond the noise and was
removed.

Polls remain: 3,000 edges with five tracks each would be 15,000 calls per segment. From 900 playheads on, edges poll
through one relay per 900 playheads. That follows from the arithmetic; its gain has not been measured by itself.

## What the virtual-time tests found

| Test | Failure | Fix |
|---|---|---|
| Scrubber, budget 1, two playing viewers | Each playing viewer stalled once: their slack ignored the queue for the slot, and an endangered run kept its slot against a more endangered one. | Slack counts the queue; endangered runs go by deadline. |
| Dead swarm, budget 1 | The other film's viewer stalled 16 times in 120 s, with 38 encoder starts: the blocked run was `waiting`, so it took the slot back at once. | A run whose job stalled gets only ordinary turns. No stall, at most 12 starts. |
| Returning host | All four runs restarted. Two guesses (edges switching before the handover; a handover that was not confirmed) were real races but not the cause: the new owner had no playhead for 3 s and retired itself before the edges' renewal. | All three fixed. No restart. |
| Preparation | New preparation runs counted as load for 8 s, and a viewer was refused. | Only work with a deadline counts. |
