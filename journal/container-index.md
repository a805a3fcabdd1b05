# Indexing and seeking a container through a swarm

## Problem

At 0.8 MB/s, each 100 KB that a parser reads costs 0.12 s, and each read that depends on the previous one costs a round
trip to a peer. libavformat assumes a disk. Byte identity adds a second demand: the packets of a segment must not depend
on what the process read before.

## Design

- All reads go through a cache of aligned 16 KiB blocks, so the parser cannot see how the host split them.
- The blocks that opening the file read are the index's `container_state`. A worker opens the film from them: 1 ms for
  Matroska, 36 ms for AVI, 50 to 57 ms for a two-hour MP4. A packet table of our own would be smaller, but would need a
  second demuxer.
- Stream probing runs only for AVI, MPEG-TS and headers without a frame size. Parsers and inferred timestamps are off
  wherever the container has frames and timestamps; inferred ones depend on history.
- Each rendition of each segment seeks by itself and steps back until it has what it needs. The passes share the cache.

## Bytes to index a two-hour film

H.264 or MPEG-4 at 3.1 Mbit/s with one audio track, 2.7 to 3.0 GB, one file each. A round trip is a read that no earlier
prefetch covered. Seeks are means of 10, with audio; a segment's own bytes are 790 KB.

| Container | Index: requested KB | Share | Round trips | Seek: read KB | Round trips |
|---|---|---|---|---|---|
| Matroska | 401 | 0.014% | 4 | 932 | 1.0 |
| MP4, index at the head | 6,061 | 0.21% | 2 | 922 | 1.0 |
| MP4, index at the end | 5,995 | 0.21% | 3 | 918 | 1.0 |
| AVI (OpenDML) | 3,652 | 0.13% | 17 | 908 | 1.5 |
| MPEG-TS | 782 | 0.026% | 5 | 1,342 | 3.6 |
| Fragmented MP4 | 1,056 | 0.037% | 7 | 2,194 | 12.1 |

The synthetic films need 122 KB (Matroska), 909 KB and 843 KB (MP4).

Later, taking Matroska's start time from the first cue and the audio frame grid from the last keyframe interval cut
indexing of the benchmark film from 1,201 KB in 6 round trips to 218 KB in 2. Attachments are hidden from the demuxer,
which would read every font.

## Time for each kind of film

`bench/real_encoder.py one-viewer --film`, 1,400 s of 1080p, 720p output, v1 with 256 KiB pieces, 50 peers at 2x, seed 1.
One open and 7 seeks each. Two runs shared four cores with other work, so only large differences mean anything.

| Film | Index s | Open s | Seek p50 s | Seek max s |
|---|---|---|---|---|
| WebM, VP9 and Opus | 1.8 | 2.9 | 2.0 | 2.3 |
| MP4, H.264 | 3.1 | 2.4 | 2.1 | 2.3 |
| MP4, AV1 | 3.0 | 2.6 | 2.2 | 2.7 |
| Matroska, HEVC HDR10 | 1.7 | 4.1 | 2.4 | 2.8 |
| Matroska, H.264 | 2.2 | 4.0 | 2.4 | 3.3 |
| AVI, MPEG-4 | 2.9 | 3.0 | 2.8 | 3.0 |
| MPEG-TS, H.264 | 2.5 | 3.6 | 3.1 | 4.1 |
| Matroska by mkvmerge, before | 2.0 | 3.9 | 3.7 | 4.0 |
| Matroska by mkvmerge, after (run alone) | 1.8 | 2.8 | 2.8 | 3.0 |
| Fragmented MP4 | 1.8 | 4.6 | 4.2 | 6.4 |
| Matroska, keyframes 10 s apart | 1.9 | 8.1 | 4.3 | 7.0 |
| Matroska without cues | 1.8 | 3.7 | 4.8 | 5.4 |

The worst gap among indexed files was mkvmerge's. Audio needs about 0.1 s before the segment, and mkvmerge stores up to
256 ms in one block before the keyframe, so a seek to a keyframe read the whole preceding cluster. Files without
B-frames have the same problem. Now the demuxer sees a Void element over that cluster's head; the first visible block is
found as a chain of block sizes that ends exactly at the cluster's end. Bytes read per seek (8 seeks): mkvmerge
1,632 to 1,016 KB, VP9 1,323 to 907 KB, AV1 1,604 to 1,083 KB.

The 10 s row is the floor: 2.6 MB of pre-roll and segment on average. Without cues, only a cluster header has an absolute
time, so each probe of the search reads half a cluster on average. Fragmented MP4 is alike; reading its `sidx` or `mfra`
would fix that and was not done.

Later changes to what indexing reads are in [irregular films](irregular-films.md).

## What failed

- Fragmented MP4 through libavformat's own index. Without `sidx` it reads every fragment header at open; with one, the
  index holds only the fragments read so far, and the film was 2 s long. It is now searched like MPEG-TS.
- Matroska's Duration as the film's length: it is that of the longest track. The last keyframe interval is read instead.
- Ending that read after 120 s without video, for files whose audio outlasts the picture. ffmpeg writes the last 16 video
  frames of such a file at its very end, so frames were lost. Reverted; such a file reads all of its trailing audio.
- Estimating the ranges of a file without an index from the mean bit rate was rejected untried: the planner would demand
  the wrong bytes with the highest urgency. Its ranges are empty.

## Fuzzing

`tests/fuzz/film_fuzzer.cpp` indexes its input and encodes one segment of every kind. From 8 tiny seed films, under ASan and
UBSan, about 20,000 runs in 15 minutes found nothing. At 25 runs a second, that is shallow.
