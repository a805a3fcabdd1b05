# LB12: a purge failed on a full disk

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** on a single host, `remove --purge` after `remove`, and `release --purge`, exited with 3.
- **Cause:** the removal had spent the only reserve, and a release never used it.
- **Fix:** a second reserve is only for purges, of either kind.
- **Tests:** `test_single_host_purges_after_a_removal_has_freed_nothing`.
- **Cost:** 1 MiB of disk.
