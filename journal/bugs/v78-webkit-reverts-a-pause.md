# V78: WebKitGTK reverts a pause just after a seek, and playback restarts

- **Found by:** `test_picture_and_sound_are_right_after_each_round[2-webkit]`, once, on a loaded machine
- **Symptom:** After a seek and `pause()`, the state stayed `playing` at a constant position, until `ProgressMonitor` restarted
  playback 6 s later.
- **Cause:** WebKitGTK cannot pause its pipeline during a preroll. Inside `pause()`, the video element therefore adopts the
  pipeline's state: `paused` stays false, and `pause`, `play` and `playing` are dispatched. After the preroll the pipeline pauses,
  and the element does not. A `play()` during the same preroll leaves the same state. The seek of `WaitCorrector` adds a preroll.
- **Fix:** In WebKit, the video element's `pause()` repeats a reverted call, which then takes effect. `ProgressMonitor` calls
  `play()` again once a playing element's position has been constant for 0.4 s with its media loaded. A loop of the test's first
  round on overloaded cores restarted in 18 of 44 rounds before the fix, and in 0 of 120 after it.
- **Test:** `test_webkit_applies_a_pause_during_a_seek` in `tests/system/browser/test_embedding.py`. Its assertions must hold, but a
  page that runs no more script is an expected failure, because that is the open bug V48.
- **Cost:** A page still sees `play` and `playing` between the two `pause` events. The browser's own controls bypass `pause()`, so
  a pause through them is presumably still reverted. V48's deadlock occurred in 1 of 45 rounds of that loop without the fix and
  in 0 of 120 with it. In a loop of seek, `pause()` and `play()`, it occurred in 0 of 368 without the fix and in 2 of 358 with
  it. These counts are too small to show whether the fix changes its rate.
- **Review:** A second reader (a model) found that the test's expected failure also covered a hang at the start and a missing `seeking`
  event. Both now fail it.
- **Later:** A pause during a seek is [deferred](../overloaded-browsers.md), and the test has no expected failure.
