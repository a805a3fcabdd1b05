# SG10: the sound after a long gap is lost

- **Found by** the segments tester (a model).
- **Symptom:** After a gap of 21 s, the segment in which the sound resumed was silent.
- **Cause:** The reader began at the last packet before the gap, and gave up 20 s later, before it had reached the segment.
- **Fix:** The 20 s count from the segment's start.
- **Test:** `interrupted_tracks_test.cpp`.
- **Cost:** A segment in the first 20 s of a longer gap reads up to 20 s ahead, as later ones did.
