# SG3: `source` depends on the order of requests

- **Found by** the segments tester (a model).
- **Symptom:** A segment began with `free` in playback, and with `skip` after a seek.
- **Cause:** The remuxer remembered parameter sets as playable, although the probe also depends on the frame. It also skipped the search for changed headers once one keyframe had decoded, which a seek does not.
- **Fix:** Every keyframe with another sequence set is probed. The search is skipped only after a scan, or if all segments since the film's start have shown that it would find nothing.
- **Test:** `request_order_test.cpp`; `expect_order_independence()` runs on every fixture that is checked after a seek.
- **Cost:** One keyframe is decoded for each keyframe interval of `source` that has another sequence set, and for each one after a seek in an unscanned film.
