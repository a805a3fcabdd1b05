# A failed thread creation marked segments as damaged

- **Found by:** the planner tester (a model).
- **Symptom:** Intact segments got `source_damaged` after the limit had been lifted.
- **Cause:** Every error from opening a decoder or a filter graph, except `ENOMEM`, blamed the source.
- **Fix:** The resource guard of M1 also intercepts `pthread_create`, which covers x264, the filters and `std::async`
  too. Its exit does not count among the three crashes that mark a segment as damaged.
- **Test:** `test_a_failed_thread_creation_does_not_mark_a_segment_as_damaged`.
- **Cost:** The worker is replaced.
