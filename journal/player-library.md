# How the player library uses hls.js

This is the design of releases 0.1.0 and 0.2.0. [A feeder of our own](last-mile.md) has replaced hls.js since.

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

## Segments that do not begin with a keyframe

An exact seek in `source` needs the segments from the preceding seek point on, appended in order.

| Option | Verdict |
|---|---|
| hls.js's own backtracking | It loads the target, fails, and goes back one segment at a time: each step is a cold wait, in the worst order for the swarm. Rejected from reading its source |
| The loader concatenates the pre-roll into one segment | hls.js derives its timestamp offset from the first sample, so the picture would shift. Rejected from reading its source |
| Replace hls.js with a small feeder of our own | Simpler, but hls.js carries workarounds for Safari that cannot be tested here |
| **The stream controller asks `VideoBuffer` which segment is next** | Built. That class does no I/O and has unit tests |

A switch to `source` waits until a seek point lies in the buffer. If pre-roll would overwrite frames that the decoder has
read, the video is flushed and the element seeks to its own position, because Chromium would otherwise skip to the next
keyframe.

| Symptom | Cause | Fix |
|---|---|---|
| A seek before the first picture hung, in 3 of 3 runs | Audio now often arrives first. hls.js keeps it until the first video, `startLoad` does not drop it, and the next audio segment never completes | `stopLoad` also resets the loading state |
| An exact seek 50 ms before a keyframe showed the keyframe | hls.js proposes the next segment within 0.25 s of a boundary | Its proposal is ignored while the playhead is not buffered |
| Every exact seek in `source` hung | The decoder restart also fired with nothing buffered, and its own seeks kept the scrubbing debounce from ending | It needs a buffered playhead |
| A corrupt `source` segment jumped to 0:00 | hls.js's `recoverMediaError` reattaches the element and lowers the rendition | The library restarts the session itself, and then avoids `source` |
| Forced subtitles never came on | hls.js selects its own track right after the event in which ours was set | Ours is set in a microtask |
| Chromium's own HLS player waited for ever on a dead host | It reports no error | While waiting, the library checks `/healthz` and opens a link elsewhere |

The seek bar seeks when a drag ends, not on the way: every position passed would be a cold demand, and passing the end
ended the film.

## The picture was three frames early after a switch

The switch benchmark, which checks every frame, found what the tests had missed: after some switches between `source` and
the ladder, each picture showed 0.08 to 0.12 s early. The first guess, that hls.js had moved the segments' start times,
was true but not the cause. The two have different timescales, and on such a change hls.js derives its timestamp offset
again, except where the timestamps already fit. So it passed over the seek point, and derived the offset from the next
segment, whose first decode time is a few frames late. The controller now discards the offset at each change of rendition,
so it is derived at the seek point.

## From the click to a moving picture

`bench/player_benchmark.py seeks` subtracts the wait for the segment. In the first run, 5 of 18 seeks in 720p had no seek
point in their range and landed near a segment's end, and one of them took 1.7 s more because Chromium needed the next
segment too. Such a seek now starts at its segment's start; the worst of 36 was then 287 ms. What remains is pre-roll in
`source`: the browser decodes up to 10 s before it shows a frame, and starts only once the target is buffered.
