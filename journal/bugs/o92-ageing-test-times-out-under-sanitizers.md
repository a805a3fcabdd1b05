# O92: One instance of the ageing test times out under sanitizers (open)

- **Found by:** the developer who ran the unit tests under sanitizers (a model).
- **Symptom:** `AgeingTest` with seeds 0 to 24 reached CTest's timeout of 600 s in the `asan` and `tsan` presets.
- **Cause:** Seed 2 takes 49 s in the release build, and the others under 5 s each. One host's file system is too full for a
  chunk, so the repair tries that host again every 20 s (`write_failure_memory`), for hundreds of virtual hours.
- **Not changed:** That retry is paced, and a longer delay would postpone the repair once the disk has room. The test keeps
  its seeds and its timeout.
- **Test:** The instance passes in the release build. Under a sanitizer, run it without CTest.
