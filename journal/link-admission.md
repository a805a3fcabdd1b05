# Admitting links as new viewers

## Problem

A plain link counted as established from its first request. On a swarm of 2.3 times the bitrate, three new links passed a viewer who
waited, and stalled the one who played for 70 s of 126. An earlier attempt to make links wait was undone, because FFmpeg skips a segment
after eight redirects, and exits with 0. A link to the film's own file had the same fault if it played from the start.

## Letting a stock player wait

Only the last option was built.

| Option | Verdict |
|---|---|
| Hold or refuse the master playlist | No film is lost. But the position and the rendition are not known yet, and a later wait still skips |
| Hold the segment without a limit | mpv gives up after 60 s, and nginx sooner |
| Begin the body at once, and pad it | A restart can redirect a held request, but must cut a body short |
| Redirect while the player allows it, then pad | Chosen |

An empty `free` box before a fragment is valid MP4. With a hold of 0.5 s and the swarm paused for over 20 holds, FFmpeg, mpv and VLC play every frame;
with the previous release, FFmpeg fails that test. The cost: a body that has waited for 49 s (21 s in VLC) is the reference
segment only after its padding, and does not survive its host's crash.

The earlier attempt also locked a member out behind the link that they had just left. A link's playhead now pauses where its requests end,
which frees the swarm within about 20 s instead of 60.

## The film's own file

`bytes=0-` does not say whether the player will seek or read on, and a refusal in mid-response ends the film. So that response is neither refused nor
admitted: it reads with speculative priority, makes no statement, and asks for admission at each read. The owner reserves the link's stream for 1 s,
because its first statement comes about 30 ms after the answer, and links that asked within that time did not see each other.

The response was aborted after 60 s without bytes, on the guess that players give up by then. FFmpeg has no timeout, so the abort was what ended its film.

What remains is inside FFmpeg. A minimal server sent half of a file and closed the connection: FFmpeg 5.1 decoded 250 of 500 frames, made
no second request, and exited with 0.
