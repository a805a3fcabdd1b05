# LK6: A moved link with burnt-in subtitles hangs

- **Found by:** the links tester (a model)
- **Symptom:** Each video request got 307s without end, and the host logged `map::at`.
- **Cause:** A span loaded the init segment under the subtitled name, which is never stored.
- **Fix:** Spans, and the comparison of init segments, use the plain transcode's.
- **Test:** `test_entries_from_alternating_hosts_have_each_frame_once` in `tests/system/test_moved_links.py`.
- **Cost:** None.
