# What samples of a file cannot show

## Problem

A film is ready before it has been downloaded, so indexing reads samples. For any range that it does not read, there are two valid
files that differ only in that range, and need another track list, timeline or later segment. No choice of probes is right for both.

| Bug | The fact that is missed | Where the file has it |
|---|---|---|
| [M9](bugs/m9-parameter-sets-sent-once.md) | A parameter set that changes the picture, although the old one decodes without an error | In a few bytes before any earlier keyframe |
| [M13](bugs/m13-ac3-bit-rate-change.md) | How many frames precede an offset of an audio file without timestamps | In the headers of all those frames |
| [M19](bugs/m19-late-dvd-tracks.md) | A track that nothing declares | In its own packets |
| [K13](bugs/k13-samples-stand-for-the-file.md) | A backward jump that a lower bit rate beside it cancels | In the two packets around it |

## Options

| Option | Result |
|---|---|
| Read these kinds of file whole before they are ready | Built. Indexing then read 100% of an ordinary MPEG-TS film instead of under 5%. At twice the bitrate, a film of two hours would start after one hour, and never if one piece is missing. Reverted |
| More evidence in the samples | The choice until now: navigation packets, the deviation from the median bit rate, the phase of the audio frames. Each cost every ordinary film round trips, and left a smaller file that it missed |
| A second indexer that reads everything, and a comparison of the two indexes | Not built. They differ in harmless ways for every film (estimated extents, which headers are recorded), so the comparison would need a rule for each member, and a missing rule moves films for nothing |
| **Check the index against the whole file, and give indexing what contradicts it** | Chosen |

## The design

The scan demuxes the file *through* its index, and so sees what a viewer would get. Each check reports only a contradiction: a jump that
is left, a keyframe whose headers a seek would lack, an audio track that stops. The findings, `IndexCorrections`, are offsets at which
the one indexer also looks. A finding counts only if the index that is built with it differs, so a check may be generous. The corrected
index is scanned again, because a part that was skipped can hold a jump.

The record stores the corrections, not a flag. That has three uses. Their checksum is part of every segment's key, so no key's bytes
change. A lost index is made again from samples in a second, without reading 80 GB. And a move to another profile keeps the film right.

The move is the profile move, with its rule for prepared renditions. It ends viewings, so it waits until the owner knows no playhead. A
film that always has one would stay wrong for every new viewer, hence the limit of 6 hours.

The owner forgets a link's playhead 60 s into a pause, and a stock player cannot reopen after `viewing_closed`. So even a new caption track
ended a paused link. The edge now compares the link's index with the corrected one, and serves the link from the latter if the timeline and
the listed renditions are the same. With another timeline, the player's segment numbers would mean other times, so that link still ends.

`playhead reference` scans only with `--scan`. As the default it would read the whole file for each segment, and would disagree with
every film that is wrong but not kept.

## Results

- All 465 media tests that pass with sampled indexes were run once with every film scanned. The only films that got corrections were
  those built to hide something, and those with false keyframes. No damaged, joined or irregular film that was right moved.
- That run also showed a miss: two forward jumps got no correction. Their frames were larger than the margin from which indexing
  reads, and a seek drops the first frame that it finds, so the pair was never seen. The offset is now one frame earlier.
- Of 16 joined parts, 14 were found even with the scan's offsets. The search looked for another video only before a jump, never after.
- 1.5 GB of H.264 at a load of 50, three alternating runs: Matroska 1.02 to 1.26 s and 62 MB (`ffmpeg -c copy -f null`: 0.25 to 0.30 s),
  MPEG-TS 2.27 to 2.80 s and 67 MB (0.82 to 1.01 s). Hosts pace a scan to 100 MB/s, a sixth of that, so it was not tuned.
- On a host, an MPEG-TS film of 1.6 GB took 19 s, 70 MB in the worker and 1.5 s of the host's own CPU time (one run).
- Of 32 other films in five containers (intact, cut, with 300 random bytes, with holes), seven got corrections: two whose audio moves to
  other PIDs in mid-GOP (6 s of silence in 10 s before, none after), one with a dropout of 11 s, and four whose hole has removed keyframes.

## The heuristics stay

Deleting the probes for the audio phase and for the deviation from the median bit rate was tried and reverted. With them, indexing an
ordinary MPEG-TS film of 11 minutes and 1.6 GB with a varying bit rate read 21.8 MB in 42 pieces of 4 MiB; without them, 7.0 MB in 10.
But a film with a small jump, which had been right from the start, was then wrong until it was kept, and for good if it never was.

The other heuristics stay too, because a film that does not fit the library is never scanned, and they cost an ordinary film nothing or
decide what its first viewers see: the search for headers after a decoding error, the refusal inside a missed forward jump, the 16 samples
of a DVD, and reading small files whole.

## Audio that moves to another PID

Treating it as a new part would restart the video decoder in mid-GOP. Instead the scan looks, where a track stops, for a PID that begins at
that time, and the demuxer maps that stream to the track. The splitter already handles a change of codec there.

## Small fixes of the samples themselves

| Bug | Fix |
|---|---|
| [M95](bugs/m95-slide-rate-above-one-is-rounded.md), 3.125 slides a second | A measured rate within 0.001% of a small fraction, a round duration or an NTSC rate is that rate |
| [M101](bugs/m101-many-parts-exceed-the-index-limit.md), many parts | The index stores the probes of the first four parts and of the primary one; the others are opened when they are reached |
| [M102](bugs/m102-silent-still-before-a-join.md), a silent still before a join | A damaged byte moves a timestamp by a multiple of 2^15 ticks. A late frame that is off those multiples, and under 10 minutes late, ends a still |
