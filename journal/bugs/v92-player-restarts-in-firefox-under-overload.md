# V92: the player restarts playback in Firefox on an overloaded machine

- **Found by** `test_picture_moves_or_film_ends_after_each_action`, once, at a load average near 100.
- **Symptom:** After a seek and changes of the subtitle and audio tracks, the player opened a new viewing and loaded the
  film again. The walk went on to its end, and then failed because it permits no restart.
- **Cause:** Not proven. Suspending Firefox's video or audio decoder process for 9 s gives the same symptom: `ProgressMonitor`
  restarts playback after 6 s without progress.
- **Attempts to reproduce it:** 41 walks on four loaded cores reported no restart. Three of them ended early, at the heaviest load,
  because no segment arrived for 40 s. Nor did 660 seeks with changes of the audio track, with stopped swarms, delayed requests, or
  the browser's processes suspended for up to 1.2 s.
- **Fix:** The timeout follows [the speed of a second decoder](../overloaded-browsers.md).
- **Test:** The walk remains required to pass, and now lists the media events before a restart.
  `test_firefox_needs_no_restart_after_its_decoder_is_suspended` in `tests/system/browser/test_embedding.py` failed before the fix.
