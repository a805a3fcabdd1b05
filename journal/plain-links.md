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
[Adaptive links](adaptive-links.md) have since replaced this as the default.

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

## Kodi, and other players on libavformat

Kodi has the same defect, and seeks in the DASH manifest. The obvious fix, DASH for every Kodi, would have ended playback on most
of them: Kodi's own build of FFmpeg (`tools/depends/target/ffmpeg`) has no libxml2, and so no DASH demuxer. Only Debian's
package, which links the system's FFmpeg and calls itself `KodifromDebian`, gets the manifest. A file that is both HLS and
DASH is impossible, because the two probes tie and the XML parser refuses the first line.

Any player on libavformat showed `source` 84 ms late unless a list had its name. One header for all players was the aim:

| Option | Why not |
|---|---|
| The header with positive offsets for everybody | Its first decoding times are negative, it gives browsers gaps at held frames, and it lists the corrupt frames at which they stop |
| An edit list that cancels a constant lead | Every player must then apply edit lists to fragments, and it cannot be tried on TVs |
| A `sidx` box | libavformat takes its presentation time only with `use_tfdt=0` |
| Recognize the library instead of the application | Chosen. It sends `Icy-MetaData: 1`, `Accept: */*` and `Connection`, and no `Accept-Encoding`, whatever its User-Agent |

## Subtitles in DASH

libavformat 5.1 reads HLS subtitles only with `-strict experimental`. Its DASH demuxer takes a text track, and opens each segment
as a file. Listing the WebVTT segments showed the first two segments' cues and then none: the WebVTT demuxer reads to the end
while it opens, and the DASH demuxer clears its flag for "next segment" just after that. Matroska is read on demand, if it is
longer than the probe. `media/dash_subtitles.hpp` lists the three further adjustments.

## Refusals

FFmpeg skips a segment after a 503 and still exits 0. The adapter therefore retries refusals itself, and ends a hold
with a redirect to the same URL. With the swarm paused past the hold timeout, all three players deliver every frame.

## A host's restart

FFmpeg's DASH and HLS demuxers treat a refused connection like a missing segment and go on to the next at once, so a
restart of a second skips the rest of the film. Nothing in a playlist changes that.

| Option | Why not |
|---|---|
| Redundant variants or `BaseURL`s on other hosts | FFmpeg uses only the first, and a single host has no other |
| `reconnect` options | A link or an `.m3u` file cannot pass them |
| nginx retries | It has no delay between attempts, and not every host is behind it |
| A process that outlives the host and holds its socket | It works without systemd, but leaves an orphan on the port after every stop |
| A socket unit | The address would be configured twice |

The host stores its listening socket with systemd (`FDSTORE=1`), so connections wait in the backlog. When it stops, it
first stops accepting, then redirects the held requests of plain links and finishes the responses in progress. With a
stand-in for systemd's protocol and 2 s of downtime, FFmpeg, mpv and VLC each lost no frame of 2,424 after SIGTERM, and
at most one segment after SIGKILL. The cost is that other hosts and the player library see a restarting host as hung
instead of refusing, which takes them 1 to 2 s to detect.

## Starting at a position

The guess that `EXT-X-START` would do was wrong: FFmpeg 5.1, mpv 0.35 and VLC 3.0 all played 2,424 of 2,424 frames.
`#EXTVLCOPT` helps only VLC and only in a file. So these players get playlists that begin at the position, and lose the
ability to go back before it. Other players get the tag and the whole film.

VLC does not need that: it recognizes an `.m3u` file by its content, so the link itself now answers with one. It costs VLC a
first segment at the film's start, which it reads before it seeks. libavformat has no such way. Its DASH demuxer always opens
the first entry of a static manifest, and no playlist format of mpv has a position.

## The source rendition

Its segments decode only from a seek point on, which stock players cannot know. A plain link therefore lists whole
keyframe intervals and concatenates their segments. A cold seek then waits for up to 10 s of source instead of 2 s.

## Apple's authoring rules

A test checks the codecs, the attributes, equal target durations, segment durations, peak rates and a keyframe at each
start. Links break three rules knowingly: they have one variant, no I-frame playlist, and compressed playlists only
behind nginx. The target duration is 6 s although segments last 2 s, and Apple's player is held for 5 s, because it is
reported to give up after about one target duration. Whether a redirect restarts that timer is unknown.

## Seek points that are no random access points

A seek to a false sync sample gave wrong frames in FFmpeg and mpv, as it does in the file itself. The page plays a transcode
there. For a link, only the last option was built:

| Option | Verdict |
|---|---|
| The transcode's segments in place of the interval | They need another init segment, which FFmpeg ignores in mid-stream; and the source may be HEVC |
| A transcode as a second variant, and an error for the interval | Adaptive players would choose the transcode by bandwidth on every film, and a DASH player has no failover |
| Refuse the interval | It decodes correctly in sequence, which is the common case |
| After a seek, redirect to the same interval with the preceding ones in front | Chosen. The player decodes and drops the pre-roll, and each URL keeps its bytes |

A seek to the very next interval that the player has not fetched looks like playback, and gets no pre-roll. Nor does a
request without any history. At first it did, and a review showed that a pause or a restart would then replay up to 30 s.

## A restart during a streamed interval

mpv gets an interval segment by segment, and FFmpeg cannot resume a response without a length. The drain stopped the
remuxer first, so the response was aborted. The host now finishes these responses before it drains, and buffers later ones, whose
hold ends in a redirect. A crash still costs the rest of the interval in transit.

## What no reply can change

The functions are those of FFmpeg 5.1's `dashdec.c`. Tests that are marked as expected failures show the first, second and fourth.

| Limit | Cause | Why a reply cannot avoid it |
|---|---|---|
| Every audio track delays the start | `dash_read_header` opens each representation | That request is also the start of the track's playback, so silence in its place would be heard |
| mpv's forward seek goes back | `dash_seek` takes the entry that contains the target, whatever the direction | The request is the same as that of a backward seek. With entries of 2 s, a seek to the next one would look like playback and get no keyframe |
| No picture where `source` is refused | One representation has one init segment, and it never switches | A transcode needs another init segment |
| VLC at a false keyframe | It drops the frames before its start time as late, and decodes none of them | The pre-roll has to come before that time |
| VLC's `--start-time` on a link with a position | The `.m3u` file's `start-time` is an option of the item, which wins over the command line (`test_start_time_of_vlc_applies_only_to_a_link_without_a_position`) | The option does not reach the host. Playlists that begin at the position would make it count from there, and prevent rewinding |
| VLC after a crash | It does not repeat a response that was cut short | It would show a repeated interval twice, because only libavformat can hide frames |

Kodi starts at `#KODIPROP:StartPercent` and can then rewind, but only if the URL ends in `.m3u`. The same content under
`master.m3u8` did not play.
