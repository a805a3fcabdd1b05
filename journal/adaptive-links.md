# Adaptive links

## Problem

A link had one rendition. When the bandwidth fell from 12 to 2.5 Mbit/s for two minutes, hls.js froze for 42 s and Shaka for
54 s. [The earlier design](plain-links.md) had avoided the ladder because a probe and a switch look the same when they arrive.

## What players do

hls.js 1.7.5 and Shaka 5.3.8 are from their source, ExoPlayer from its load error policy. AVPlayer is from third parties'
reports, and was not run.

| Player | Probes | Abandons a transfer | Gives up on a held request | Leaves a variant after |
|---|---|---|---|---|
| hls.js | With `startLevel: -1`, the lowest variant's first segment | After half a segment's duration, if the rest would outlast the buffer. A hold counts as a slow transfer | 10 s | A 4xx at once, a 503 after 32 s of retries |
| Shaka | No. It has two segments in transit | At a switch, if the new segment is smaller or in time | 10 s without a header | Two failures, for 30 s |
| ExoPlayer | No. An up-switch can replace buffered segments | No | 8 s | 403, 404, 410, 416, 500 or 503, for 60 s; not 429 |
| AVPlayer | Loads a new variant over film time that it has | Yes | 3.5 s to one target duration | An HTTP error |
| libavformat | Two segments of every variant | No | Never | Never; it skips the segment |

So real switches and probes differ in what they ask for: a switch needs film time that the player lacks.

## Options

| Option | Verdict |
|---|---|
| Follow every request | A probe takes the encoder from the rendition that is playing, and a hopping player restarts it for each segment |
| A playhead per rendition | A probe starts a second encoder |
| Refuse the first request of a rendition, and follow the retry | ExoPlayer and Shaka exclude the variant instead of retrying |
| Hold every switch until the old rendition has been silent for a segment | hls.js takes 2.5 s of hold for a slow connection and drops further |
| Answer with the playing rendition's bytes | They need another init segment, and are not the reference |
| Classify by film time, and delay only doubtful requests, within the buffer | Chosen |

The delay is bounded by half of the estimated buffer beyond 6 s, so a wrong guess costs no stall. The estimate errs low: its
clock starts when the second entry is requested, and it excludes the two entries that may be in transit. Shaka is the reason
for two.

A probe was first followed after one entry's time without a request. The simulator's stock viewer, which often loads two entries
every 4 s, then had 28 probes start an encoder in `stray-probes`. The silence now lasts two entries. That costs a player which
discards its buffer at a manual switch 2 s more; if the segment is saved, it costs nothing.

The main defence against hopping needs no delay. An encoder runs 40 s ahead, so the rendition that a player has left has saved
segments, and those do not pull the playhead back for 10 s. Each visit of the encoder builds a lead for the next hops.

The statement of a switch names `needed_from_s`, as the player library's does. Without it the new run would begin at the
playhead, and encode up to 20 s that the player has.

## Which variants

Players take a higher `BANDWIDTH` for a better picture. Beside a source of 3.3 Mbit/s, the 1080p transcode declares 5, so every
fast player would have chosen a worse picture that costs 1.8 cores. Such transcodes are omitted if the source is H.264.
At first only the means were compared. A steady source of 1.06 Mbit/s then declared a lower peak than its own 360p transcode, which therefore was the best variant.

The transcodes could be listed in keyframe intervals like `source`, so that all variants align. A cold seek would then wait for
up to 10 s of encoding. The three players that were run switch by time, and need no alignment.

Pairing `source` with a copied audio track and the transcodes with stereo would save an audio encoder, but each switch would
change the audio group, and Shaka keeps to one channel count. Every group goes with every video.

## Stalls

Links' statements went from `playing` to `waiting` at every cold seek, and never on a slow connection, so the metrics counted
the wrong things: 4.5 s of 96 s. The end of a response's transfer would be the best evidence, but the socket's buffer and any
reverse proxy hide it. The time of the next request does not depend on either. Its weakness is that a pause looks like one
slow transfer, hence the rule of two late neighbours.

In the benchmark the estimate was 8.67 s for a freeze of 8.6 s, and 1.1, 2.7, 2.6, 2.9 and 1.4 s for 1.6, 2.4, 2.1, 5.4 and 2.2 s.
It reported nothing for Shaka, and up to 1.1 s for GStreamer, which did not freeze: it buffers for longer before it starts than the
estimate assumes.

## Results

In virtual time, with an encoder at three times real time, a player that changes between two renditions every one, two or three
segments for 600 s makes 300, 150 or 100 hops. With a buffer of 10 s the encoder started 21, 51 and 35 times, and with 30 s 29, 51
and 35 times. No run stalled.

[The benchmark](../docs/adaptive-links.md#freezes) ran at load averages of 66 to 280, so x264 often had less than real time at 1080p.
With the previous release's default link, hls.js froze for 23.3 s and Shaka for 20.5 s (one run each, two at once).
The aim of at most 1 s more than nginx held for Shaka and GStreamer, and not for hls.js:

- With three runs on four cores it froze in every run. It went up to 1080p with a few seconds of buffer, and the encoder changed 6 to
  18 times. A likely cause, not confirmed: saved segments of a lower rung raise its estimate, and the next rung is cold.
- With one run at a time it froze once in four, for 8.6 s. The cause is unknown, because the benchmark keeps no request log.

GStreamer fills its buffer before it starts, at the speed of the encoder, and takes each hold for the connection's rate. Starting every
kept film on `source` might avoid both, but its first keyframe interval takes 7 s at 12 Mbit/s.

## On idle cores

The benchmark now traces each request and its hold. With four idle cores for each run, hls.js froze in none of 24 runs and Shaka in none of 20,
without any change to the policy. So hls.js's freezes on the overloaded machine were most likely x264 below real time. GStreamer froze in 2 of 20.

The trace of the longer freeze had a request that was held for the whole 7 s, after switches 0.3 s apart, and a repeated subtitle request right after it.
A subtitle request waited for its picture in the rendition that the link had at its arrival, which nobody makes after a switch. As a held request it also
pinned the playhead, and another track waited 4.4 s behind it. The wait now restarts at each switch. The trace of the other freeze was not kept.

| Symptom | In one trace each, on a busy machine |
|---|---|
| GStreamer starts after 9 to 11 s | It stays paused until its buffer is full, and had requested segment 15 by 10 s. The first hold, 0.8 s for 285 kB, sends it to 480p and 360p, each with a new run. The encoder then made a segment every 0.5 s |
| Shaka stays low | It starts at 360p. Its first 13 segments of 70 to 100 kB were each held for 0.2 to 0.6 s, which looks like 2 Mbit/s. Later ones took 0.09 s, but it moved to 480p only after 19 s |

Both need the encoder to be ahead of the player's first requests; the later sections have the outcome.

## GStreamer's start was the subtitles

I had blamed its buffer. Its source says that it starts at 1.5 mean segment durations, 1.8 s here, and its log showed video and audio above that after 2 s. The subtitle track was at 0%.
GStreamer always selects one, outputs the current cue whole, and then counts only what follows the cue's end. The test film's cues last 20 s, and each subtitle request waited for its picture.
The subtitles of a kept film are now extracted at once: 12.2 s became 2.9 s, one run each. The same mechanism can pause it in mid-film, which would explain its two freezes.

That holds only with copied audio. GStreamer has two connections to a host, and transcoded stereo is held like the video, so the subtitle requests queue behind both: 8 to 11 s again.
Not tried: cutting cues at the segment's end for GStreamer, longer subtitle entries, or extracting a kept film's stereo track without a run.

## Streamed fragments for links

A prototype sent every held segment of a link fragment by fragment. Median seconds from a seek, 8 seeks each, in alternation on a machine with a load of 40 to 190:

| | hls.js | Shaka | GStreamer | mpv | VLC |
|---|---|---|---|---|---|
| Whole segments | 1.04 | 2.03 | 2.68 | 0.96 | 5.88 |
| Streamed | 0.95 | 1.61 | 2.67 | 1.13 | 5.72 |

The starts did not differ either. hls.js and Shaka append only whole segments and GStreamer needs one and a half, so only the transfer overlaps the encoding; the differences are within the noise.
A streamed response that fails is reset, after which FFmpeg skips the rest and nginx cannot try another host. Links therefore do not stream, and the prototype was not kept.

## Holds as bandwidth

| Option | Why it was not built |
|---|---|
| `CMSD-Dynamic: etp`, which Shaka averages with its own estimate | Behind nginx a host does not see the connection's rate, and too high a guess causes freezes |
| `CMSD-Dynamic: rd`, the hold itself | Shaka parses it, and its estimator does not use it |
| Answer a finished hold with 503, which GStreamer repeats after 10 ms with a new timer | It depends on one version's retry rule |
| Start the first variant's encoder when the link is made, as a link with one rendition does | It is why hls.js started 0.5 s sooner with fd916d25. Shaka and VLC begin with other variants, and would discard the work |

## Waits of five players on a busy machine

Seconds until the picture moves, at 20 Mbit/s and 40 ms (`bench/link_waits.py`). Each cell has the range of 2 starts, and then the median and maximum of 8 seeks.
The films are kept 1080p H.264 with nothing saved, copied audio, and keyframes up to 10 s apart. Host and player shared four cores of a Xeon with a load of 30 to 200, so
small differences mean nothing. fd916d25's link is one transcode, which it starts when the link is made.

| Film | Player | Playhead | fd916d25 | nginx, all saved |
|---|---|---|---|---|
| 8.8 Mbit/s | hls.js | 1.1–1.4; 1.0 / 3.1 | 0.7–0.8; 1.5 / 3.2 | 0.5–0.6; 0.6 / 0.8 |
| | Shaka | 0.7–1.1; 2.0 / 3.5 | 0.5; 2.3 / 4.6 | 0.3; 1.2 / 1.6 |
| | GStreamer | 2.7–2.9; 2.7 / 6.7 | 7.6–8.6; 6.6 / 9.7 | 6.3; 5.3 / 6.5 |
| | mpv | 1.3–1.4; 1.0 / 1.7 | 1.2–1.5; 1.3 / 2.2 | It cannot seek |
| | VLC | 2.2–2.5; 5.9 / 7.6 | 1.8–2.4; 6.2 / 8.1 | 1.6–1.7; 5.5 / 7.4 |
| 3.3 Mbit/s, three runs at once | hls.js | 2.3; 2.4 / 4.0 | 0.8–1.0; 1.8 / 2.4 | Not run |
| | Shaka | 1.1–1.3; 2.3 / 5.1 | 0.6; 3.7 / 4.6 | Not run |
| | GStreamer | 2.6; 2.6 / 4.1 | 11.6–18.5; 7.4 / 12.2 | Not run |
| | mpv | 0.8–0.9; 0.7 / 1.9 | 1.4–1.5; 1.8 / 2.2 | Not run |
| | VLC | 2.0–2.1; 2.7 / 4.2 | 2.2–3.0; 3.7 / 10.1 | Not run |

## Clipped cues for GStreamer

| Option | Verdict |
|---|---|
| Longer subtitle entries | Each track's threshold is 1.5 of its entries, so it still needs several requests, each behind a held one |
| Make a kept film's stereo track without a run | It frees a connection, but audio requests could no longer steer, and a film that is not kept gains nothing |
| Cut each cue at its segment's ends, as the DASH manifest does | Chosen, for GStreamer alone: RFC 8216 requires a cue's whole time in each segment |

With transcoded audio and cues of 20 s, in alternation on a busy machine, it started after 7.8, 6.2 and 6.4 s before, and 4.2, 2.9 and 3.0 s after. In 20 runs on an idle one it started after 3.4 s.
With the film of one clip, both builds took 2.8 to 3.6 s, which I first took for no gain; only the film of several clips shows the delay.

What is left, in one trace of 3.7 s: 1.3 s until the first segment in 720p; 1.1 s for a new run in 360p, because that hold looked like a slow connection; and 1.2 s in which each subtitle request
still waits for one held request. With prepared starts it takes 1.8 s.

## Where hls.js's start goes

It starts 3.1 to 3.6 s after loading at 12 Mbit/s, where fd916d25's link took 0.8 s. The first keyframe interval has 4.1 MB, which take 2.75 s, and nginx needs the same 3.2 s. So the host adds nothing, and
only a smaller first entry can help.

| Option | Why it was not built |
|---|---|
| List the first interval by segments, and redirect a switch or seek into it to a pre-roll | Shaka sets its timestamp offset from each entry's first sample, and hls.js does so once they differ by an entry's duration (both from their source). A pre-roll would shift the picture against the sound |
| One segment, and then the whole interval as the second entry | The 2.75 s would come during playback, with 1 s of buffer |
| Begin with a transcode | Each start would take an encoder, at 480p in this film, and the switch to `source` would then need the whole interval with a short buffer |
| Start the encoder when the link is made | It helps only links that begin with a transcode. Prepared starts already give those 0.6 s, and Shaka 0.4 s and 1080p |

Shaka's gap on this film, 1.2 against 0.6 s, was mostly the machine's load: 0.6 s on an idle one. It takes its first sample from the request to the first 16 kB, weighted by that time. The holds of its first
segments weigh about 3 s, a later segment 0.1 s, and the slower average has a half-life of 5 s of transfer. No header or padding hides a hold from it.

## Freezes on a busy host

With three runs on four busy cores, hls.js froze for 8.2, 4.0 and 8.1 s, all within about 20 s of the start. I had blamed x264 below real time, but 720p kept up: holds of 0.3 to 0.7 s for segments of 1 to 2 s. hls.js subtracts its
usual time to the first byte, so it measured 12 Mbit/s and asked for 1080p with about 2 s of buffer. The encoder followed and began with a pre-roll. The player gave up after 1 to 1.7 s and fell to 360p, which needed
another pre-roll of 1.5 to 2.2 s. Then it tried again.

| Option | Why it was not built |
|---|---|
| Do not follow an up-switch with a short buffer | The player still gives up, and falls to 360p instead of the rendition that is being made |
| Refuse it | hls.js never tries a refused variant again (`errorPenaltyExpireMs` is 0), so a busy minute would cost the film its quality |
| Pace held responses until the buffer is 6 s | Not tried. It would keep the player's estimate below the next rung, and Shaka lower for longer |
| Keep the decoder when a run changes its rendition | Not tried. It would remove the pre-rolls, which are probably most of the freeze |

## After a lost site

| Fault | Cause | Change |
|---|---|---|
| A run that nobody needed | A playhead that had yet to follow saved segments moved with the player in its old rendition, and so passed its run's cursor | It makes no statement until it follows, and a timer follows a player that pauses meanwhile |
| A stalled player's switch was delayed | One late request with over 6 s of buffer counts as a pause, which keeps the buffer. After a timeout of 10 s it was a stall | A second clock assumes no pause, and limits the delay of any request that the player may need. Probes use the first |
| A playhead paused for a moment after each long hold | Its idle time counted from the statement before the hold | It also counts from the hold's end |

My first version released the encoder whenever a player replaced its request with `source`. In a scaled run `source` is the lowest variant, and a player that abandons a cold transcode after 1 s would have restarted
it at every segment. Only a return to a higher `source` does so now.

The change from `source` to 360p is not fixed. The simulated player counts its timeout as a slow transfer, which hls.js does not do without a first byte. Real players change less often: hls.js in none of 4 hangs but in the one
kill, Shaka in 1 of 4 hangs. That was too little evidence to change the model. A host cannot tell such a switch from one for a slow connection, and refusing it would cost a stalled player time and hls.js the variant.
