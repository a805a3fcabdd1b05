# V121: in WebKitGTK, a seek to the end restarts the film

- **Found by** the clients tester (a model).
- **Symptom:** `video.currentTime = video.duration` played from time 0 if the end was not buffered.
- **Cause:** WebKitGTK reports time 0 at that `seeking` event, so the library adopted a seek to 0.
- **Fix:** The setter of `FirstFrameGuard` stays in place, and passes a seek to the end on to `Player.seek()`.
- **Test:** `test_webkit_ends_the_film_when_current_time_is_set_to_the_duration`. Its first form passed without the fix,
  so it now waits 3 s before it reads the position. It tolerates only a page that stops answering (V48).
- **Cost:** None.
