# Cutting the timeline at keyframes, and choosing seek points

## Problem

On an ordinary release (keyframes 1 to 10 s apart, 2 MiB pieces) at twice the bitrate, a piece takes 2.5 s. A segment of a
fixed 2 s grid needs everything from the preceding keyframe, which is two pieces at the median and four at p99. The
scheduler was within 0.3 s of that floor, so the floor had to move.

## Where the cuts live

| Option | Verdict |
|---|---|
| Keep indexes nearly linear in time: give the keyframe at t the index round(t / 2) | Deadlines and old clients would be right to within 1 s with no new data anywhere, but segments of up to 4 s make exact seeks slower. Not built. |
| Cuts in the catalogue | 4,500 numbers a film, on every host and in etcd |
| Cuts in the media index; the catalogue has only their count | Chosen |

A catalogue record's timeline throws if asked for a boundary, so it cannot give a uniform answer silently. An edge loads
the cuts only for playlists, plain links and unsaved segments, so a saved segment is served even if the index is
unreachable. Deadlines are still `first_deadline + (start(i) - start(first)) / rate`. Rounding that difference once made a
demand's deadlines shift by a nanosecond when it was clipped to a run, which a property test found; each term is rounded
by itself now.

## How to split a keyframe interval

At 2 MiB the wait is one piece or two, so p99 is decided by one number: the share of seeks for which no candidate's first
segment lies within one piece. It must be under 1%. The other cost is the stall while the second piece arrives, which is
avoided only if the first piece holds 2.5 s of whole segments. A model (3,000 to 9,000 seeks a cell, ±15 s, nothing fetched,
0.25 s of look-ahead for audio):

| Parts after a keyframe | Segments in 7,400 s | Seeks that need two pieces | Mean stall per seek |
|---|---|---|---|
| Equal, round(length / 2) | about 3,700 | 1.9% | 0.12 s |
| 2 s, remainder last | about 3,700 | 1.4% | 0.14 s |
| Equal, at least 2 s | | 4.0% | 0.08 s |
| Equal, at most 2 s | 4,347 | 1.0% | 0.12 s |
| 1 s, then about 2 s | 4,347 | 0.0% | 0.15 s |
| 1, 1, 1 s, then about 2 s | 5,406 | 0.0% | 0.06 s |
| 1.33, 1.33 s, then about 2 s | 4,529 | 0.3% | 0.07 s |
| 1.5, 1.5 s, then about 2 s | 4,302 | 0.3% | 0.09 s |

The first guess, equal parts, misses p99 by itself. The second, 1.33 and 1.33 s, ignored two things that the real clients
then showed: a real file needs bytes on both sides of a segment (0.4 s before, 0.5 s after), and the second piece completes
about 0.3 s late. With those (6,000 seeks a cell):

| Parts | Segments | Two pieces | Mean stall |
|---|---|---|---|
| 1.33, 1.33 s | 4,501 | 1.6% | 0.29 s |
| 1, 1, 1 s | 5,363 | 1.3% | 0.25 s |
| 1, 2 s | 4,300 | 1.3% | 0.39 s |
| **1.15, 1.7 s** | 4,392 | 1.4% | 0.31 s |
| The same, with only 0.3 s on each side | 4,392 | 0.7% | 0.23 s |

So no cut brings a real file with 2 MiB pieces at exactly twice the bitrate safely under 1% of two-piece waits or under 1% of
stalls; only fetching beforehand does. The chosen rule costs 19% more segments, each with its own keyframe in the ladder. With 256 KiB pieces it has no stall in the model, whereas a single 1 s part has, because the next 2 s arrive too
late. A film whose keyframes all lie on the 2 s grid keeps that grid, so its indexes mean what they did.

Not built: holding the first segment until a stall is ruled out. It moves frozen time from one figure to the other.

## Choosing

The cost is the predicted wait plus 1.1 times the predicted stall.

The first run of `seek-release` (seed 11, 120 cold waits) had p50 1.97 s but p99 6.0 s, with floors above 5 s, nearly all on the
film with 50 peers. That looked like two-piece choices. It was one piece that the fastest peer lacked: half of the peers hold
60% of the pieces, and one peer can be 40% of such a swarm. The swarm now reports which share of its throughput has each
piece. That gave p99 5.2 s and halved the stalls, from 1.35 to 0.66%. The estimate was then too pessimistic about later pieces: it
added up each piece's time on its own peers, although the others work ahead, so it took two pieces now to avoid an imagined
stall. In a model with such peers (2,000 seeks a cell; p99 of the download, and mean stall):

| Estimate, stall weight | 50 peers | 200 peers |
|---|---|---|
| Sum, 1.5 | 5.03 s, 0.017 s | 3.80 s, 0.019 s |
| Overlapping, 1.5 | 4.23 s, 0.018 s | 3.61 s, 0.016 s |
| Overlapping, 1 | 3.96 s, 0.036 s | 3.52 s, 0.023 s |
| The same, and waits over 3 s count three times | 3.94 s, 0.083 s | 3.43 s, 0.055 s |

## The audio before a keyframe

With a real file and real clients, p50 was still 6.7 s against a floor of 2.6 s. The synthetic films have no audio. In
Matroska, the audio that a seek point begins with is at the end of the preceding cluster: mkvmerge laces eight AC-3 frames
(256 ms) into a block. The worker already skipped most of that cluster, but read its header for the timestamp, and walked
the cluster headers from the preceding keyframe to find it. Those few bytes lay in one or two other pieces.

| Option | Verdict |
|---|---|
| Begin the audio segment later, where its bytes follow the keyframe | A player at the seek point has no sound for 0.3 s, and waits for the previous audio segment |
| Silence in place of the earlier blocks | A dropout at every keyframe in normal playback |
| Begin the segment 0.35 s after the keyframe | The same span of bytes, but `source` cannot start there |
| Infer the timestamp from the video | Wrong by whole frames for open GOPs and joined files |
| Infer it from the audio, which continues in the next cluster | Chosen |

The estimate is good to a few milliseconds, which is enough to select packets but would click at the join. So those packets
are decoded without timestamps, and counted back in samples from the first exact one. The result is accepted only if it puts
the tail's video within 0.1 s of the keyframe, or on the frame grid; after a longer gap, the worker reads the header as before.
The first version always demanded the grid, and one seek of 32 took 6.7 s, at a joint of two appended files. Laced Opus still
reads up to 1.6 s back, because its decoder needs a longer warm-up. The predicted range now includes the tail, so the
choice of seek point accounts for it.

## Prefetch

Plain coarse-to-fine order raises the share of warm seeks evenly, which does little for p99. The stretches in which every
candidate is slow are few, so they come first. In the seek workloads this hardly matters: at twice the bitrate a viewer who
seeks every 12 s never fills its 40 s of run-ahead, so there is no spare throughput.
