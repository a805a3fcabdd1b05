# Reproducible video and the x264 settings

## Identity

Each segment has a new filter graph and a new x264 with a fixed thread count, `cpu-independent` and no VBV. The decoder is
kept only between segments that begin at the same keyframe, so a continued decoder has seen exactly the packets that a new
one would. Pre-roll skips non-reference frames only where a later frame replaces them, and not in HEVC with temporal
layers.

Damage must fail, because concealment under frame threads depends on timing. By FFmpeg 5.1's source, the obvious
signals do not work: `AV_EF_EXPLODE` also rejects a clean H.264 open GOP after a seek, and `decode_error_flags` is set on
a frame that other threads have already copied. So the decoder's "concealing" log line and the demuxer's error lines are
the signal. HEVC uses `AV_EF_EXPLODE`, and a sentinel in each frame buffer for slices that end early without an error.
98 files with 5 flipped bytes each (7 kinds, 490 segments) gave the same bytes or the same failure by seek and by
playing through.

## Preset

x264 alone, 720p at 2,800 kbit/s, CPU seconds per segment / luma PSNR. "Bird" is upscaled camera footage with grain (3
segments), "phone" is 1080p phone footage (1), "pattern" is testsrc2 with noise (1). Sizes were within 7% of each other,
except without mbtree on the pattern (up to 12% larger).

| Settings | Bird | Phone | Pattern |
|---|---|---|---|
| veryfast | 1.46 / 47.26 | 1.26 / 49.10 | 0.65 / 50.00 |
| veryfast, no B-frames | 1.00 / 47.28 | 0.95 / 49.00 | 0.49 / 49.63 |
| the same, lookahead 4 | 1.00 / 47.26 | 0.85 / 48.91 | 0.47 / 49.55 |
| the same, no lookahead or mbtree | 1.02 / 47.10 | 0.87 / 48.46 | 0.45 / 49.64 |
| superfast, no B-frames | 0.58 / 46.93 | 0.47 / 48.38 | 0.37 / 49.52 |
| the same, mbtree and lookahead 10 | 0.59 / 46.94 | 0.51 / 48.76 | 0.37 / 49.44 |

B-frames had to go anyway: with negative composition offsets and no edit list, FFmpeg's demuxer starts the video 83 ms
after the audio. The choice is superfast with mbtree and a lookahead of 6. A whole cold 720p segment of the bird film, with
audio, fell from 1.73 to 1.37 core-seconds by the preset alone; 1080p takes 1.82, so three such encoders need 2.7 cores.

## Cost of a cold segment

720p with audio from a local 1080p file, four shared cores, 10 seeks each.

| Source | Wall p50 s | Core-seconds |
|---|---|---|
| H.264 | 0.58 | 1.32 |
| VP9 | 0.54 | 1.29 |
| HEVC, 10 bits | 0.62 | 1.40 |
| H.264, 60 fps | 0.62 | 1.52 |
| H.264, keyframes 10 s apart | 0.68 | 1.63 |
| AV1 | 0.75 | 1.44 |
| MPEG-2, interlaced | 0.78 | 1.23 |
| HEVC HDR10 | 0.95 | 1.84 |
| HEVC HDR10, 2160p | 1.72 | 4.23 |

Tone mapping interpolates a table in integers after scaling. The zscale filter was not tried, because it selects
floating-point code by processor.

## End to end

`taskset -c 0-3 bench/real_encoder.py SCENARIO --seed N` on a shared AMD EPYC machine. The host, the swarm and the viewers
shared the four cores with idle-priority work. Every first segment equalled the reference.

| Scenario | Seed | Seeks | p50 s | Max s | Stall s | Frozen |
|---|---|---|---|---|---|---|
| one-viewer | 100 | 20 | 1.88 | 2.48 | 0.1 | |
| one-viewer | 101 | 20 | 1.90 | 3.24 | 0 | |
| one-viewer | 102 | 20 | 1.90 | 2.54 | 0 | |
| twelve-viewers | 100 | 36 | 0.76 | 1.23 | 0 | 2.8% |
| twelve-viewers | 101 | 36 | 0.50 | 0.67 | 0 | 1.9% |

On seed 1, one viewer had a p50 of 4.00 s (5 seeks) with libtorrent's piece deadlines, and 2.28 s (7 seeks) with the
earliest-finish scheduler. In that run the first byte reached the worker only after 1.4 to 2.1 s: the block cache's
first read begins up to 16 KiB before the segment's range, and the scheduler queued it last. It now comes first.

## Tried without gain

- Keeping freed memory in the allocator between segments: 1.73 against 1.78 core-seconds, and 1.03 against 1.00.
- Cheaper scaling. Area averaging saves 0.15 core-seconds per segment but is softer. Dropping `accurate_rnd` saves 0.09,
  but was checked across instruction sets only for plain 8-bit scaling.
