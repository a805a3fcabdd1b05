# V13: A late switch is not abandoned in a stall

- **Found by:** the player tester (a model)
- **Symptom:** A switch that began with under 2 s of buffer waited for as long as its segments did.
- **Cause:** Lateness was judged only in the state `playing`, which had ended before the 2.5 s were over.
- **Fix:** It is judged while waiting too, and the return continues the old run instead of restarting it.
- **Test:** `test_late_switch_is_abandoned_after_the_buffer_has_run_out` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.
