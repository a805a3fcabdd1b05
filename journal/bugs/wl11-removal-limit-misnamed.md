# WL11: the limit of removals is misnamed

- **Found by** the pages' tester (a model).
- **Symptom:** A member without devices was told that they had too many.
- **Cause:** Three limits shared one error code.
- **Fix:** Each has a `reason`, and the page a text for each.
- **Test:** `test_access_pages.py`: `test_limit_of_removals_is_named`.
- **Cost:** None.
