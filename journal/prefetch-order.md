# What spare throughput fetches

## Problem

Three components chose speculative bytes: the film's first 32 MiB after indexing, a paced background download, and the owner's
likely targets. Ten minutes of prefetch at twice the bitrate left the slow seeks of an ordinary release almost unchanged. Most of
that was [reads outside the predicted range](keyframe-timeline.md#predicted-ranges). The rest is here.

## Instrument

The real planner and scheduler ran in virtual time against the models of the three clients (`tests/unit/swarm/scheduling`), on a film
with keyframes 1 to 10 s apart and 2 MiB pieces, with a seek within 15 s every 12 s. A cell is 256 seeks and takes 40 core-seconds.
With the ranges and cuts of 0.2.0 it gave a p50 of 2.70 s and 2.9% stalls; the real clients gave 2.95 s and 3.6%.

## One function without state

`plan_prefetch()` is computed again after each piece. That exposed a fault of the old order, which fetched a slow seek point from
its start. Once its first piece was there, the point started at once, stalled for 1.6 s, and was no longer slow by its cost. The plan
now fetches the pieces after the first, so one piece turns a slow seek into an ordinary one. The choice of a seek point had the same
blind spot: with a weight of 1.1, a start at once with a stall beat a clean wait of 2.6 s.

Stall ratio in the model, with the cuts of 0.2.0:

| Prefetch before the open | From the start; weight 1.1 | After the first piece; weight 2 |
|---|---|---|
| 8 s | 2.11% | 2.13% |
| 120 s | 2.00% | 1.07% |
| 600 s | 1.36% | 0.51% |

A weight of 2 alone halves the stalls without any prefetch (1.08%), but by choosing two-piece waits: 16 of 256 took over 4 s. So a
wait that is estimated above 3.5 s costs 2 s more.

## Tried and not kept

| Idea | Result |
|---|---|
| Slow stretches before run-ahead beyond 10 s | 0.68% stalls against 0.65%. A viewer who seeks every 12 s at 2x never has 10 s buffered. |
| The same beyond 6 s | 0.63%, and the mean wait is 0.08 s longer, because the peers save no credit |
| Slow stretches before the chapters | Not built. If a fifth of the seeks go to 16 chapters, a piece of a chapter saves about 25 ms per seek, and one of a slow stretch about 7 ms. Chapters are exact seeks, which take over 4 s at the median. |
| The film's first 32 MiB first | Dropped for its first 4 s. At 2x, playback goes on from there without a stall, and the other 30 MiB would take 36 s. |

## Bytes that no peer has

A plan has at most 64 MiB. In a swarm that lacks a part of the film, the missing pieces would in time fill it, and the download
would stop although other pieces are on offer. They are listed last.
