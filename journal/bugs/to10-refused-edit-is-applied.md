# TO10: an `edit` that is refused for its poster has changed the title

- **Found by** a tester, which is a model.
- **Symptom:** Exit code 2, and a new title.
- **Cause:** The patch was sent before the poster was checked.
- **Fix:** The command validates the poster first, with the host's function.
- **Test:** `test_an_edit_with_an_invalid_poster_changes_nothing` in `tests/system/test_import_faults.py`.
- **Cost:** None.
