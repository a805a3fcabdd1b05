# V17: An early currentTime is reset

- **Found by:** the player tester (a model)
- **Symptom:** A `currentTime` that was set at or before `loadedmetadata` gave way to the start position.
- **Cause:** Without media, no event reports it.
- **Fix:** Until the start, each update compares `currentTime` with its value at the library's latest seek, so the later of
  the two wins.
- **Test:** `test_current_time_that_is_set_before_the_media_is_the_start` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.
