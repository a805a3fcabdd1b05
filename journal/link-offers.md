# What a link offers to which player

## Problem

Every player got every variant, group and pathway unless a rule excluded it. Each new player then found a combination that it
did not survive. Now the defaults of `PlayerTraits` are the safest, and a player gets more only where it has been shown to need nothing less.

| Offer | Who gets it | Who failed |
|---|---|---|
| Two video codecs | Scripts in a browser, Apple's player | GStreamer, Chromium's own |
| Pathways | The same | GStreamer, Chromium's own |
| `source` beside transcodes | All but those two | VLC, Chromium's own |

Apple's player was not run; its specification requires the first two.

## Options for players that switch by entry number

Only the last was built.

| Option | Verdict |
|---|---|
| List the transcodes in keyframe intervals | A cold seek waits for up to 10 s of encoding. VLC would also need the parameter sets in band, in `source` too |
| Only the ladder | Each such viewer takes an encoder, also where `source` is better and smaller |
| Only one variant | A film of 20 Mbit/s would not adapt at all |
| `source` alone where it replaces the highest transcode, and otherwise the ladder | Chosen |

I had taken the jump for VLC's alone. Chromium's own player showed it in the first runs of `tests/system/test_link_table.py`.

## Refusals

hls.js never returns to a refused variant, so refusals must not be able to exclude them all. Refusing only for a lower bit rate guarantees
that. Falling to a higher H.264 `source` would start a player on a full host, but keep it for the whole film in a variant that its connection may not carry.

With that rule Shaka Player still failed after 21 s: it gives a request 10 s until its first 16 kB, redirects included, and tries twice.
A padded body extends that to its two total timeouts of 30 s. No reply extends those.

Chromium's own player sends its special `Accept-Encoding` only for playlists. Its segment requests differ from a script's by `Range: bytes=0-`.
