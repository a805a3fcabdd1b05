# BK7: a lost poster keeps its film out of the backup

- **Found by** a tester, which is a model.
- **Symptom:** No file of the film was copied.
- **Cause:** The 404 for the poster ended the film's backup.
- **Fix:** It is reported, and the files are copied.
- **Test:** `test_a_lost_poster_does_not_keep_its_film_out_of_the_backup` in `tests/system/test_backup_join.py`.
- **Cost:** None.
