# V120: native playback loses a seek while its next link loads

- **Found by** the clients tester (a model).
- **Symptom:** A `currentTime` that was set between `loadstart` and `loadedmetadata` after an audio switch was replaced
  by the earlier position.
- **Cause:** Only the periodic update looked for such a seek, and the metadata could arrive first.
- **Fix:** `loadedmetadata` looks too, except in WebKit, whose link names a start position that cannot be told from a
  seek. Safari's native player is not tested.
- **Test:** `test_native_playback_keeps_a_current_time_that_is_set_while_its_next_link_loads`.
- **Cost:** None.
