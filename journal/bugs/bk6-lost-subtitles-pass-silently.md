# BK6: a backup omits a lost subtitle file and exits with 0

- **Found by** a tester, which is a model.
- **Symptom:** The restore of that backup failed.
- **Cause:** Every file but the source was excused once the film had been kept.
- **Fix:** Only those are that the library does without: abandoned fonts and posters, and unused subtitle files.
- **Test:** `test_a_lost_subtitle_file_fails_the_backup` in `tests/system/test_backup_join.py`.
- **Cost:** None.
