# LK7: nginx cuts mpv's interval in a stall

- **Found by:** the links tester (a model)
- **Symptom:** mpv lost 96 to 144 frames when the swarm stalled for 20 s.
- **Cause:** The body was silent for up to 60 s, and nginx's timeout is 8 s.
- **Fix:** Each hold within the body ends in a `free` box of 64 KiB, and the wait has no limit; see [holds and timeouts](../link-timeouts.md).
- **Test:** `test_interval_for_mpv_outlasts_a_stalled_swarm` in `tests/system/test_links_behind_nginx.py`.
- **Cost:** 9 KiB/s while the player waits.
