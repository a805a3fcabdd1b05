# Corrections are checked, and found anew under each profile

A scan's corrections were permanent: each later scan started from them, and nothing compared the corrected index with the sampled
one. So one wrong guess ([SG2](bugs/sg2-scan-removes-audio-tracks.md)) silenced a film for good.

## The check

Each pass already reads the whole file under its index. It now marks, for each stream, the slots of 0.25 s that have a packet. A pass that
covers less video or audio than the one before, or lists fewer subtitle tracks, is dropped. Counting packets would miss two tracks that are mixed
into one. Counting audio tracks would refuse the right merger of a track that moves to another PID. The tolerance is two slots for each jump and track, and the [overlap of each move](bugs/rp7-scan-drops-overlapping-audio-move.md).

## Healing

| Option | Outcome |
|---|---|
| Drop only stored moves of audio | Corrections that were found under the wrong index would stay, and differ from `playhead reference --scan`. |
| Drop all corrections at a move to a new profile | Right films would be wrong until their next scan, and prepared films never move. |
| Scan from the sampled index, and scan corrected films of a profile that no host has | Chosen. A film moves only if the result differs. |

The corrections of audio files beside the film are carried over, because a scan's worker cannot index those files again. They are renumbered
if the film's own tracks change. The scan's RPC method has a new name, so a host of 0.4.0 cannot give a film of the new profile a wrong correction.

## What profile revision 22 costs a cold seek

`playhead reference` (indexing and one segment, in a new process) at random indexes of 24 s of 1080p H.264 with E-AC-3 5.1. 0.4.0 and
revision 22 alternated on four cores of a machine whose load average was near 100, so differences of a few percent are noise. Each cell has 12 samples.

| File, rendition | Median wall time, before / after | Maximum | Median CPU time |
|---|---|---|---|
| Matroska, `720p` | 838 / 878 ms | 1,207 / 1,215 ms | 1,205 / 1,275 ms |
| MPEG-TS, `720p` | 1,322 / 1,397 ms | 1,967 / 2,025 ms | 2,067 / 2,064 ms |
| Matroska, `source` | 319 / 295 ms | 478 / 456 ms | 284 / 278 ms |
| Matroska, `audio-0` | 305 / 330 ms | 370 / 464 ms | 286 / 289 ms |

This leaves out playback of an unscanned `source` after a seek, which now decodes each keyframe, and not only the first. That was not timed.
