# One queue for all segment jobs

## Problem

Three components each checked the profile, loaded the index, ran a worker and published, with three policies and two
source feeds. Two starvations came from that.

- Twenty viewers who opened `source` 9 s after a keyframe waited 3.7 to 6.8 s on an idle host. One process took all
  urgent segments first in, first out, and each viewer's five segments ran in series, each with every audio track.
- A scrub began an encoder job whose run then stopped being due. The job blocked, and a later seek on that host was never
  served.

Wrong guess about the second: that nobody demanded the job's bytes. Its read was in the swarm's list all along, with a
deadline 150 s away. Two other viewers' demands reach 80 s ahead, and kept a swarm at five times the bitrate busy for the
whole run. And the host counted only runs that had work due, so with three such runs and three slots it did not see itself
as oversubscribed.

## One life cycle

`JobExecution` goes from fetching to queued, running and saving, and its `SourceStream` is its demand throughout. The
pools differ only in who assigns a slot. The encoder pool keeps the least-laxity scheduler, because P4 is about its slots.

| Option for a remux job that lacks bytes | Verdict |
|---|---|
| End the job at its first missing byte and run it again, as before | One restart for each read outside the predicted range, also when the byte is 5 ms away on another host's disk |
| Keep the process while it waits | Four viewers of a dead swarm stop every other film |
| Queue only once the range is there, and preempt after 25 ms of blocking | Chosen |

Twenty exact opens with two audio tracks, x264 back end, four shared cores, one run: 0.1 to 0.7 s, with 0.6 s of CPU time in
each of four processes. Three changes went in together, so their gains are not separated: four processes by priority,
the segments of one wait in parallel, and no audio for the segments before the target.

Later the target's default audio became a parallel job too. The video alone takes 2 to 4 ms in the worker, and with its
audio 20 to 75 ms.

## Blocked encoders

| Step | Result |
|---|---|
| A job counts as a run, its bytes are due within 10 s, and run-ahead begins only once its source is fetched | The blocked seek takes 2.30 s against a floor of 1.99 |
| The last rule for speculative work too (reverted) | A preparation on a full store stopped at segment 92. Such a store drops speculative demands, and serves only reads. |

The virtual-time fleet had modelled the whole producer, so it could not have shown either fault. It now models only the
workers and a swarm with a rate, and runs the real queue. `ProgressTest` samples the viewers, swarms and workers every
100 ms. It found these:

| Seeds that starved | Cause | Change |
|---|---|---|
| 1 of 30 | Three urgent jobs took turns at a slow swarm, so none was blocked for the 3 s that allow a preemption. A job that a cancelled run had left was not counted either. | A wait of over 1 s that has its source takes the slot of any blocked job |
| 4 of 150 | The preempted run had less laxity, and took the slot back every 10 ms | Leave runs without source out of the queue while such a wait exists |
| 3 of those 4 | Those runs still counted as the holders of their idle slots | One predicate, `has_runnable_work`, for both questions |
| 0 of 1,000 | | |

## Where `source` is made

A kept film is whole on its owner. Transfers between hosts and synced writes for one `source` segment that is not saved:

| Made on | Copies | Transfers | Writes | Remux CPU of one film |
|---|---|---|---|---|
| The owner | 2 | 3 | 3 | One host |
| **Its first replica host** | **2** | 3 | 2 | The fleet |
| Its first replica host | 1 | 2 | 1 | The fleet |
| The edge, on each request | 0 | 1, for every viewer | 0 | 0.03 core for every viewer |

A waiting viewer's segments stay on the owner, because another host would first load the index and open the film.

One copy against two, side by side on one busy machine with sleeping encoders, one run each:

| | One copy | Two copies |
|---|---|---|
| `evening-dense`, 4 hosts, half-size bytes: proxy cores | 0.148 | 0.152 |
| `evening-loss`, 10 hosts, scaled: segments remuxed | 3,406 | 2,491 |
| The same: slowest three of 142 waits in `source` after the loss, s | 0.15, 0.16, 0.22 | 0.05, 0.07, 0.15 |

Wrong guess: that the second copy was a large part of the proxy's CPU. Only about a tenth of the `source` segments that are
played are new, and in a profile copying bytes took 5% and writing segments 2%. Allocation took 20%, and sending and
polling as much. Two copies stay: 3% does not pay for slower seeks after a loss, a listing that waits for one paused host,
and a download where the film is not kept. Making the segment on the edge was not built, because 51 viewers of `source` on
a host would take 1.5 cores however many share a film.

## Run-ahead and waiting viewers

On 20 full-cost hosts with 73 viewers each, the two cold waits that were furthest above their floor (by 1.55 and 0.93 s)
had 1.3 and 1.6 s of remux CPU time beside them on their hosts. The first also shared its host with a second wait, which
another owner had placed 20 ms later. The three slowest exact seeks in `source` queued for 80 to 110 ms, with run-ahead
allowed on three of the four processes. Run-ahead now takes half of the pool, and does not begin while an awaited
encoder computes. The gain of that has not been measured by itself.
