# Keeping subtitles off the picture's path

## The problem

A video segment was saved together with every audio and subtitle segment of its index. To repeat a cue that began earlier,
the subtitle encoder demuxed the file from that cue's keyframe, up to 10 s back, for each track. On an ordinary release
with three tracks that nobody had selected, the median seek at twice the bitrate took 7.8 s instead of 5.4 s.

Three requirements conflict. A segment is a pure function of the file, so it cannot leave out a cue because its bytes are
slow. A long cue must appear after a seek, so the segment sometimes needs bytes that the picture does not. And the picture
must not wait for them.

## Options

| Option | Verdict |
|---|---|
| Put only the cues that begin within the video's bytes into a segment | Loses every cue that spans a keyframe at a seek, against the HLS rule that a segment holds all visible cues |
| Store long cues in the media index | Each costs a piece during indexing, and an ASS track has hundreds |
| Let the encoder send the video first and then wait for subtitle bytes | The slot blocks, so the next video segment waits instead |
| Make subtitles only on request | A prepared film would need its swarm for subtitles, and every viewer's would cross the owner |
| Make all optional tracks at the owner | One path, but the owner would encode the second audio track of all its films' runs |
| **The encoder makes what is free, and the owner the rest** | Chosen. Only the chosen one was built |

"Free" is decided by trying: the block cache refuses new reads, and a track that hits the refusal is omitted. Its bytes are
therefore exact or absent, whatever the worker did before. In 46 segments after four cold starts on the release film, 5 of
the second audio track (whose lace ends a block later than the default's) and 2 of 138 subtitle segments were omitted. With
their bytes present they came 0.01 to 0.16 s after the picture.

## Reading one cue

libavformat drops the duration and the block offset that Matroska's index has for each subtitle cue, so we parse the index
ourselves, and then know exactly which blocks a segment needs. The block is still read by libavformat, for compression and
WebM's cue format, behind an invented cluster header; the real header can lie in another piece.

The first version gave that cluster an unknown size. FFmpeg rejects this inside a segment of known size and resynchronizes,
so every second read worked by luck. The test that compares sought and played segments caught it.

The index gives a block's offset from the end of that header, whose size is 5 to 12 bytes, so we try each. Checking only the
element ids and the track number was not enough: a test with random cues lost one of about 200, because the two bytes of video
before its block read as the header of a large block group. The sizes and the flags are now checked too.

## A worker that never waits

One `extract` process serves all films of a host, so it must not block on a swarm. A read of bytes that the host has not
buffered ends the job; the host fetches them and runs it again. A cue takes one to three attempts. This needs no timer, and
no check of unverified reads.

## The priority of a selected track

At twice the bitrate, the source of the next D seconds arrives after D/2, and a 2 MiB piece takes 2.5 s. The extra piece and
the next piece of the picture both arrive in time only if D/2 + 5 <= D. So a requested subtitle's bytes are due in 10 s. In a
fast swarm, that costs it nothing.

The release film (two hours, three text tracks, 2 MiB pieces) from 50 simulated peers at twice the bitrate, x264 at 360p, 32
seeks per cell, the three columns running side by side. A cell is the median and maximum wait for the picture in seconds, and the
stalled share of playback.

| Seek | No tracks in the file | Tracks, none selected | One track selected |
|---|---|---|---|
| Exact, uniform timeline | 5.32 / 8.22, 4.0% | 5.34 / 8.16, 4.1% | |
| Exact, keyframe timeline | 5.19 / 9.28, 2.5% | 5.21 / 8.32, 2.5% | 5.22 / 8.29, 2.5% |
| Within 15 s | 2.77 / 3.10, 1.6% | 2.80 / 3.10, 1.6% | 2.80 / 3.11, 1.5% |

The price: the first subtitle segment came 7 to 8 s after the picture in 9 of the 32 approximate seeks and in 1 of the 32 exact
ones, whose pre-roll usually covers the cue. Otherwise it came with the picture. So in a swarm this slow, a short cue that began
in the preceding piece is over before it arrives. Shorter deadlines were not tried.

An earlier run showed no late subtitles at all, and waits of 6 s. The default audio was then reading the preceding cluster's
header at every seek point, which fetched the cue's piece as a side effect.

## Players that wait for subtitles

A player with one clock for all tracks would stall on a late segment, and a refusal can make it drop the track. Serving other
bytes under the segment's URL would break P1. A plain link therefore redirects to an empty file with its own URL. With the
cue's piece missing from the swarm, VLC 3 followed three such redirects, played on, and loaded the later cues' segments.

## Encodings

uchardet is reliable on a file, but a track inside a film offers one cue at a time, and it decoded 8 of 31 short cues wrongly
("Señor" as ISO 8859-10). The track's language now decides among the Latin encodings when there are few bytes outside ASCII.
ICU converts, because glibc's iconv loads its converters from files: `playhead reference` would have succeeded where a
sandboxed worker failed.

## Bitmaps

Burning them in would need an encoder per track. They travel as WebVTT, so they share the segment path, the generation check
and hls.js's loader. The image is in the cue's identifier rather than its text, so a player that does not know the form shows
nothing instead of base64.

## The late first cue is at its floor

One cue came 5.3 s after the picture, with 2 MiB pieces at twice the bitrate. A piece takes 2.6 s, and a seek point's own piece
holds less than 5 s of film. So the picture's next piece must come first, and the cue's piece ends at 5.2 s. A shorter deadline
turns the late cue into a stall. Only the choice of the seek point could avoid both; it would need each cue's piece in
the index and the selected track in the query, and was not built.

The expected failure asked for the cue within 7 s, with pieces that hold 8 s and take 4 s. The times at which that case saved its segments, from the first
picture on (one run each, on a loaded machine):

| Torrent | The picture's next piece, which is due at 2 s | The cue |
|---|---|---|
| v1 | 3.8 s | 9.1 s |
| v2, whose blocks are verified singly | 1.1 s | 1.4 s |

The swarm is saturated throughout, so with v1 the only earlier position for the cue's piece is before one that is already late. The remaining option is to serve
the cue's block unverified, which lets a peer write subtitles. The test now asserts this order, and the delay is a stated limit.
