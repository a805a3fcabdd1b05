# ST6: hosts with an etcd user cannot use an empty etcd

- **Found by** a tester, which is a model.
- **Symptom:** Nothing was written back until the operator had enabled authentication again.
- **Cause:** "authentication is not enabled" was a failed login.
- **Fix:** The host then sends no token, logs a warning, and logs in when etcd demands a user.
- **Test:** `test_fleet_uses_an_empty_etcd_before_and_after_it_has_users_again` in `tests/system/test_etcd.py`.
- **Cost:** None.
