# V2: A second seek to the same position loads nothing

- **Found by:** the player tester (a model)
- **Symptom:** Playback hung, or went on elsewhere.
- **Cause:** The library recognised its own seeks by their target, and never forgot that target.
- **Fix:** The target is forgotten at `seeked`. The rule of V1 covers the same state.
- **Test:** `test_second_seek_to_the_same_position_plays` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.
