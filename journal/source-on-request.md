# Making `source` on request

## Problem

A segment of `source` was planned, remuxed, synced to disk, copied to a second replica and fetched by the edge: up to four
network crossings and two writes, for bytes that the library already held. With its stereo audio it cost 0.03 core-seconds a
film second, so a host served about 48 viewers at unsaved positions, against 3,000 on saved ones.

## Where to remux

| Option | For | Against |
|---|---|---|
| At the edge, from chunks (as nginx-vod-module does with a remote origin) | CPU follows the viewers | Whole chunks cross the network, with every audio track of the release. Each edge's workers open each film (29 to 88 ms), which is then in most cold seeks. Not built |
| At the segment's replica host, unsaved | Spreads a film over the fleet | Two crossings, and the film is opened again every 64 segments. Not built |
| At a host that has the film | One crossing of exactly the bytes that are played, none between sites. A host holds about 20 films, so they stay open | Three links and twelve cores for all of a film's viewers |
| Planned and saved, as before | The replicas and their tree serve any number of viewers | The costs above |

Neither of the last two is enough. With 20,000 films at Zipf 0.8, the first has 3% of the viewers, which at 8 Mbit/s is 8 Gbit/s
from three hosts; a premiere has ten times that. So the holder makes segments on request, and refuses beyond a share of its link.
The edge then takes the saved path for that film.

A first idea was that the owner decides by the number of playheads and tells the edges. Then an edge that disagrees waits for
a segment that nobody plans, and the threshold must know the fleet's size and the bit rate. A refusal needs no agreement. It also
covers every other reason why a holder cannot answer (another profile, crashing workers, a lost chunk), and the owner's path already
diagnoses those. For that, and for edges of the previous release, a poll for an unplanned segment has the owner make it.

To the edge it is a `SegmentService` in which those segments always exist, so links, ranges and the generation check did not change.

## What each change gains

`bench/source_viewers.py`, 100 viewers of a 1080p film at 8 Mbit/s, on a machine with a load of 30 to 90; one run each. Core-seconds per
film second:

| | Proxy | Workers |
|---|---|---|
| Planned and saved, with stereo audio (fd916d25) | 0.0094 | 0.0224 |
| On request, with stereo audio | 0.0088 | 0.0250 |
| On request, video only | 0.0035 to 0.0038 | 0.0080 |
| Payloads through shared memory, reads of 1 MiB | 0.0034 | 0.0077 |
| No joining of chunks, no scheduling for a short block | 0.0032 | 0.0081 |
| With copied AC-3 as the video's companion | 0.0034 | 0.0081 |
| The worker continues where its last segment ended (500 viewers, idle machine) | 0.0026 to 0.0030 | 0.0021 to 0.0024 |

Not saving gains nothing while the audio is encoded. Shared memory was expected to halve the proxy's cost and gained about 4%, within the
noise: the time was in reading each keyframe interval several times, and in thread wake-ups and small allocations, not in the socket's copies.

## Both designs at 500 viewers

Four idle EPYC cores, three alternating runs, 500 viewers who arrive within 30 s in one film of 37 minutes that has not been scanned.

| | fd916d25 | On request |
|---|---|---|
| Viewers who stalled | 0, 0, 216 | 0, 0, 43 |
| p99 of a segment with its audio (17,000 each) | 2.06, 1.75, 3.20 s | 0.73, 0.49, 2.22 s |
| Core-seconds per film second | 0.0040, 0.0040, 0.0048 | 0.0049, 0.0047, 0.0054 |
| The proxy's memory | 650 to 672 MiB | 364 to 379 MiB |
| Saved files | 3,528 | 9 |

The film is so short that viewers replay each stretch ten times, so fd916d25 makes a tenth of what it serves. That is its best case,
and shows where saving wins: from about eight plays of a segment on. On request, the cost does not depend on reuse.

Once the film has been scanned, its workers take 0.0017 to 0.0019, and no viewer stalled in three runs.

At first, a seek in 2160p HDR missed the goal of 30 ms at p99, with 33 to 35 ms over a median of 12. In the 1080p film, the ten slowest sampled
seeks all had an index that is a multiple of 16, which is where the benchmark's appended clips begin, and their jobs took 16 to 27 ms of CPU
time instead of 2. The guess was their in-band parameter sets. Timing each seek point in a worker alone (scanned, 200 s of that
film) speaks against it: those jobs take 5 to 6 ms and seven reads of up to 1 MiB, the others about 1 ms and one to three, and segment 0 is as
slow. Every seek point of the HDR film takes 3 to 4 ms and five to seven reads, and its copied audio 2 ms, with no outlier. So the cost follows the
bytes read, and the HDR tail is not in the worker's parsing. [The cause](#the-tail-of-a-seek) was found later.

The event loop takes over half of the proxy's time, so it is the next limit. The floor is about 0.001: one read, one checksum, the
worker's 0.0006 and one send.

## The tail of a seek

The 99th percentile of 300 seeks is the fourth slowest, and a host has four workers. Each stretch of 64 segments belonged to one worker and one holder, so
a viewer's first seeks each reached a worker that had to open the film and touch its memory. The timing of a worker alone had left that out. A profile of
300 seeks also showed 2,200 page faults for each in three workers and almost none in the fourth, which depended on whether glibc trimmed its heap.

| Option | Verdict |
|---|---|
| Open the film in every worker of every holder when a viewing opens | Up to twelve openings of 65 ms for an MP4 film that may be watched for a minute. Not built |
| An MP4 reader of our own | It would make opening cheap, but repeats libavformat's handling of edit lists. Not built |
| **A seek takes a worker that has the film open, and an edge stays with one holder** | Chosen. The stretch's own worker opens the film for a later segment, for which nobody waits. Only a film's first request still pays |
| **The remux workers keep freed memory** | Chosen. It costs up to 64 MiB in each |
| Not zeroing the block cache's buffers | Kept, but the profile's share of `memset` did not fall, so that time is elsewhere |

2160p HDR in Matroska on one host, three alternating runs of 300 seeks at a load of 72 to 115, so only the CPU figures are precise. They are the allocator's gain:

| | Before | After |
|---|---|---|
| Page faults in the workers, per seek | 1,700, 1,965, 632 | 4, 4, 4 |
| The workers' CPU time per seek, ms | 13.7, 14.5, 10.7 | 8.2, 8.4, 8.1 |
| The host's, ms | 11.1, 10.9, 11.3 | 10.5, 10.9, 10.5 |
| First byte, p50 / p99, ms | 28 / 59, 28 / 61, 21 / 48 | 21 / 44, 20 / 33, 21 / 46 |

On EPYC cores, one host's p99 fell from 33 to 35 ms to 15 and 16 ms ([figures](../docs/encoders.md#segments-made-on-request)). The two builds were not
timed alternately there. Through a second host the median doubles, and the p99 was 50 and 71 ms, with two fleets on six cores. The whole segment crosses a TLS connection before
the edge sends its first byte, which is the likely cause of the median. Neither that nor the tail has been traced, and no run had cores of its own. On a link of 1 Gbit/s, 5 MB alone
take 40 ms, so only forwarding a segment while it arrives can meet 30 ms there.

What remains on one host is mostly copying. A segment of 5 MB is copied eight times before its first byte is sent: from the page cache, into and out of shared memory, into
the block cache, into packets, into the segment, and through shared memory again. Three of those could go: the block cache could keep the received buffers, the worker could
write the segment into shared memory, and the host could read into it. At about 10 GB/s the eight take 4 ms, and five would take 2.5.

## What changes for the promises

"No segment is served before it is saved" now reads "or logged as made on request", for `source` and alternate audio only. Both
checkers require that log line, and that the library has the film. The bytes are still compared with the reference.

## What went wrong

- A holder asked the film's owner where its own copy was. After the owner was killed, the surviving holder refused, and the test
  found the segment saved. A host now reads its own copy from its record and its store alone.
- Stereo audio had come with the runs of `source`. Without them, the lead-in of an exact seek was refused, and a viewer who had just switched to a
  transcode waited in vain for the audio of what it had buffered. The owner now makes any polled track of such a film that no run is due to make.
- `co_return` moved a `shared_ptr` that a scope guard still used.

## A holder that is short of CPU

On twelve hosts at full cost, one holder had two popular films, and seeks in `source` took up to 2.8 s. Its trace showed four causes.

| Seen | Change |
|---|---|
| Jobs queued for 1.7 s behind one worker while another was idle for 0.4 s | A job waits 50 ms for its worker. That also replaces a rule for thumbnails, whose sheet takes a worker for seconds |
| A link's backward seek had the priority of read-ahead, because it lay in the range that the link had read | A request for an earlier keyframe interval is a seek. A waiting viewer also raises the priority of a job that exists |
| A job ran 2 s after the edge had taken another holder's answer | The last request that leaves stops its job |
| Five consecutive segments each waited 0.4 s for the hedge | The overtaken holder is asked last for 30 s. Remembering the winner instead would keep an edge on another site for as long as it has viewers |

## An edge's first request

An edge asked the film's owner for the holders before its first request for a film. That is a round trip, usually to another site, in almost every open. And
when a site of 48 hosts was lost, the two slowest waits of our own player, 4.3 and 6.6 s, were edges whose call to a silent owner timed out: they took the saved path, which
needs a new owner and the index, while a holder in their own site was making segments for other edges.

The copies are almost always where the placement puts them, and any host can make a segment from another's copy. So the edge asks the placement's hosts until the owner has
answered. A wrong guess costs that segment a second crossing. The gain is in [the runs](where-time-goes.md).

## Forwarding a segment while it arrives

On an idle machine, three hosts of four cores gave a p50 of 17 ms and a p99 of 33 ms (three runs of 100 seeks, pooled). The six slowest were among each run's first 17 seeks, which open connections and touch fresh memory.
So the earlier 50 to 71 ms were mostly the shared cores. Loopback hides the larger cost, though: 5 MB take 40 ms at 1 Gbit/s.

| Option | Verdict |
|---|---|
| The streamed response of transcodes | It confirms the generation for each part, a round trip between sites, and players would have to parse `source` differently. Not built |
| Frames of the RPC that are delivered in parts | It changes the transport for one caller. Not built |
| **Two concurrent calls for one job: the first 512 KiB with the size, and the rest** | Chosen. The response is an ordinary one with a length, and no byte crosses twice |

`asio::async_write` also gave each system call only 64 KiB, both for TLS and for a streamed body. It now offers all. The two changes were not timed apart.

Three hosts with one busy core each, over loopback, in ms:

| Build | Seeks | First byte, p50 / p90 / p99 | Last byte with the audio, p50 |
|---|---|---|---|
| Before | 80 | 19 / 34 / 74 | 23 |
| The two calls | 80 | 17 / 25 / 44 | 29 |
| And whole writes, at half the load; two runs | 300 | 16 to 17 / 22 to 24 / 31 | 28 to 30 |

So on loopback the first byte gains about 2 ms, and the last loses about 5: the edge joins the parts with one more copy, and on one core it sends while it receives. The expected gain of 36 ms at 1 Gbit/s is a calculation. No run had such
a link, or idle cores. The holder's eight copies remain, and a seek on one host takes 10 ms.

### Round trips

Two runs of the first 120 s of `evening-premiere` on 15 scaled hosts, with 20 ms between the sites. In the quieter one, the 82 approximate seeks of our player in `source` took 26 ms at p50 and 33 at p90, which is the one
round trip that confirms the generation, with the remux inside it. Stock players need none, and took 15 and 43 ms (138). The tail is pre-roll: the simulated players fetch up to eight segments in turn, and ours
pays the round trip for each (16 exact seeks, p50 79 ms). The real player overlaps its requests, and at full size their transfer takes longer than the round trip.
An open with a tolerance took 289 ms at p50 (83). In the two that were traced, 250 to 275 ms preceded the viewing; by reading, the host that was asked fetches the film's whole index for its timeline. That was not changed.

### What breaks first

With 30 scaled hosts on four busy cores and 11 of them killed, the two remaining holders of the top film did not refuse, because their backlog stayed under 256 jobs. Their calls timed out after 3 s instead, and a seek
took 8.9 s. A limit on the age of the backlog would send the edges to saved segments sooner. It was [built later](hedging.md#a-holders-refusal).
