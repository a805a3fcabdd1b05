# TO3: a restore omits the edits of a film that `add` has brought first

- **Found by** a tester, which is a model.
- **Symptom:** It exited with 0 without the title, synopsis and poster.
- **Cause:** Another fleet's entry is ignored for a film that has a history here.
- **Fix:** [The edits are copied](../backup-join.md) into an addition that has none of its own.
- **Test:** `test_a_film_that_was_added_before_the_restore_gets_its_edits` in `tests/system/test_backup_join.py`.
- **Cost:** None.
