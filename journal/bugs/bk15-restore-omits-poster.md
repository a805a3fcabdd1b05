# BK15: a restore omits the poster of an unindexed film

- **Found by** a tester, which is a model.
- **Symptom:** `restore` exited with 0 without the poster.
- **Cause:** It read the current digest from `poster_url`, which only a ready film has.
- **Fix:** The reply to `POST /v1/catalogue` has the digest. A poster that neither side has is a failure.
- **Test:** `test_the_poster_of_an_unindexed_film_is_restored` in `tests/system/test_backup_join.py`.
- **Cost:** None.
