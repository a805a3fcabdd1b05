# HDR and surround sound without transcoding

## Problem

A 2160p HDR film had no `source`, so one viewer took a whole host in 720p, and a seek up to 4.4 s. Dolby Vision 5 was refused even
for its original link. Every track became stereo AAC, which was two thirds of what a `source` viewer cost.

## Where the second audio rendition lives

| Option | Verdict |
|---|---|
| More entries in `FilmInfo::renditions` | Every video job would make them as companions, menus would list each track twice, and a host of the previous release would put AC-3 into its stereo group |
| The copy replaces `audio-N` if it is AAC | Breaks the documented format of that rendition, and one damaged frame ends playback in a browser with nothing to fall back on |
| A list of its own, `alternate_audio` | Chosen. Code that does not know it sees stereo |

DTS, TrueHD and FLAC become AC-3, not AAC 5.1. AC-3 passes through a TV to a receiver, and its encoder keeps no state but the overlap
of 256 samples, so it needs none of [the AAC encoder's](audio-joins.md) priming and dither. The price is that Chromium and Firefox on
Linux get stereo for those tracks. The two were not compared by ear or by time.

## Copying frames

Segments are made independently, so each frame must belong to one segment by its timestamp alone. Matroska rounds timestamps to
milliseconds, libavformat truncates those within a lace, and those before a seek point are only inferred. So frames are numbered on a
grid from the track's first, and the output has the grid's times.

A frame that cannot be copied is encoded from the decoder's output. One path thereby covers gaps, a track that ends early, malformed
frames, a change of codec and the 5.1 transcode, with no table of silent frames.

The first check for a stretched track was whether its last packet lies on the grid. The first test film, 9 s stretched by 25025/24000,
drifted by 12 frames to within 1.5 ms and passed. The first 50 ms are now checked too. A stretch of 1.001 still passes about one time
in ten; its segments then leave the grid and are transcoded, which costs CPU but keeps the sound with the picture.

Probing the first packets with the ordinary seek made indexing of MPEG-TS read 9% more than its test allows. It now reads where
measuring the track has read already.

A timestamp in MP4 cannot be negative without an edit list. Dropping every frame that begins before the film would lose 27 ms of
FFmpeg's AC-3, which begins at -5 ms; keeping all would make AAC 21 ms late. A frame is kept if most of it is inside.

## Boxes

libavformat 5 writes `dvcC` only in an unofficial mode, and `dac3` and `dec3` only after it has seen packets, without Atmos. Its
side data API differs in version 7. So it writes a plain init segment, and the sample entry is edited. A test compares `dac3` and `dec3`
with the muxer's.

FFmpeg's HEVC decoder forgets a transfer function that only the container states. The test for `source` showed that the ladder
did not tone-map such a film either, so both now take the container's.

Dolby Vision 5 could be transcoded by applying its reshaping curves, which FFmpeg exports. Without a real stream or decoder to compare
with, wrong colours would go unnoticed, so it is refused. Profile 7 could be converted to 8.1 by rewriting each RPU; the same holds.

## Players

Chromium and Safari tone-map HDR on an SDR display, which would save the costliest transcodes, but no API says whether a browser does.
The library therefore needs an HDR display.

H.264's open GOPs had no `source` because Chromium takes only IDR pictures for keyframes. That took it from every other player too. The
film now has a flag, and only Chromium avoids it. Firefox seeks in it.

The library appends a frame of silence so that the picture need not wait for the first audio segment. Doing that with the stereo init segment
was rejected, because a browser may fix its output layout at the first configuration. It makes silent AAC in the copy's own format, and
none for AC-3.

mpv chose a dub over the default track once tracks differed in bit rate, because it takes the highest `bandwidth` of a DASH manifest.

## The bit rate of `source`

`BANDWIDTH` counted the other tracks and assumed that the shortest segment held its whole keyframe interval, so it could be ten times
too high. HLS defines the peak over runs of half a target duration or more, which whole intervals give. For Matroska, mkvmerge's
statistics tags are used if they add up to the file, since FFmpeg copies stale ones. Otherwise the audio is rated from the bytes that
indexing has read, and from six further samples only if it takes over 30% of the file.
