# LK5: mpv ends a film that has moved to other cuts

- **Found by:** the links tester (a model)
- **Symptom:** After a scan's correction, mpv exited with code 0 at 10 of 80 s.
- **Cause:** An entry without segments of its own was an empty box, at which libavformat's DASH demuxer ends.
- **Fix:** libavformat gets a refusal, and skips to the next entry; see [the translation](../link-translation.md).
- **Test:** `test_entries_from_alternating_hosts_have_each_frame_once` in `tests/system/test_moved_links.py`.
- **Cost:** mpv logs a warning for each such entry.
