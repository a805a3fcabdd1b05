# SG7: a cut MP4 with open GOPs loses frames

- **Found by** the segments tester (a model).
- **Symptom:** The ladder showed the second keyframe in place of the four frames before it.
- **Cause:** After an edit, keyframe times are estimates, and libavformat shifts a seek by another offset. A seek to just before the second keyframe landed on it.
- **Fix:** Such a seek aims at most at the middle of the keyframe interval.
- **Test:** `interrupted_tracks_test.cpp`.
- **Cost:** None.
