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
