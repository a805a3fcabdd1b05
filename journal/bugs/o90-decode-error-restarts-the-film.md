# O90: In WebKitGTK, a decode error restarts the film at 0

- **Found by:** the developer who ran the suite on Debian 13 (a model), while reproducing O91.
- **Symptom:** After a decode error at 21.6 s, the film played on from its beginning.
- **Cause:** WebKitGTK 2.52 can report a `currentTime` of 0 at the `error` event, and the player restarted at that position.
- **Fix:** `VideoPlayhead` keeps its last position while the element has an error and reports 0. In that browser, the same
  errors then resumed at 21.5 s.
- **Test:** `web/tests/unit/video_playhead.test.js`.
- **Cost:** None.
