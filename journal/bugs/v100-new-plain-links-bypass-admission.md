# V100: New plain links bypass admission

- **Found by:** the core tester (a model)
- **Symptom:** On a swarm of 2.3 times the bitrate, three new links passed a viewer who had been refused before them, and the viewer
  who was playing stalled for 70 s of 126.
- **Cause:** A link opens as `paused`, because nobody waits for it yet, and any state but `waiting` made a viewing established.
- **Fix:** An opening statement establishes no viewing. No message changes, so a link whose edge or owner runs 0.3.0 behaves as before.
- **Test:** `test_new_plain_link_waits_for_capacity` in `tests/system/test_link_admission.py`.
- **Cost:** On a full swarm or encoder pool, a new link gets redirects until there is room, or its player gives up. That was already
  so for a link that was first used over 60 s after it was made.
