# The native player restarts forever

- **Found by** `test_embedding.py`, which failed in three of four runs on a loaded machine.
- **Symptom:** A film whose every link failed was opened again and again, without a failure.
- **Cause:** Restarts were bounded by the number of distinct failed renditions. The browser's own player can show the same
  failed rendition in each adaptive link, so that number stayed at one.
- **Fix:** The player counts the failures.
- **Test:** `test_native_playback_fails_if_every_link_fails_just_after_its_start`.
- **Cost:** None.
