# Audio segments that join without a click

## Problem

Each audio segment has its own decoder, resampler and AAC encoder, or its bytes would depend on where the run began. The
known recipe encodes 8 frames before and 2 after the segment and discards them. Those 8 frames lie before the segment's
keyframe, which in Matroska means another cluster to download.

## Design

- Only 1 leading frame is real. It decides the window shape at the join. The 7 before it are the segment's own samples
  mirrored, which is enough for the rate control.
- Matroska's millisecond timestamps are rounded to the track's frame grid.
- A segment decodes its last 64 ms a second time, exactly as its successor will, and crossfades into that. Both encoders
  then see the same samples at the join, whatever noise substitution, resampler phase or drifting timestamps did.
- Segments first began at the AAC frame after the video boundary. hls.js then requested the preceding audio segment after
  a seek, which no run had planned. They now begin at the frame before it. For the same reason, delaying all audio
  boundaries to avoid the earlier cluster was rejected.

## Coder

SNR in dB within 1,024 samples of 19 joins / of 19 points in mid-segment, from FLAC.

| Signal | `fast` | `twoloop` |
|---|---|---|
| Rising tone, amplitude 0.3 | 77.6 / 77.9 | 41.5 / 43.9 |
| Rising tone, amplitude 0.9 | 9.8 / 9.7 | 35.9 / 35.7 |
| Loud bass with faint noise | 58.5 / 58.3 | 33.9 / 31.3 |
| Transients | 39.0 / 39.0 | 25.0 / 22.9 |

With `fast`, joins are as good as the middle. The second row was a surprise, first mistaken for a fault in the test's
source: `fast` distorts pure tones above an amplitude of about 0.45, apparently because it lowers the step size until
the quantizer saturates. `twoloop` is worse everywhere else and takes 3.6 times the CPU, so at first it encoded only segments
that had a frame above -11 dBFS RMS.

## Downmix and loud tones

The integer downmix was normalized, which put dialogue 7.7 dB below FFmpeg's. It now runs with 18 dB of headroom and no
normalization, and a limiter follows. Its gain depends only on samples within 768 of each other, so both sides of a join agree.

That made loud, unequal channels common in tests, and `twoloop` failed on those: a tone of 0.79 on the left and 0.16 on
the right came out with peaks of 1.24. `fast` saturates only when it has bits to spare, so dither takes them:

| Largest error on a tone of amplitude 0.8 | |
|---|---|
| `twoloop` | 0.62 |
| `twoloop` in constant-quality mode | 0.03, with peaks of 0.95 |
| `fast` | 0.42 |
| `fast`, dither 49 dB below frames above -13 dBFS (chosen) | 0.01 |

Errors up to 0.33, without clipping, remain for 0.2 s after such a tone starts from digital silence; more dither does not
help. Limited pink noise peaks at 0.96 after encoding, white noise at 1.5.

## Layouts beyond 5.1 and 7.1

Nearly half of a 6.1 track was silence. libswresample 4.7 has fast paths for one or two inputs per output and for 5.1 and
7.1; its general loop handles 32-bit integers as if they had 16 bits. Floating-point mixing there would depend on the
processor, and its matrix also drops LFE, height and wide channels. The mix is now a plain loop in a fixed order, with 24 dB
of headroom for 22.2, and libswresample only resamples stereo.

The test found two faults in its own inputs, not in the mix: FFmpeg 5.1 writes 6.1 Opus with a wrong channel order, and
cannot decode its own WavPack with over 8 channels.

A test of MP3 files then showed 50 ms of silence at every join. At 32 kbit/s, which a variable-rate encoder uses in quiet
passages, the bit reservoir reaches back nine frames, and the warm-up covered five. It is now 0.35 s.

## What the encoder costs

AAC encoding is 62% of a `source` job on pink noise and more on a tone. CPU milliseconds per second of audio, on a busy
machine, one run each:

| Options | Tone | Pink noise | Speech | Room |
|---|---|---|---|---|
| As shipped | 54 | 7 | 10 | 14 |
| No intensity stereo | 39 | 7 | 12 | 14 |
| Nor temporal noise shaping | 37 | 6 | 10 | 14 |
| Constant quality 1, at about 85 kbit/s | 10 | 13 | 14 | 9 |

A tone cannot use its bits, so the rate loop encodes each frame up to six times. Only test films sound like that. In the
worker, dropping intensity stereo gained nothing measurable, and constant quality lost up to 8 dB and would need a new bound
on the bit rate. Splitting a segment among threads would repeat 10 frames of priming for each. The options stay; the gain is
in not making the picture wait for its audio.

## Timestamps that drift from the samples, or are coarser than a frame

`mkvmerge --sync 0:0,25025/24000` stretches only the timestamps. The decoder took each 15 ms of drift for a gap: 956 ms of silence
in 28 s of a tone. Now each segment fits a line through its stored timestamps, and resamples by its slope (0 ms).

| Option | Result |
|---|---|
| One scale in the index | Not built: the tail that indexing reads lasts 0.6 s, which gives 0.17%, and 1001/1000 needs better |
| The slope of each segment, snapped to the nearest standard scale | No silence, but phase steps of 1.6 to 3.1 rad at joins: eight laced timestamps cannot tell 25/24 from 25025/24000 |
| The standard scale whose frame grid, counted from the track's first frame, holds every timestamp | Under 0.2 rad for four scales. But ordinary audio that a gap had moved off its grid fitted 1001/1000 by chance (2.5 rad), as did Vorbis |
| The same, if that scale also fits the timestamps at least as well as 1 does | Chosen; all are under 0.2 rad. Any other steady drift gets its measured slope |

Stretched FLAC still had 130 ms of silence in 12 s: its laces last 0.8 s, so a segment has under four stored timestamps. Then the
timestamps that libavformat estimates within a lace count too, but only for a drift above 1.5%.

A frame of TrueHD lasts 0.83 ms and Vorbis moves in steps of 1.3 ms, so one timestamp in milliseconds does not identify a point of
the grid, and joins skipped or repeated a millisecond. The rounding errors of the timestamps of 0.18 s lie evenly around the true time,
so their midrange does. That duration is what the decode for a join covers, so both neighbours compute the same value.
