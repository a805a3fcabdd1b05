# Where the time of a slow transcode goes

## Problem

With [streamed fragments](streamed-fragments.md), the playable fragment still took 0.71 of fd916d25's time at p99, and the last byte 0.83 at p50. The goals are 0.6 and 0.75.
In a fleet, the slowest transcodes take 3 to 5 s, and are exact seeks and switches in 2160p HDR.

## Phases

One host with a kept film and the viewer of `bench/cold_seeks.py`, on four EPYC cores. Temporary code in the worker logged the wall clock and its CPU clock at each boundary. The machine was
heavily loaded, so all of them ran under `chrt -r 1`. Without that, the same pre-roll got 1.0 to 2.0 cores. Each cell is the median of seven seeks, in milliseconds (busy cores).

*Typical* is an exact seek into 720p, to the 13th frame of a segment with 2 s of pre-roll. *Slowest* is one into 1080p, to the 30th of 31 frames after 8.1 s of pre-roll, which is the end of the longest
keyframe interval and so the slowest 1%. The figures include the changes below, except for x264's partitions.

| Phase | H.264, typical | H.264, slowest | HEVC, typical | HEVC, slowest | 2160p HDR, typical | 2160p HDR, slowest |
|---|---|---|---|---|---|---|
| Statement, planning and queue | 3 | 3 | 3 | 3 | 3 | 3 |
| Reading the source, and decoding the audio | 6 (0.9) | 11 (0.8) | 5 (0.9) | 8 (0.7) | 8 (0.8) | 14 (0.8) |
| Opening the decoder | 2 (2.5) | 4 (2.5) | 2 (2.4) | 4 (2.3) | 4 (2.3) | 6 (1.9) |
| Pre-roll | 67 (3.8) | 323 (3.8) | 126 (3.6) | 445 (3.7) | 538 (3.5) | 1,657 (3.7) |
| Three frames, their filters and the size probe, and opening x264 | 20 (3.0) | 17 (3.8) | 19 (3.0) | 20 (3.4) | 44 (3.3) | 58 (3.4) |
| Decoding, filters and x264, to the first fragment | 36 (3.9) | 50 (3.8) | 34 (3.9) | 57 (4.0) | 122 (3.9) | 136 (4.0) |
| The same, to the target's fragment | 73 (3.9) | 220 (3.9) | 78 (4.0) | 237 (3.8) | 220 (3.9) | 496 (3.8) |
| Delivery | 3 | 2 | 5 | 2 | 6 | 2 |
| **The wait** | 213 (3.5) | 634 (3.7) | 277 (3.5) | 771 (3.7) | 949 (3.6) | 2,351 (3.7) |
| **The limit: the worker's CPU time over four cores** | 190 | 590 | 240 | 710 | 850 | 2,170 |
| The last byte | 239 | 638 | 299 | 775 | 1,018 | 2,354 |

The slowest waits are within 9% of the limit. They are last because they have more work: 97 reference frames of pre-roll, and then a whole segment. Cores are idle only while the audio is read, and where
a frame thread waits for the rows of its reference. So opening x264 during the pre-roll, which I had expected to matter, can save at most a few milliseconds.

Shares of the CPU time before the changes, by `perf`, for a segment at a keyframe / at the end of a long interval:

| | Decoding and audio | Scaling | Tone mapping | x264 | Kernel and libc |
|---|---|---|---|---|---|
| H.264 to 720p | 36 / 64% | 13 / 6% | | 32 / 15% | 17 / 13% |
| H.264 to 1080p | 28 / 54% | 0 | | 58 / 33% | 13 / 12% |
| HEVC to 720p | 51 / 74% | 7 / 3% | | 24 / 12% | 17 / 10% |
| HEVC to 1080p | 39 / 59% | 4 / 2% | | 47 / 24% | 9 / 14% |
| HDR to 1080p | 52 / 75% | 7 / 3% | 13 / 6% | 18 / 9% | 10 / 6% |

## Each change by itself

Workers alternated on the same segments, and each figure is the better of two runs. Equal workers differed by up to 5%.

| Change | Gain | Bytes |
|---|---|---|
| The allocator keeps freed memory, in one arena | 2 to 11% of the last byte in 720p, and 8 to 25% in 1080p. A worker's resident memory rises by 30 to 100 MB | The same |
| A streamed job reads in bulk | The audio comes first, and read the whole keyframe interval in round trips of 16 KiB on 0.7 cores. That phase of the slowest waits fell from 58, 43 and 122 ms to 11, 8 and 14 | The same |
| Tone mapping takes a cell's eight corners in one vector | From about 17 to 4 ms a frame of 1080p | The same |
| libswscale without AVX2's gathers | From 3.7 to 2.1 ms a frame, from 8-bit 1080p to 720p. Not measured on Intel | The same video |
| A vector loop from 10 to 8 bits at the same size | From 2.1 to 0.2 ms a frame of 1080p | The same |
| No intra 4x4 partitions in P-frames | 2 to 6% of the CPU time and +0.04 to +0.06 dB on the benchmark's footage. On sharp footage (a phone's clip, a screen recording, `testsrc2` and `mandelbrot`) nothing, and -0.02 to -0.04 dB | New |

[An earlier trial](x264-settings.md#tried-without-gain) of the allocator had found no gain, on another machine. In FFmpeg 7's source, the flag that disables gathers also selects floating-point transforms, and it was set
on some processors with the same profile id. It is now set on all.

## Tried without gain

| Idea | Result |
|---|---|
| Our own bicubic scaler, vertical pass first, in portable 128-bit vectors | 2.5 ms for 1080p to 720p, and 8.7 ms for 2160p to 1080p against libswscale's 6.4. I had calculated 1.0 and 2.7. It would need AVX2 and a dispatcher, for about 3% of a segment |
| `zscale` | 1.1 and 4.5 ms. It picks AVX-512 code by itself, and neither that nor zimg's version is in the profile |
| Keeping freed memory in several arenas | The same time, and up to 650 MB instead of 300 |
| Transparent huge pages for the heap | About 3% more. A fault may have to compact memory, and a host's memory is full of cached films |
| Five or six decoder threads | 0 to 8% less with a long pre-roll, up to 17% more at a keyframe, and 100 MB more in 2160p |
| A decoder's lead of three frames | Within the noise |
| x264 without `8x8dct`, CABAC, the deblocking filter or any partition | At most 7% of the CPU time, for 0.17 to 0.61 dB |
| x264 without `mbtree` and its lookahead | The first fragment 6 to 17 ms sooner; 32% more bytes in 720p, and -0.64 dB in 1080p |
| `weightp=0`, `psy=0`, `asm=avx512` | At most 2% |

## Together

On an idle machine, [the playable fragment](../docs/performance.md#cold-waits-with-x264) took 219 / 742 ms against fd916d25's 490 / 1,127, and the last byte 390 / 881. So the ratio at p99 fell from 0.71 to 0.66, and
that of the last byte at p50 from 0.83 to 0.79. Both still miss, and the gain is smaller than the single workers above had suggested. I did not find out why.

| Seed, 108 waits each | Playable, fd916d25 | Playable | Last byte |
|---|---|---|---|
| 94101 | 506 / 1,222 | 222 / 742 | 390 / 881 |
| 94102 | 469 / 1,049 | 213 / 733 | 381 / 869 |
| 94103 | 514 / 1,045 | 217 / 649 | 401 / 842 |

A ratio of 0.6 is 676 ms. With no idle core at all, 742 ms would become about 685, so it needs less work and not more overlap. The same comparison for 2160p HDR did not finish within the 270 s that I had allowed
a round, so HDR has only the medians above.

## What stands in the way

The pre-roll is half to 70% of the slowest waits. It is FFmpeg's decoder on 3.7 of four cores, and runs no filter. Every frame of it is a reference, so none can lose its loop filters without changing the segment.
More hosts do not help, because each frame needs the one before. These remain, and none was built:

- **Skipping reference B-frames that no later frame uses.** They are half of the pre-roll's frames. The benchmark's HEVC films would allow it, because x265's two fastest presets use one reference. Its usual presets use
  three or more, so it would improve the figure and few real films.
- **Skipping non-reference frames in MPEG-TS, and in HEVC with temporal layers.** Those films still decode every frame of the pre-roll.
- **Starting at a seek point.** It removes the pre-roll, but the target is the client's choice: a seek with a tolerance does it, and a stock player names its segment.
- **[Preparing the ladder](idle-preparation.md).** For 2160p HDR this is the only way to a wait under 1 s on four cores: 8 s of pre-roll alone are 6.1 core-seconds.

The simulator's cost model was not changed. Its pre-roll is still right, and its segments are now too costly.
