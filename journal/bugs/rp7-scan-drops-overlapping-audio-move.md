# RP7: the scan drops a right move of audio

- **Found by** the tester who reviewed the playback fixes (a model).
- **Symptom:** MPEG-TS audio that moved to another PID with an overlap of 1.3 s stayed two tracks, each silent for half of the film.
- **Cause:** The [coverage check](../checked-corrections.md) allowed 0.5 s less sound for each track, while the search for a successor allowed an overlap of 1.5 s. That limit also ignored the rounding to slots.
- **Fix:** Both use `maximum_move_overlap_s`, the check once for each new move.
- **Test:** `MovedAudioTest.AMoveMayOverlap`. `MovesThatTogetherWouldMixTwoTracksAreRefused` shows that the check still refuses.
- **Cost:** Up to 2 s for which both PIDs carry sound are played once.
