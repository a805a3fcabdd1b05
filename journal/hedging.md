# When a transfer is hedged

## Problem

Requests for `source`, for saved segments and for chunks each went to a further host after a delay, without a limit. Once a link's queue exceeded
that delay, every transfer crossed the link twice, which kept the queue. One seek by 19 viewers, who needed 63% of a link, stalled them for good.
But the same hedge is how an edge leaves a lost host, and then all requests to that host need it at once.

## Options

| Option | Verdict |
|---|---|
| A token bucket alone, as in gRPC | After a host's loss, the eleventh request would wait for its timeout of 3 s. Not built |
| A limit on concurrent hedges, as in Envoy | It leaves a lost host quickly. But the hedges' connection gets half of a full link, and they duplicate the oldest requests, whose replies are in transit. Not built |
| A longer delay, from the measured time alone | It follows a queue too slowly for a burst, and a queue would delay the escape from a lost host. Not built |
| **Ask the kernel whether the host is sending** | Chosen. `TCP_INFO` has the time of the last received byte. A silent host is hedged as before, since it adds no bytes. A host that is sending is hedged after four times the mean time of a search, from a bucket of 10 that gains one for 10 searches |

Timeouts had the same fault: 3 s ignored the size of a reply and of those before it, and the retry sent it again. A formula of size and rate needs a rate
that nobody knows before the first transfer has succeeded. So a call outlasts its timeout while bytes arrive on its connection, up to about three times as long.
A handler that hangs behind a busy connection gets that time too, but has been hedged by then.

A cancellation now withdraws a reply that is still in the sender's queue. What the kernel has taken, up to its send buffer, is still sent.

## A holder's refusal

A holder refuses other hosts once more jobs than it has workers are older than 0.3 s, for a waiting viewer, or 1 s, for read-ahead. The age of the oldest job alone
would refuse whenever a worker opens a film. It does not refuse its own edge by age: if all hosts are holders, the saved path would use the same workers and add the cost of saving.

## Measurements

One run each, on a busy machine. The changes were not measured apart.

| Case | Before (four and two runs) | After |
|---|---|---|
| 19 viewers of `source` who need 63 of 100 Mbit/s seek at once. Stalls from 30 to 60 s later | 79 to 199 | 0 |
| Mbit/s that their edge then receives, and sends | 95, and 46 to 59 | 64, and 64 |
| The longest of 13 waits after a partition of a minute has ended | 4.0 s | 0.51 s |

Six hosts at full cost with links of 1 Gbit/s, under a load that rises in steps and falls again; one run each, with the same seed.

| | Before | After |
|---|---|---|
| Saved segments sent and received at 120 viewers a host, MB/s a host | 27.3 and 12.6 | 8.4 and 8.3 |
| Stalled time at 60, 90 and 120 viewers a host, and back at 20 | 0.5, 5.9, 13.7 and 3.3% | 0.56, 3.9, 10.6 and 1.4% |
| p90 of a seek in `source` at 90 viewers a host | 3.8 s | 1.9 s |
| Starved waits | 519 | 328 |
| Placement changes for a segment that was not lost | 19 | 0 |

The links are then full of bytes that are played, so the remaining stalls need fewer admitted viewers.
