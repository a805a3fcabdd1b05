# How the player library uses hls.js

## Problem

hls.js assumes that every segment exists and that a slow reply means a slow network. Here a segment exists only where a
stated playhead needs it, a reply may be held for 7 s, and the host can change during a viewing.

## Decision: replace the loader

`xhrSetup` is enough to stamp a generation, but leaves retries to hls.js, whose backoff reaches 8 s and which ends by
changing the rendition or skipping the segment. That option was rejected from reading the source, and not built.

hls.js instead sees one virtual base URL and a loader that never fails. `Viewing` maps each path to the current host,
viewing and generation. Failover and reopening are thus invisible to hls.js, and the buffer survives both.

Only statements select the host. A silent segment request cannot be told from a held one for 15 s, whereas a statement
is answered at once, so its timeout can be 2 s. Every failed request sends a statement and is retried where that was
acknowledged. This one rule covers dead, paused and draining hosts, `restate_required` and `viewing_closed`.

## What failed

The first version passed its browser scenario against a stand-in server that encoded any requested segment. Against the
proxy, 3 of 3 scenarios hung. A stand-in hides exactly the requests that matter: those for which no run exists.

| Symptom | Cause | Fix |
|---|---|---|
| A backward seek to 36.000 s waited forever | Audio segment 18 began at 36.008 s, so hls.js requested 17, which is held but not planned | The stream controllers never request a segment before the playhead. For stock players, audio segments now begin at or before the video boundary |
| Found in the request log: subtitle segment N-1 precedes N after every seek | hls.js looks for cues that span segments | The same |
| A switch before the first segment hung | A superseded request was reported through `onAbort`, which hls.js ignores until it has a transmuxer | Report a timeout, with unlimited immediate retries |
| Two seeks before the first segment hung (1 of 7 random runs) | The abort handler of an init segment aborts whichever request is current by then | Never call `onAbort`; 8 of 8 runs then passed (92 bursts of 5 actions) |
| Two switches and two seeks within 0.3 s hung, once in the same random test | The abandoned rendition's init segment arrived late, and hls.js aborted the current request, which without `onAbort` it never repeats | Each new segment request aborts a pending init request. A scenario with delayed replies hangs without that. |
| A skip over a damaged segment hung | hls.js keeps a request when the seek lands within 0.25 s of its segment | Any seek releases that request |
| Menu items ignored clicks in Firefox | Its picture-in-picture button took them through the menu | `disablePictureInPicture` |

Planning the segment behind the playhead would also have fixed the first two, but it puts a second download and encode
before every cold seek.

## Testing

One driver, puppeteer-core, runs Chromium and Debian's Firefox; Playwright needs its own Firefox build. The test film
carries each frame's number in the picture. In Chromium a `VideoFrame` gives the picture and its timestamp atomically,
so every observed frame is checked. In Firefox 6 of 49 frames read one picture early although the segments were right,
so there the check is only that pictures and timestamps coincide within each second. An `AudioContext` in Firefox
detected no tone on a machine with no audio device; recording the element's stream works in both browsers.
Around a pause Firefox also reported timestamps that went back by 0.3 s while the pictures advanced (2 of 3 runs), so
the check that a switch never goes backward uses the numbers in the pictures.
