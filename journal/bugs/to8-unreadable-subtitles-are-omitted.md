# TO8: `add FILE` silently omits a subtitle file that it cannot read

- **Found by** a tester, which is a model.
- **Symptom:** No line, and exit code 0.
- **Cause:** The scan dropped unreadable nearby files before the plan could see them.
- **Fix:** The plan sees them, and one that belongs to a film is reported with exit code 2.
- **Test:** `test_an_unreadable_subtitle_file_beside_a_named_video_is_reported` in `tests/system/test_import_faults.py`.
- **Cost:** None.
