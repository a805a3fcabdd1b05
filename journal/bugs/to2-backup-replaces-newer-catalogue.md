# TO2: a backup replaces later catalogue entries by older ones

- **Found by** a tester, which is a model.
- **Symptom:** After a backup of an old disk, a restore lacked an undeleted film and an edit.
- **Cause:** The fleet's entry replaced the previous one.
- **Fix:** [The two are joined](../backup-join.md).
- **Test:** The case "an old disk" of the seeded test in `tests/system/test_backup_join.py`.
- **Cost:** None.
