# WO7: the operator page takes a device's URL for a name

- **Found by** the pages' tester (a model).
- **Symptom:** Revoking a device's URL gave an error about a member's name.
- **Cause:** Only viewings' URLs counted as links.
- **Fix:** Devices' URLs do too.
- **Test:** `test_access_pages.py`: `test_operator_revokes_a_device_by_its_url`.
- **Cost:** None.
