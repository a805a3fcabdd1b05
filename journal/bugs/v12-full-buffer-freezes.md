# V12: A full browser buffer freezes playback

- **Found by:** the player tester (a model)
- **Symptom:** A film of 60 Mbit/s froze for 9 s, and for 1.5 s at a switch.
- **Cause:** All queued chunks went into one append, which could never fit. A takeover's removal queued behind that append.
- **Fix:** An append joins at most 2 MB. Each queued operation knows its segment, so a truncation drops the queued segments
  that it would remove.
- **Test:** `test_full_buffer_stalls_neither_playback_nor_a_switch` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.
