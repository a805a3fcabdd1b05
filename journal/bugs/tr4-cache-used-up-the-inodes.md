# TR4: the cache used up the inodes

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** on a file system made for large files, every unsaved segment got `disk_full` at 13% of the space.
- **Cause:** the quota measured only bytes.
- **Fix:** the cache shrinks while under a tenth of the inodes, at most 10,000, are free.
- **Tests:** `test_cache_is_evicted_when_the_inodes_run_out`.
- **Cost:** one more `statvfs` with each measurement of the free space.
