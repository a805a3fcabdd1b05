# Rare stalls and restarts in browsers

**Problem.** `test_picture_moves_or_film_ends_after_each_action[firefox-esr-desktop-1]` failed once in CI, and its stderr was lost. Its stdout was empty,
which excludes an error of the page, and leaves a failed launch, a timeout, a wrong position or a restart. A failed scenario's error now ends with its
media events, the video element's state and the assertion.

**That failure was not reproduced, so its cause is unknown.** The search found other defects, one with the same symptom. All runs were on shared cores of a loaded machine.

## The search

| Runs, before any fix | Failures |
|---|---|
| That walk, with one or two cores each | 0 of 116 |
| That walk and other seeds, with about half a core each | 23 of 35. Nearly all screenshots show a wait for an encoder. At a similar load, niced workers got 0.2 s of CPU time in 5 s and were killed for it |
| Its first two actions, with delayed requests | 0 of 44 |
| Bursts of random library calls in Firefox, with delayed and fragmented responses | 3 of about 800: two restarts at the film's end, and one starved encoder |
| A seek and changes of both tracks, as in the walk | 0 of over 400 |
| Three skips to the end; a seek during the start | 0 of 128; 0 of 533 |

After the fixes for Firefox, the walk passed 26 of 26 times, which proves nothing at this rate. No host logged `fragment_mismatch` in those.

| Wrong guess | Evidence |
|---|---|
| Firefox reports a reset response as an error of the page | None for 840 responses that were reset, closed or aborted after their headers, or ended regularly |
| The quality button's label moves its neighbours from under the pointer | By 15 px, and a button is 42 px wide |
| Firefox's picture-in-picture button takes a menu's clicks | 0 of 21, with and without hovering |
| A late `endOfStream()` alone stalls Firefox | 0 of 72 |

## Firefox never ends the film

If the last audio frame is replaced after the demuxer has read it and before `endOfStream()`, the position reaches the duration and `ended` never comes. The player
then restarted. A streamed response ends only when its segment is saved, which widened that window. A change of audio track near the end stalled 11 of 96 times,
and `test_stalled_demuxer.py` did 6 of 6 times. Such a change now seeks.

Other states of a demuxer may do the same, so any stall gets one seek after 3 s. That keeps the buffer and the viewing, and delays the restart of a dead decoder from 6 to 9 s.

## Two encodings of a segment

A host resets a streamed response whose saved segment differs, and the player continued by range, which joined the two. A 416 even counted as a confirmation.
Over half of the walks resumed a response, though none is known to have differed.

| Option | Verdict |
|---|---|
| A checksum of the received bytes in the request | A protocol change, for a rare request |
| Overlap the range by some bytes | Equal bytes at one offset prove too little in silence or a header |
| **Request the segment again, and compare** | Chosen. It repeats at most one segment, and the repetition can be streamed too, which a range cannot |

## B-frames in WebKitGTK

GStreamer delays a fragment by its largest negative composition offset, which was two frames.

| Option | Result |
|---|---|
| An empty last `trun` box in each fragment | No delay, but three of four frames were one frame late |
| Offsets that are 1 s larger, and a `timestampOffset` of -1 s | No right picture when the film began at 0, where decoding times were negative |
| **One fragment for each frame, decoded 0.5 s earlier, and less at the start** | Chosen. 24 of 24 frames at their time. Only GStreamer 1.22 was run |

## A seek to the end in WebKitGTK

Six browsers on four cores, each starting, seeking to the end while playing, and reading the picture:

| Player | Rounds | Wrong picture or position | Crashes of the page |
|---|---|---|---|
| Plays into the end | 72 | 5, of which some returned to time 0 | 3, in the next start |
| Pauses first, and repeats a seek that ends early | 126 | 10 | 0 |
| **Pauses first, and waits for the frame's callback** | 130 | 0 | 0 |

`seeked` comes as soon as the media is appended, and the next seek flushes the frame before it is decoded. With the last row's player, one of 25 system tests still crashed
while a second pipeline began, presumably after a stall. So WebKit gets the seek before a restart too. After that, 140 rounds had no failure, but none needed that seek.

## Skipping damage

The skip over damaged video waited until the audio of the buffered 30 s had been made, which took 37 s on a loaded machine and was then discarded. It now follows the video alone.

## The declared size

The command and the operator page both read a local file's declared size before they upload it. Keeping that logic once would need a request to a host for each top-level
box, and a fragmented file has thousands. Both copies stay.

## A restart after a backward seek in WebKitGTK

`test_webkit_plays_and_seeks` failed once: 0.35 s after a backward seek, the player restarted with a transcode. A seek's truncation can be queued behind an append
until the new run has its first segment. `lacksSourceFrames` then took the old range for the end of a gap. `TrackBuffer.hasGapAt` now returns false for a position
whose truncation is queued or in progress. It still reports an earlier gap, because WebKitGTK never completes the append that leaves one.

A unit test reproduces the wrong result. The restart was not reproduced in a browser, so the link between the two rests on reading the code.

## The previous frame after a long pause in Chromium

`test_seeks_and_switches_show_the_right_picture_sound_and_subtitles` failed once: Chromium presented frame 842 at a pause at 35.054 s, and frame 841 when it resumed.
It can pause with a frame that is ahead of `currentTime`. After a long pause it resumes with the frame at `currentTime`, without `seeking`, presumably because it has suspended
its idle pipeline. The scenario pauses until 10 s are buffered, which takes long with a starved encoder. The length of the failed run's pause was not recorded.

| Page | Pause | Steps back |
|---|---|---|
| A media source without the player | Up to 0.3 s | 0 of 636 |
| The same, paused with a frame ahead of `currentTime` | 3 s | 0 of 3 |
| The same | 25 s | 3 of 3 |
| The scenario, paused with such a frame | 25 s | 2 of 2 |

The player has no part in it. The scenario now waits for a second of playback after the pause, and requires ascending frames from there through the switch. The earlier frames
are still compared with their timestamps. With the pause of 25 s, it then passed 2 of 2 times.
