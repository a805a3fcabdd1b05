# BK12: an invalid entry of an export stops a host at its next start

- **Found by** a tester, which is a model.
- **Symptom:** A removed film with a member of the wrong type was accepted.
- **Cause:** Only the current addition was validated.
- **Fix:** Every register of every addition is.
- **Test:** `test_a_removed_film_with_a_member_of_the_wrong_type_is_invalid` in `tests/system/test_backup_join.py`.
- **Cost:** None.
