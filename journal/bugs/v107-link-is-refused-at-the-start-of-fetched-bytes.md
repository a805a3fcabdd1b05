# V107: An original link is refused where another viewer began

- **Found by:** a tester of the fixes (a model)
- **Symptom:** On a slow swarm, `mpv --start=600` exited with 2 if another viewer had started there 65 s earlier.
- **Cause:** The fix of V102 required the whole segment at the reader's offset, of which the earlier reader had fetched only the rest.
- **Fix:** The 10 s that must be fetched begin after that segment.
- **Test:** `test_new_original_link_gets_the_fetched_rest_of_a_segment` in `tests/system/test_link_admission.py`.
- **Cost:** A reader that is admitted so can need one segment from the swarm.
