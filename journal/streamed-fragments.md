# Sending fragments while the segment is encoded

## Problem

A cold wait is codec time. The encoder [made final fragments](first-fragment.md), the first after under half of a segment's CPU time, but a viewer got
nothing until the segment was saved. Sending them early must not weaken a promise: no wrong byte, no silently short segment, no byte for an old generation.

## Design

The fragments take a second path beside the unchanged wait for the saved segment, and the two race. So that path needs no durability, no failure
detection and no compatibility with the previous release: whatever goes wrong on it, the saved segment still ends the response. The price is that a
streamed segment crosses the network twice. The second copy is also the check: the last chunk is written only if the saved bytes begin with all that was sent.

| Question | Options | Choice |
|---|---|---|
| The route | The encoder pushes to the owner; edges read through owner and statement relays; edges read from the encoder host | The last. The owner only names the host, which overlaps with the encoding. Through a premiere's 16 relays, each would send 0.7 MB to up to 190 edges: a second of its link, by calculation |
| Many readers | Fixed relays; a tree by redirects | Each host serves six and redirects the rest. A unit test has 300 hosts, none of which sends to more than six |
| A dying encoder | Reset the response; continue | Reads are by offset, and the bytes are reproducible, so the successor's first fragments are skipped and the response goes on |
| Who gets it | Every held request; those that ask | `stream=true`. The response has no length, measures the encoder instead of the link, and can be reset, which would surprise an existing client. FFmpeg skips the rest of a segment that is cut short, so links do not use it |
| The audio | A second demuxer on a thread; first, always; first, if the source is there | The last. The audio needs the segment's last source bytes, so making it first would end the overlap of download and encoding |
| Source from the swarm | Stream what is verified; do not stream | Not streamed until the segment's source is fetched. Playback needs the audio anyway, and once the last byte is there little encoding remains |
| Verification | Per fragment; per batch | One call at a time covers all fragments that arrived before it. A kept film has no unverified read, so there is no call |

A decoder can conceal a failed allocation, which fails the job only at its end. I found that by reading: the worker sends no fragment after such a failure.

## Each change by itself

Mean CPU milliseconds of the worker until its first fragment, over ten seek points of `h264-1080p` on a loaded Xeon. Wall times were useless there, with 2.3 of
four cores. The whole segment took about 1,270 in 720p and 1,930 in 1080p in every row.

| | 720p | 1080p | Verdict |
|---|---|---|---|
| Fragments of 6 frames, the audio last | 583 | 762 | Unplayable without the audio |
| The audio first | 619 | 819 | Needed |
| **Fragments of 3 frames** | 520 | 668 | Chosen; at most 0.3% more bytes |
| The same, and a decoder's lead of 2 frames at the start | 521 | 634 | Too little for a special case |
| That with fragments of 2 frames | 473 | 585 | A browser needs several frames anyway, and each fragment costs a read of the generation |
| 3 frames, lead 2, and three decoder threads | 490 | 621 | Would slow the pre-roll |
| 3 frames, lead 2, and a lookahead of 2 | 470 | 614 | Lookahead 1 had cost 0.16 to 0.28 dB, and 0.12 dB were left |
| 3 frames, lead 2, and bilinear scaling | 487 | 653 | 3% of a segment in 720p, for a softer picture |

A fragment of 6 frames left at 49% and 42% of a segment of about 26 frames, so the pipeline is 7 and 5 frames deep. The simulated encoder uses 6.

## Results

These figures are those of a31b39c3; [later changes](cold-wait-phases.md) have lowered them. Its three rounds, cumulatively, gave 256 / 912, 245 / 844 and 230 / 844 ms against 482 / 1,199, 486 / 1,195 and
482 / 1,181, so the first round alone missed the ratio of 0.5 at p50. By case, in milliseconds at p50 / maximum of 81:

| | fd916d25 | First fragment | The target's fragment | Last byte |
|---|---|---|---|---|
| H.264 to 720p | 328 / 775 | 174 / 462 | 191 / 711 | 286 / 729 |
| H.264 to 1080p | 529 / 1,202 | 207 / 525 | 229 / 791 | 396 / 894 |
| HEVC to 720p | 451 / 1,019 | 206 / 755 | 264 / 912 | 411 / 987 |
| HEVC to 1080p | 580 / 1,195 | 232 / 867 | 271 / 1,048 | 488 / 1,212 |

From a click to a moving picture, 306 seeks took 401 / 688 ms against 363 / 938. The 52 that start in 720p fell from 833 to 598 ms at p50. Those that start in `source`, which
is never streamed, rose from 352 to 384 ms, with the first frame at the same time. I did not find the cause; the audio, now made on request, may arrive later.

### Stalls

After an exact seek, 35 of 108 starts stalled in fd916d25, because the target was near its segment's end and the next segment needed its whole time. Streaming the next
segment too leaves 11, of at most 105 ms, if playback begins with a single frame. The rest is the depth of the pipeline, which a new segment must fill again. With 0.25 s of media in hand
there was none, where fd916d25 still had 14. Chromium showed no gap of over 50 ms in 456 seeks, 66 of them between keyframes. The benchmark reports both rules.

### What still misses

- **The p99 of the playable fragment is 0.71 of fd916d25's, not 0.6.** The first fragment reaches 0.59. But an exact seek to the end of a segment needs the pre-roll and the whole
  segment, because the bytes may not depend on the target. Its floor is the last byte, at 0.79.
- **The last byte takes 0.83 at p50, not 0.75.** x264 is 38% of a 720p segment at a keyframe, and about a quarter with the mean pre-roll. From 0.89 there, 0.75 needs over half of x264's time
  to go. `ultrafast` does that, for 2 dB.

### Pre-roll

| Idea | Result |
|---|---|
| Six or eight decoder threads | 10 to 17% less wall time on the loaded machine, for up to 12% more CPU time. That is only a larger share of contended cores: on quiet ones eight threads had been slower |
| Skip the B-frames that are references too | x264 and x265 let later P-frames refer to them. Not built |
| A manual switch waits for a keyframe | It would show up to 10 s later, to save at most 0.6 s. Not built |
| An automatic switch takes over at a keyframe in the buffer | It would discard and encode again up to 10 s, to save decoding them. Not built |
| A switch reuses the running decoder | That decoder is up to 40 s ahead, and from `source` there is none |

So pre-roll is unchanged. Only a start at a seek point, or on a prepared segment, avoids it.

## In a fleet

The simulator's viewers with and without `stream=true`, side by side on four cores of a loaded machine; scaled, seed 77001, one run each. Seconds, p50 / p99 (count):

| | Cold, whole | Cold, streamed | Stalled, whole / streamed | Proxy CPU, whole / streamed |
|---|---|---|---|---|
| `seek-storm` with a kept film | 0.38 / 0.94 (416) | 0.03 / 0.44 (409) | 0 / 0 | 36.0 / 39.6 |
| `evening-library`, six hosts | 0.01 / 0.51 (31) | 0.01 / 0.57 (31) | 0 / 0 | 46.8 / 46.0 |
| `seek-storm` from its swarm | 1.28 / 1.89 (600) | 1.27 / 1.82 (600) | 12.3 / 0.2 | 37.4 / 37.7 |
| `busy-host`, kept, at 1.5 times the cost | 5.9 / 32 (105) | 7.7 / 25 (104) | 1.3 / 1.7 | 4.7 / 5.6 |
| `scattered-host`, the same | 20 / 164 (28) | 26 / 100 (28) | 26 / 79 | 6.0 / 7.1 |

- No cold wait of the storm from its swarm was streamed. Its streamed run had four `starved` opens: with six fleets on those cores, four hosts began their first job
  together after 2.3 s. The same run alone had no violation.
- The last two hosts are overloaded, and refusals decide their waits. Every stall of `scattered-host` was during a switch, and none in the segment that ended a wait.
- `evening-overload` saturated the four cores, and both variants had dozens of violations, so it shows nothing. Its stalls were 735 and 1,682 s, four fifths of them in
  `source` or saved segments. It was [measured again](#under-overload).
- By reading: a run that is throttled during a wait keeps the wait's priority for that job. A viewer who begins to play on its fragments ends that, and so can stall within the
  segment instead of after it.

### Under overload

`evening-overload` on six scaled hosts, with a byte divisor of 64. The variants ran one after the other on four cores of a loaded machine, on seeds 81001 to 81003. No run had a violation or an unserved wait. Seconds, p50 / p99 (count):

| | Whole | Streamed |
|---|---|---|
| Cold | 0.02 / 0.67 (543) | 0.03 / 0.77 (548) |
| Their p99 by seed | 0.67, 0.68, 0.66 | 0.84, 0.48, 0.60 |
| Approximate seeks in a transcode, p50 | 0.28 (94) | 0.18 (99) |
| Exact ones, p50 | 0.44 (40) | 0.36 (40) |
| Stalled seconds by seed, of about 118,000 | 0, 0, 0 | 0.54, 0, 0 |
| Refusals; the proxies' CPU seconds | 41; 928 | 41; 932 |

The first streamed run was the only one without a raised priority over the machine's other work, and its warm p99 was 0.39 s. It has the three stalls and the longest wait, 1.98 s. So these runs show no cost of streaming under overload, but
cannot exclude a few stalls.

## The player

A streamed response is no measurement of the link, so the player asks for one only within 2 s of the playhead. A manual switch discards the old buffer once the new
rendition looks fast enough, and a first fragment made a slow encoder look three times faster. So the player triples that time, and if the result is too long it
waits for the segment's end as before.
