# Plain links

## Problem

Stock players make no statements, probe renditions that they never play, and react badly to refusals. They must play
and seek on a host with one encoder without losing a frame. Measured with FFmpeg 5.1, mpv 0.35 and VLC 3.0 on a 100 s
H.264 and AAC film of 2,400 frames, one run each.

## One video rendition per link

FFmpeg reads two segments of every rendition before it plays, and hls.js takes a hold for low bandwidth and drops to
the lowest rendition. From requests alone, a probe and a switch look the same until later, so any adapter for the whole
ladder needs a timer, and must either encode for the probe or refuse what may be a switch. That design was not built.
A link lists one video rendition, which removes probes altogether. The cost is that stock players do not adapt quality.

## No dithering without a timer

Audio and video requests arrive separately and can disagree: after a seek, hls.js asks for the audio and subtitle
segments before the video's. The adapter lets any unsaved segment steer, but never away from a request that is still
held. A player that really seeks closes that connection, which frees the playhead at once. Every reposition therefore
yields a segment or follows a disconnection.

## FFmpeg and mpv could not seek

The wrong guess was that correct HLS is enough. After any seek, libavformat's MP4 demuxer keeps the sample offsets of the
previous fragment and reports `Invalid NAL unit size`. This is a known defect of the player, fixed upstream in late 2024.

| Frames after a seek | HLS with fMP4 | DASH with the same segments |
|---|---|---|
| `ffmpeg -ss 50` (1,200 expected) | 0 | 1,200 |
| `mpv --start=90` (240 expected) | 0 | 240 |

Remuxing to MPEG-TS would keep the link pure HLS. It was not built: it needs a muxer in the host or a process per
segment, and the served bytes would no longer equal the reference. libavformat's DASH demuxer seeks correctly and is
selected by content, so these two players get a DASH manifest from the same URL.

VLC seeks in the HLS playlist. It seemed to lose the last 5 frames, but that was its MPEG-TS muxer in the test; its raw
output has them all.

## Refusals

FFmpeg skips a segment after a 503 and still exits 0. The adapter therefore retries refusals itself, and ends a hold
with a redirect to the same URL. With the swarm paused past the hold timeout, all three players deliver every frame.
