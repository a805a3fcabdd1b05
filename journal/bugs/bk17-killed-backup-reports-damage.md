# BK17: a killed backup makes the next one report damage

- **Found by** a tester, which is a model.
- **Symptom:** It called an intact list damaged, and exited with 1.
- **Cause:** A list that differs from its copy was a failure, but the two are renamed one after the other.
- **Fix:** Only a list that cannot be verified is.
- **Test:** `test_a_backup_that_was_killed_between_a_copy_and_its_list_is_repeated` in `tests/system/test_backup_join.py`.
- **Cost:** None.
