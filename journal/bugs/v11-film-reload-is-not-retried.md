# V11: One retryable error after a profile move ends playback

- **Found by:** the player tester (a model)
- **Symptom:** A reset connection set `failure`.
- **Cause:** The request that reads the film again had no retry. `seek()` and the choice of tracks also reached the closed
  engine meanwhile.
- **Fix:** It shares the open's retry loop. Without an engine, a seek and a choice of tracks are kept for the next one.
- **Test:** `test_profile_move_is_followed_despite_errors_and_a_seek[True]` in `tests/system/browser/test_playback.py`.
- **Cost:** None.
