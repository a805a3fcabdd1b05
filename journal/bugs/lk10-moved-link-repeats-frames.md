# LK10: A moved link repeats frames behind nginx

- **Found by:** the links tester (a model)
- **Symptom:** About 4,000 frames and 183 s of sound, for 1,920 and 80.
- **Cause:** The translation's cursor was in each host's memory.
- **Fix:** The [translation](../link-translation.md) needs no state.
- **Test:** `test_entries_from_alternating_hosts_have_each_frame_once` in `tests/system/test_moved_links.py`.
- **Cost:** None.
