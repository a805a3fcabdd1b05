# Films of several files

## Problem

A DVD's title became three films, one for each VOB file, and audio files beside a film were ignored. Both are far too large
to be loaded whole like subtitles, and they must be fetched, verified and kept like the film's own file.

## Options

| Option | Verdict |
|---|---|
| A file index in every read, demand, checksum and stored chunk | It touches the worker protocol, the host protocol, the planner and the library, and release 0.2.0 would misread the calls |
| One source that is the concatenation of the files | Chosen: one decorator in `swarm/`, and nothing above it changes |

VOB files are cut from one program stream at sector boundaries, so their concatenation is the film. Audio files follow, and
the index says where the film ends.

Deriving the list from the file names at each open would have been simpler than storing it. But the library's chunks are
keyed by the source's size, so a film that an earlier release had kept would have become incomplete at the upgrade, and
unplayable if its swarm was dead. The list is stored with the torrent, once.

## Seeking in an audio file

libavformat seeks in an elementary stream by reading from its start, or for MP3 by a guess, so the bytes would cost a whole
download or depend on the position. At a constant bit rate the frame's index follows from its offset. Frame sizes are
sampled at the start and in the middle, because a variable-rate file often begins with equal frames of silence. Other
elementary streams are scanned at indexing, up to 64 MiB: an optional track must not keep a film from being ready for
many minutes.

## Subtitles that keep their styles

| Option | Verdict |
|---|---|
| A second rendition with ASS segments | Twice the jobs and saved segments, and a kind that playlists must hide |
| The whole script as one resource | An embedded track is spread over the whole file, so it would wait for all of it |
| The events in a WebVTT comment of the same segment | Chosen |

Each segment repeats the header, because the header of a file beside the film is unknown at indexing. Fonts are one
resource that is made on request: listing them one by one would read a block of each at indexing, which with large pieces
is all of them.

A track with 100,000 events in a segment killed the video's worker, because duplicates were found by a linear search. That
is a set now, and a track with over 200 cues in a segment is left to a job of its own before any cue is read.
