# V15: A rate slider ends playback

- **Found by:** the player tester (a model)
- **Symptom:** Over 100 changes of `playbackRate` a second got 429, which set `failure`.
- **Cause:** Each change was stated, and every 4xx was final.
- **Fix:** At most five statements are sent in 100 ms. `limit_exceeded` of an open viewing's statement or request is retried;
  that of an open stays final.
- **Test:** `test_playback_rates_never_end_playback[slider]` in `tests/system/browser/test_embedding.py`, and three tests in
  `web/tests/unit/viewing.test.js`.
- **Cost:** A statement in such a burst is up to 0.1 s late.
