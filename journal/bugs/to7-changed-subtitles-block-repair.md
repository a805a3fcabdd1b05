# TO7: a changed subtitle file keeps `add` from sending a lost video

- **Found by** a tester, which is a model.
- **Symptom:** No byte was sent.
- **Cause:** The first missing file ended the upload.
- **Fix:** For an upload, all other files are sent first. The exit code is still 2.
- **Test:** `test_files_are_found_by_content_and_a_changed_one_holds_up_no_other` in `tests/system/test_import_faults.py`.
- **Cost:** None.
