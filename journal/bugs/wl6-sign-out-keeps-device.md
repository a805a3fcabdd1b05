# WL6: signing out keeps a paired device

- **Found by** the pages' tester (a model).
- **Symptom:** After "Sign out" on a paired TV, its token still worked and it stayed listed.
- **Cause:** The page only forgot the token.
- **Fix:** It removes the device, and keeps the token under another key until a host has answered.
- **Test:** `test_access_pages.py`: `test_paired_browser_that_signs_out_is_removed`.
- **Cost:** A sign-out counts among the 30 removals of 30 days.
