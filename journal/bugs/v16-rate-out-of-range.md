# V16: A rate of 0.05 ends playback

- **Found by:** the player tester (a model)
- **Symptom:** Firefox accepted the rate, and the host's 400 set `failure`.
- **Cause:** The rate was stated as it was.
- **Fix:** The stated rate is limited to 1/16 to 16. Heartbeats correct the position.
- **Test:** `test_playback_rates_never_end_playback[out-of-range]` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.
