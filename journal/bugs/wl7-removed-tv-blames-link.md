# WL7: a removed TV blames its link

- **Found by** the pages' tester (a model).
- **Symptom:** A removed TV said that its link had expired.
- **Cause:** Every refusal but `member_revoked` had that text.
- **Fix:** `device_removed` has its own.
- **Test:** `test_access_pages.py`: `test_removed_browser_is_told_so`.
- **Cost:** None.
