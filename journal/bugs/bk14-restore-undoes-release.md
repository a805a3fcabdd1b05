# BK14: a restore undoes a release

- **Found by** a tester, which is a model.
- **Symptom:** A film that was released while it was being sent was kept again.
- **Cause:** The command checked once, and each round set `keep`.
- **Fix:** With `preserve_release`, the host refuses that in the catalogue's transaction.
- **Test:** `test_a_release_during_a_restore_stays` in `tests/system/test_backup_join.py`.
- **Cost:** None.
