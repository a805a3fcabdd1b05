# A failed allocation was concealed as damage

- **Found by:** the planner tester (a model).
- **Symptom:** Under a data limit, or with a film that reaches the sandbox's 4 GiB, a segment with concealed frames was
  saved.
- **Cause:** The decoder's errors were all taken for damage. FFmpeg also handles many failed allocations without
  returning them, and returns `ENOMEM` for some damaged streams, so return codes cannot decide.
- **Fix:** The worker intercepts the C library's allocation functions (`worker/resource_guard.cpp`). A failure ends it
  with its own exit code, which the host counts as its own fault. If the heap would exceed 3.5 GiB and the worker has
  opened no other film, the job is refused with that cause.
- **Test:** `test_a_failed_allocation_never_changes_a_segment`. The refusal at 3.5 GiB has no test in CI, because it
  needs that much memory.
- **Cost:** A worker is replaced after any failed allocation. Sanitizer builds lack the guard.
