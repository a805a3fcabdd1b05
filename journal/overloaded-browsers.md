# Browsers on an overloaded machine

**Problem.** Two browser tests failed now and then under load, and were allowed to. Both causes can reach a viewer.

## A decoder without CPU

The player restarts playback after 6 s without progress, and a second restart drops the rendition. Suspending Firefox's decoder process for
9 s caused that. We had concluded that a page cannot tell such a decoder from one that has failed.

| Option | Verdict |
|---|---|
| A longer timeout | It delays every real recovery. |
| Measure the lag of the page's timers | It misses a decoder in another process. |
| Decode one frame with WebCodecs | It needs a secure context, which a host on a home network lacks. |
| **Decode one frame in a second video element** | Chosen. A restart needs the same work, so it cannot help sooner. |

The probe starts after 3 s without progress, and the timeout grows by ten times its duration, up to 30 s. With a responsive decoder, a
real restart came after 6.1 and 6.5 s in Chromium and Firefox, at a load average of 80. WebKit has no probe, because a phone would not load it.

## WebKitGTK

The deadlock needs the painting path that WebKitGTK uses without compositing, which only the tests had selected. Turning compositing on
exposed another fault. After `pause()` and `play()` during a seek, the element paused itself about 100 ms later and stayed paused. That
may be what an earlier attempt with compositing had seen as a picture that never came.

| A loop of seek, `pause()` and `play()`, at a load average of 130 to 160 | Rounds until playback stayed paused |
|---|---|
| Without compositing | 68, 88, 194 |
| With compositing | 1, 4, 4, 10, 17, 25 |
| With compositing, and the pause deferred to the seek's end | Never in 1,862, and no deadlock |

Calling `play()` again after such a `pause` event would also override the browser's own controls. Deferring keeps every pause away from the
preroll. Until the seek ends, the element's `paused` is the player's own value.

## Subtitles

| Symptom | Cause | Fix |
|---|---|---|
| Chromium showed no ASS dialogue in a screenshot | The plain cues were removed when the events had been posted to libass's worker. With that worker delayed by 2 s, no subtitle showed for 2.0 s | The cues stay until the worker has drawn. The tests also wait for the colour, because the compositor presents later |
| The bitmap tests found no image (one of two, on a core with six busy loops) | The test needed its 40 s film to last, and the controls to stay for several calls, although they hide after 3 s | It plays at a quarter of the speed, keeps the controls shown, and reads a state and its boxes in one script |

Every press of a control had the same race with those 3 s, so the driver now keeps the controls shown during each. With these changes, the
seven affected tests passed on a core with four busy loops. Intercepting the worker's script to delay it left the worker without its font once, so
the test delays its messages.

## B-frames at a switch from `source`

This one stays. The last frames of a segment can be B-frames that refer to a frame after its end. Media Source Extensions remove every frame
that depends on a removed one, so replacing the buffer from that boundary loses them, whatever the host sends. The alternatives are to wait
for a keyframe, which can be 30 s away while the link is too slow for `source`, or to empty the buffer and stall.
