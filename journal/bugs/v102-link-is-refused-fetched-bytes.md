# V102: An original link is refused bytes that need no swarm

- **Found by:** the core tester (a model)
- **Symptom:** On a film that is not kept, a new link got `over_capacity` for bytes that the owner had downloaded.
- **Cause:** Only the library's bytes were exempt from admission.
- **Fix:** The owner admits a reader whose next 10 s it has fetched (see also V107).
- **Test:** `test_new_original_link_gets_fetched_bytes` in `tests/system/test_link_admission.py`.
- **Cost:** Like any viewer who begins on fetched bytes, that link later reads on without an admission.
