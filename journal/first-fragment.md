# A sooner first fragment, whose bytes are final

## Problem

A cold wait is codec time on 3.3 busy cores, so only fewer or cheaper frames before the first byte shorten it. Three things kept any byte
from leaving before the last:

- x264 started again if its first three frames showed that the rate factor was too low, in 11 of 18 segments in 1080p.
- A segment above the peak bit rate was encoded again from its first frame.
- A damaged frame discarded the encoder, and the concealing decoder began a new one.

## Final bytes

| Option for the peak bit rate | Verdict |
|---|---|
| VBV | It is reproducible only on one thread, which takes about 50 ms for a frame of 1080p |
| A new encoder from the first fragment that does not fit | It needs a keyframe just where the budget is spent |
| Encode the segment again with the same decisions up to that fragment, and a fixed quantizer from there | Chosen |

x264 and the rate controller are causal and reproducible, so the further pass has the same reference frames, and only its later packets are kept.
x264 lists its zones in the first packet, so the controller gets that packet's earlier size. The quantizer is a zone, because libavcodec passes a new rate factor only together with a frame, and the last frames are encoded in the flush. Zones
also reach 69, where x264 keeps no coefficient, which replaced the repeating of frames for white noise. A fragment is final only if it leaves 0.6 of the
mean rate for the rest.

After damage, the same encoder now continues with the concealing decoder's frames. The earlier ones were intact.

## Predicting the rate factor

The source's bit rate was not tried: a clean remux has more than a grainy encode. The probe is x264 itself, on nine tiles of each of the first three frames.

The first version set the prediction on an encoder that was already open, and lost 0.7 dB. With zones, x264's first frame restores the parameters
that it was opened with. So the first frames ran at 20 while the controller believed 26, and it then overreacted up to 33. The encoder is now opened after the probe.

## Each change by itself

The first seven segments of two H.264 films, played through on four cores of a busy Xeon; one run a row. "Bird" is `h264-1080p` of
`bench/codec_films.py` from `cockatoo.mp4`; "mixed" is four of Debian's sample clips with grain. Times are mean CPU milliseconds until the first fragment /
for the segment, and vary by about 10%. Then come kbit/s and luma PSNR, which are exact.

| 1080p | Bird | Mixed |
|---|---|---|
| Before | 1554 / 1554, 4396, 45.65 | 1379 / 1379, 4630, 43.71 |
| A: the probe, lookahead 3 without its own thread, and a decoder that leads by 4 frames instead of 12 | 580 / 1560, 4344, 45.57 | 623 / 1267, 4576, 43.70 |
| **A with `subme=1`** | 455 / 1201, 4639, 45.45 | 542 / 1075, 4323, 43.67 |
| A with `subme=1` and `aq-strength=0.5` | 446 / 1185, 4426, 45.55 | 516 / 1025, 3666, 43.73 |
| A with `subme=1`, no intra partitions in P-frames, and a probe of two frames | 379 / 994, 4609, 45.09 | 550 / 1066, 3918, 43.54 |
| A with a probe of two frames | 536 / 1420, 4373, 45.61 | 628 / 1232, 4571, 43.61 |
| A with lookahead 1 | 483 / 1421, 4279, 45.49 | 580 / 1163, 4226, 43.42 |
| A with a lead of 2 frames | 510 / 1413, the same bytes | 559 / 1156, the same bytes |
| A with sliced threads | 442 / 1437, 4410 | 493 / 1126, 4730, 43.71 |

| 720p, with a probe of two frames | Bird | Mixed |
|---|---|---|
| Before | 874 / 874, 2416, 46.08 | 989 / 989, 1649, 44.27 |
| A | 394 / 915, 2346, 45.95 | 523 / 998, 1571, 44.11 |
| **A with `subme=1`** | 336 / 812, 2511, 45.88 | 402 / 768, 1680, 44.14 |
| The same with lookahead 6 | 367 / 782, 2547, 45.93 | 482 / 787, 1800, 44.39 |

- Lookahead 3 instead of 6, alone, took 100 ms of CPU time from the first fragment in 1080p, for 0.01 dB. `weightp=0` changed neither time nor size.
- I expected the probe to save a fifth of a 1080p segment. It saved 0 to 8%; most of these segments fit at the base rate factor.
- A weaker adaptive quantization looks free, but PSNR cannot see what it costs in flat areas.
- A probe of two frames would be misled by animation that repeats each drawing.
- A lead of 2 would leave tone mapping, which runs in those tasks, only two threads.
- Sliced threads spent less CPU time before the first fragment, but the segment took longer (945 against 762 ms, and 622 against 584).
- 480p and 360p keep `subme=2` and lookahead 6: their encoding is a small part of the wait.

On all of mixed, `bench/ladder_quality.py` gives the price. 720p lost 0.22 dB, and its bits beyond `veryfast`'s at equal PSNR rose from 2.6 to 12.5%.
1080p lost 0.12 dB with 8% fewer bits. 480p and 360p gained 0.1 dB at the same size.

Cheaper settings only for the segments at which playback starts would have to depend on the film alone. An exact seek or a switch starts at any
segment, so the settings apply to all.

## Pre-roll

It is unchanged. It already skips the frames that nothing refers to, and skipping the deblocking of the others changes the output by where the run began.
A switch cannot take over the running decoder, which is up to 40 s ahead, and from `source` there is none. Letting a switch wait for a keyframe within
the buffer is the player's choice, and was not tried.

## Over HTTP

At this point no fragment left the worker, so a viewer gained only the cheaper segment. `bench/cold_seeks.py` in 720p from H.264 and HEVC, on four EPYC cores of a machine that ran other cases
beside it; one run, in alternation. The 1080p cases timed out. Milliseconds to the last byte, p50 / p99, which at these counts is about the maximum:

| | Waits | All | Exact | Approximate | Switch | PSNR; kbit/s |
|---|---|---|---|---|---|---|
| fd916d25 | 150 | 404 / 951 | 464 / 828 | 331 / 808 | 542 / 968 | 46.18; 2,028 |
| aa5c98d0 | 150 | 365 / 874 | 441 / 874 | 297 / 734 | 503 / 895 | 46.00; 2,109 |
| Jellyfin's command | 12 | 1,183 / 1,855 | | | | |

In both builds, 13 of the 50 exact seeks were followed by a stall, of up to 0.5 s.

[The next entry](streamed-fragments.md) sends the fragments.
