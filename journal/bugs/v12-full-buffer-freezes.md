# V12: A full browser buffer freezes playback

- **Found by:** the player tester (a model)
- **Symptom:** A film of 60 Mbit/s froze for 9 s, and for 1.5 s at a switch.
- **Cause:** All queued chunks went into one append, which could never fit. A takeover's removal queued behind that append.
- **Fix:** An append joins at most 2 MB. Each queued operation knows its segment, so a truncation drops the queued segments
  that it would remove.
- **Test:** `web/tests/unit/track_buffer.test.js`. A browser test with a fifth of the bit rate and the quota passed without
  the fix, so it was dropped.
- **Cost:** None.
