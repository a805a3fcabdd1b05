# BK8: a backup has names that Windows reserves

- **Found by** a tester, which is a model.
- **Symptom:** `Con.Air.1997.mkv` kept its name.
- **Cause:** Only characters were checked.
- **Fix:** A new file or directory with a device's name gets a leading underscore.
- **Test:** `test_no_name_in_a_backup_is_that_of_a_windows_device` in `tests/system/test_backup_join.py`.
- **Cost:** None.
