# WL8: a dead pairing code stays

- **Found by** the pages' tester (a model).
- **Symptom:** A TV went on showing its code after its host had died.
- **Cause:** Failed polls were retried silently.
- **Fix:** The error replaces the code until a poll succeeds or a new code arrives.
- **Test:** `test_access_pages.py`: `test_pairing_code_of_a_dead_host_is_replaced_by_a_message`.
- **Cost:** None.
