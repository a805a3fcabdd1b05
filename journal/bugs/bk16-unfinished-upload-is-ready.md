# BK16: an unfinished upload is `ready`

- **Found by** a tester, which is a model.
- **Symptom:** A viewer of the missing part got `swarm_unavailable`.
- **Cause:** Indexing needs only the first and last parts.
- **Fix:** The indexer records a new upload only once a host has its whole file. Sending the first part last would do too, but a
  file that is no video would then fail only after all its bytes.
- **Test:** `test_an_indexed_upload_is_not_ready_until_it_is_whole` in `tests/system/test_import_faults.py`.
- **Cost:** `add` ends up to 0.5 s later, the longest interval of the indexer's poll.
