# BK11: a failed `add` hides a film from `restore`

- **Found by** a tester, which is a model.
- **Symptom:** The restore skipped the film as removed, and the next backup recorded that.
- **Cause:** An abandoned upload was recognized by never having been indexed, but indexing needs only two parts.
- **Fix:** It is recognized by never having been kept. A restore then adopts the backup's entry, with its metadata, instead of
  undeleting the abandoned one. An unfinished upload does not replace a kept film in a backup.
- **Test:** `test_a_failed_add_hides_nothing_from_a_restore` in `tests/system/test_import_faults.py`.
- **Cost:** None.
