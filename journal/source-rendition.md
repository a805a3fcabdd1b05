# The source rendition

## Problem

A 3.3 Mbit/s H.264 film cost a core to become a worse picture at 5 Mbit/s, and a peak with nothing saved needed 106% of the
fleet's encoders.

## Where it is made

| Option | Verdict |
|---|---|
| A second pool of slots on encoder hosts, with the same scheduler | A job holds its slot while it waits for the swarm, so twenty viewers would need time slices for work that takes 60 ms a segment |
| On request at the edge, unsaved | Requests would steer the swarm, and P2 would not hold |
| On the film's owner, as planned runs without a host | Chosen |

A job takes a process only once its bytes are verified, so two processes serve any number of runs, and a stalled swarm
blocks none. It gives up encoding during the download, which for 60 ms of work is no loss. One process takes the segments
that are due within 6 s, so there is no priority queue. The limit of this design: all of a film's remuxing is on one host,
at 0.03 of a core per distinct position.

## Cutting packets

Segments inside a keyframe interval must be cut in decoding order, by a rule that needs no knowledge of other segments.
A segment begins with the first packet that is shown at or after its start. That is always an anchor frame, so the
B-frames that depend on it go with it. The same rule gives the keyframe at a seek point, also where an MP4 index states an
open GOP's keyframe a few frames early.

Matroska has no decoding times. FFmpeg's muxer, with signed composition offsets, forces the first sample's offset to zero,
so a fragment's `tfdt` is its first packet's presentation time whatever we pass. Writing `moof` by hand would have allowed
`tfdt` to equal the timeline everywhere. Instead the decoding times run evenly from one segment's first packet to the next
one's. They are contiguous for any frame rate, and equal the timeline at seek points, which is all that hls.js needs.

## What qualifies

Only the first frame is decoded, since any other would cost indexing another piece. Open GOPs and intra refresh in H.264
cannot be seen there except in x264's options string, which is checked. HDR is left out because the playlist would need
`VIDEO-RANGE` and a switch to the tone-mapped ladder would be visible.

`BANDWIDTH` must bound every segment, but Matroska's index gives only the size of a keyframe interval. The bound assumes
that its shortest segment holds all of it, which is up to 7.5 times the mean. An estimate would be closer and sometimes wrong.
