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

## What changes for the promises

"No segment is served before it is saved" now reads "or logged as made on request", for `source` and alternate audio only. Both
checkers require that log line. The bytes are still compared with the reference.

## What went wrong

- A holder asked the film's owner where its own copy was. After the owner was killed, the surviving holder refused, and the test
  found the segment saved. A host now reads its own copy from its record and its store alone.
- `co_return` moved a `shared_ptr` that a scope guard still used.
