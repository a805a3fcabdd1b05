# TO1: films that were not kept take the space of a restore

- **Found by** a tester, which is a model.
- **Symptom:** A full library could not be restored on a host with the same quota.
- **Cause:** Films were listed by id, and each listed one reserves space.
- **Fix:** The films that were kept are restored before any other is listed.
- **Test:** `test_the_films_that_were_kept_are_restored_before_others_are_listed` in `tests/system/test_backup_join.py`.
- **Cost:** The catalogue is parsed once more.
