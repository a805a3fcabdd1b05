# V1: A fault just after a switch hangs Chromium

- **Found by:** the player tester (a model)
- **Symptom:** Playback waited for ever, with 250 `not_planned` refusals in 70 s.
- **Cause:** A takeover removes the buffered video and keeps the audio. Chromium plays the sound for 3 s more, so the loader
  asked for a segment behind the stated playhead, which no host makes.
- **Fix:** Whenever the playhead is outside a loader's run, whatever moved it, the engine seeks to the playhead and so begins
  a new run. Seeking back to the end of the video was considered: it repeats sound, and could loop in a hidden tab, where
  Chromium does not wait for video.
- **Test:** `test_segment_that_the_sound_has_passed_is_given_up` in `tests/system/browser/test_playback.py`.
- **Cost:** The pictures of up to 3 s whose sound has played are not shown.
