# LB13: a host exited on a read-only disk

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** exit code 1, "cannot set permissions".
- **Cause:** the `chmod` of the directory `torrents` was outside the `try` of its files.
- **Fix:** it is one of them.
- **Tests:** `test_host_starts_on_a_read_only_file_system`.
- **Cost:** none.
