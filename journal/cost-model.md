# Calibrating the cost model

## Problem

The simulated encoder had one cost per rung (1, 0.55, 0.35 and 0.25 core), a serial pre-roll, and free audio. On a Xeon, x264 took 1.8 to
3.7 times that. Part of it is the processor, but the ratios were wrong too: 360p cost 37 to 49% of 1080p, because every rung decodes the
source. The planner had its own, different estimate of decoding.

## Measurements

Core-seconds per film second, video only, before [the encoder's changes](first-fragment.md). The films are like those of `bench/codec_films.py`,
from Debian's `cockatoo.mp4`. Xeon A and B are two virtual machines; both were busy, B with a load of about 120 on 32 cores. One run a row.

| Processor, source | 1080p | 720p | 480p | 360p | Pre-roll | Audio |
|---|---|---|---|---|---|---|
| A, H.264 at 8 Mbit/s | 1.81 | 0.98 | 0.81 | 0.66 | 0.20 | 0.025 |
| A, HEVC at 5 | 1.88 | 1.24 | 1.09 | 0.92 | | 0.022 |
| A, 2160p HDR at 16 | 4.64 | 3.48 | 3.46 | 3.14 | | |
| B, H.264 at 0.5 | 1.03 | 0.60 | 0.54 | 0.38 | 0.09 | 0.017 |
| B, H.264 at 8 | 1.38 | 0.97 | 0.83 | 0.64 | 0.11 | 0.023 |
| B, HEVC at 5 | 1.35 | 0.86 | 0.76 | 0.74 | 0.34 | 0.024 |

On a busy machine the start cannot be told from noise: its estimates ran from -0.12 to 0.27 core-seconds. The model's 0.02, and its 7% of serial
work, come from traces on A, where a cold segment kept 3.3 of four cores busy, in the pre-roll too.

## Options

| Option | Verdict |
|---|---|
| A table by codec and size alone | The tests' films are 1080p H.264 at 0.4 Mbit/s, and would have paid for 8. On B that is 0.26 core too much in 360p. |
| One table for each processor | The processors differ mostly by one factor, so that is a setting |
| Decoding by picture size and by bit rate, a cost for each rung, and a factor | Chosen |

The old table became the row of the lightest films, and fixes the unit. That choice fits 480p and 360p worst: the
model is up to a third too low for them, relative to 1080p.

My first fit moved the lightest row to 1.0, 0.57, 0.41 and 0.30. Twelve planner tests failed, whose scenarios fill hosts to the last tenth of a
core. The second put the tests' film at 1.009 in 1080p, and hosts with one core then split its runs, which three tests of crashing encoders do not expect.
The bit rate now counts from 0.5 Mbit/s, the lightest film that was measured.

A synthetic film states its codec, size and HDR in real parameter sets and container labels, so the product's indexer finds them, and the planner
sees what it would see in a real film. A film without `source` states no codec. It keeps the planner's earlier estimate until it has been measured.

## A check on an EPYC

After the fit, `bench/calibrate_encoder.py` ran once on an EPYC, with the predicted rate factor. Core-seconds per film second:

| Source | 1080p | 720p | 480p | 360p | Pre-roll |
|---|---|---|---|---|---|
| H.264 1080p, light | 0.86 | 0.52 | 0.53 | 0.40 | 0.07 |
| H.264 1080p | 1.11 | 0.73 | 0.72 | 0.55 | 0.13 |
| HEVC 1080p | 1.36 | 0.87 | 0.89 | 0.70 | 0.22 |
| 2160p HDR | 3.26 | 2.45 | 2.13 | 1.97 | 0.82 |

That is 0.88 to 1.14 times the model for 720p, 1080p and HDR, but 1.3 to 1.7 times for 480p and 360p of a 1080p source.

## The second fit

The pinned row was the cause: it was chosen so that tests passed, and not from a measurement. The same command on a Xeon (Emerald Rapids, load 80
to 100 on 32 cores, one run):

| Source | 1080p | 720p | 480p | 360p | Pre-roll |
|---|---|---|---|---|---|
| H.264 720p at 4 Mbit/s | | 0.67 | 0.67 | 0.50 | 0.12 |
| H.264 1080p, light | 1.03 | 0.67 | 0.63 | 0.42 | 0.09 |
| H.264 1080p | 1.47 | 0.96 | 0.90 | 0.70 | 0.22 |
| HEVC 1080p | 1.65 | 1.11 | 1.08 | 0.90 | 0.33 |
| 2160p HDR | 4.42 | 3.29 | 2.86 | 2.65 | 1.17 |

It is 1.26 times the EPYC, in nearly every cell. The unit is now their geometric mean, and the constants are a least-squares fit of the relative
error over both tables. A term for scaling from beyond 1080p came out at zero or below, and was removed. Every rung is within 10% of the
mean of the two, which a unit test checks; the pre-roll is within 0.7 to 1.4 of each.

480p costs as much as 720p on both. It has costlier x264 settings, and 854 columns are no simple fraction of 1920.

The planner's tests no longer take their costs from the product. `SegmentJobQueue` gets its cost model as an argument, and they pass the round
numbers for which their scenarios were written. The three tests of crashing encoders state the cores that fit one run.

## Audio in `source`

Every simulated video job paid for an audio track, because a synthetic film has none. Once the simulator's kept films were remuxed on request, an exact
seek in `source` took up to 0.24 s in `short-loss`: 45 ms for each segment from the keyframe on, one after another. The real job of that kind
encodes no audio, and `bench/source_viewers.py` measures 5 ms for it. So only transcodes pay now. This was changed after that run, and it lowers
the warm p99. It leaves out the stereo track of a `source` viewer, about 35 ms for a first segment that nobody has played.
