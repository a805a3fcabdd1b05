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

Matroska has no decoding times. At first FFmpeg's muxer wrote the fragments, with decoding times that ran evenly from one
segment's first packet to the next one's. That was wrong; see the next section.

## Durations: two headers for the same samples

The muxer derives a sample's duration from the decoding times, so all samples of a segment were equally long. Media Source
Extensions build the buffered range from presentation time plus duration. Firefox never passed a frame that was held for
1.1 s, and a segment without any frame was refused, together with its audio.

A browser needs each sample to last until the next is *shown*, and decoding times that are the running sum of those
durations. With B-frames that makes composition offsets negative, by as much as the longest hold. libavformat needs them
positive, or it delays the picture by the largest. No single header serves both. The first three options
were rejected by reading the specification and libavformat, and not built:

| Option | Why not |
|---|---|
| Decoding times are the sorted presentation times less a lead, as muxers write them | The long duration lands on a neighbour of the held frame, which leaves the gap and overlaps later frames |
| A new fragment, with its own `tfdt`, at each hold | A jump of over twice the previous duration is a discontinuity, after which a browser drops frames until a keyframe |
| A lead of 30 s, undone by an edit list | It depends on every player's handling of edit lists in fragments, and of decoding times far from the audio's |
| The edge rewrites the boxes for each request (release 0.2.0) | It parses film-derived bytes outside the sandbox, on the event loop, and needs a whole keyframe interval |
| The player library rewrites them | Safari's own player and other clients would get the gaps |
| The worker writes both headers | Chosen |

The segment begins with a `free` box whose content is a complete second `moof` and the header of an `mdat` that spans the
rest of the segment, with one `trun` for each browser fragment. Dropping the first 8 bytes turns one layout into the other,
so the edge parses nothing and can stream segment by segment. It costs about 12 bytes a frame. The project now writes all
fragments itself, and cuts video into fragments of 0.25 s where the presentation order is closed.

The last frame's duration needs the earliest frame of the next segment, which follows its anchor. Reading stops as soon as
a frame leaves no room for another, so at a constant frame rate that is at most three packets, within the audio's own
look-ahead. A still picture gives empty fragments.

An MP4 index in libavformat has only decoding times. After a hold they are seconds before the keyframe's presentation time,
so its seek point would be an empty segment. `ctts` is now read for the exact times, which also puts the seek points of
open-GOP HEVC at their keyframes instead of up to four frames early.

## Flags are checked in the bitstream

A seek hung on H.264 recovery points and on files that flag every frame. Each seek point's first packet is now checked when
it is remuxed. Refusing a bad one was the first idea, but a plain link has no other rendition, and FFmpeg plays such a film
correctly in sequence. So the segment is served, and the type of its first box tells the player library to use a transcode.
The same mark covers parameter sets that change the picture; a keyframe is decoded only if its SPS is new.

Indexing still rejects what it can see cheaply, because a film that falls back at every seek point pays a wasted request
each time. It checks the second keyframe if that is within 256 KiB. With 512 KiB, indexing a synthetic film read 64 KiB more.

A browser also needs true presentation times. `ffmpeg -i film.h264 -c copy` gives B-frames their decoding times instead, and
then the ladder misplaced 198 of 288 frames too. Indexing now decodes up to 12 frames of a stream that may be reordered,
stopping at the first timestamp that descends, which in an ordinary film is the third. If only the decoder's output
descends, the timestamps are treated like those of an AVI file, and there is no `source`.

## Shape and colours

Firefox takes the aspect ratio from the SPS, and browsers guess differently at untagged colours. Labels in the container
alone therefore do not suffice. Every sequence header, in the init segment and in band, goes through FFmpeg's `*_metadata`
filter with the values that the ladder uses. Only that NAL unit is filtered, so a slice that the filter's strict parser
would reject does no harm. FFmpeg converts no primaries, so SD primaries are relabelled as BT.709; otherwise a switch
between `source` and the ladder would change the colours.

The guess that labels would suffice was wrong for the full range. Firefox 153, with software decoding, showed RGB 30, 191, 59
for 39, 180, 60, on screen and in a canvas, in H.264 and VP9. Chromium and stock players are right, so the rendition stays
and only Firefox avoids it.

## What qualifies

Only the first frame is decoded, since any other would cost indexing another piece. HDR was at first left out, because the playlist
needs `VIDEO-RANGE` and a switch to the tone-mapped ladder is visible. `BANDWIDTH` was at first a bound that assumed that the shortest
segment of a keyframe interval holds all of it, which is up to 7.5 times the mean. [Both have changed](hdr-and-surround.md).

## The worker's time

An exact seek cost three times a plain one. `bench/worker_benchmark.py` showed two causes besides the audio. Each block of
16 KiB was a round trip to the host, and each segment read its keyframe interval from the start again.

A remux job now takes prefetched bytes in messages of 256 KiB. An encoder does not, because it reads unverified bytes, and
one that it would not have needed could make it wait for another piece. Both keep the blocks of the current keyframe
interval between jobs; the host's rule for a decoder's state already covers the case that they prove corrupt.

Alternating on a busy machine, p50 / p99 in milliseconds:

| Film and change | Seek point with audio | Exact seek, in series | Reads of an exact seek |
|---|---|---|---|
| 3.3 Mbit/s, release 0.2.0 (300) | 27 / 53 | 53 / 171 | 252 |
| The same, now (300) | 21 / 40 | 36 / 64 | 9 |
| 9 Mbit/s with a pure tone, without these two changes (30) | 105 / 324 | 191 / 664 | 939 |
| The same with them (30) | 89 / 332 | 139 / 448 | 24 |

The first pair includes the shorter first segment, 1 s instead of 1.17 s. The two changes were not timed apart. The video
of a seek point alone takes 0.8 ms, so what remains is [the AAC encoder](audio-joins.md#what-the-encoder-costs).

## Against FFmpeg's own cost

The first segment of a seek point with audio, in a worker that must open the film, against one `ffmpeg` command that does the
same work. Medians of 20, alternating, in milliseconds, on two cores of a busy machine:

| Film and rendition | Worker | `ffmpeg` | Of that, `ffmpeg -version` |
|---|---|---|---|
| Two hours of Matroska, `source` | 31 | 138 | 130 |
| The same in MP4 | 87 | 177 | 95 |
| 1080p footage, `720p` | 802 | 904 | 95 |

So the MP4 and the transcode cost what FFmpeg does after its start. The Matroska difference is within the noise of that start.
Nothing probes a Matroska or MP4 file again, and seeking and muxing take 0.4 ms. Audio is about 18 ms, most of it the AAC encoder. Opening is 8 ms
for Matroska and 65 ms for MP4, where libavformat builds its index of every sample; only an index of our own would avoid that.

Its log calls were a tenth of that profile, but removing the log callback gained nothing measurable (63 ms before, 67 ms after, 300
each). With the AAC encoder on a thread of its own, a seek point with audio took 21 instead of 18 ms on these contended cores, and 57 instead of 40 ms at p99.
The two builds differ in more than that thread.

## Many viewers in one worker

Keeping the blocks of the current keyframe interval helps one viewer. With viewers who take turns, every segment was read and demuxed
from its keyframe again, and every seek point decoded its keyframe to verify the index's parameter sets.

| Option | Verdict |
|---|---|
| An index of every packet, as nginx-vod-module has for MP4 | Matroska needs a read of the whole file for it, so films that are not kept would need a second path |
| Make a whole keyframe interval in one job, and cache it | 10 MB for each viewer |
| Remember where the next segment begins | Chosen: an offset, a cluster's timestamp and the last 24 timestamps. Nothing is remembered after damage, so the bytes stay those of a fresh worker |

For the decode, I considered a truncated keyframe. HEVC decodes garbage without an error, so only a complete frame shows wrong
headers. Trusting the headers would bring back the bug of parameter sets that are sent once. Two sound inferences remain: an interval
without parameter sets leaves the headers as they were, and the scan of a kept film has checked them all.

8 Mbit/s with copied AC-3, keyframes 4 s apart, 20 to 30 viewers, on a loaded machine:

| Change, each on top of the one before | Core-seconds per film second | Bytes read per byte made |
|---|---|---|
| Copied audio | 0.0082 | 2.34 |
| Resuming, and the first inference (not timed apart) | 0.0017 | 1.30 |
| Shared memory with the host | 0.0012 | |
| The scan's inference | 0.0006 | |
| `ffmpeg -c copy` | 0.0004 to 0.0006 | |

The scan's inference takes a seek point from 24 to 2 ms. Opening a film is not cheaper than before. A worker instead keeps up to 256
open, within 384 MiB of heap, and drops the source bytes of all but the current one. Thirty MP4 files of 15 minutes took 4 MB each, so
only about a dozen of two hours fit; beyond that each job opens its film, and only an MP4 reader of our own would help.
