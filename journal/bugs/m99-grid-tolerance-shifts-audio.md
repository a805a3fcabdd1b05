# M99: Matroska audio that is off its frame grid shifts by 7 ms at joins

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** AC-3 after a gap of 327 ms skipped or repeated 7 ms at most joins.
- **Cause:** The first fix of [M94](m94-laced-aac-shifts-at-joins.md) rounded within 7 ms, and an offset of just that size toggled.
- **Fix:** Only early times get more than 1.5 ms, and only by what truncation in a lace can explain.
- **Test:** `AudioThatIsOffItsFirstFrameGridKeepsItsPhase` in `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** AAC that is off its grid can still toggle, by about 3 ms instead of the earlier 1.5 ms.
- **The test on FFmpeg 7:** Its gap was in time base units, which made it 7 ms instead of 327 ms there, and the test failed with a phase
  step. The gap is now in frame durations. Whether a gap of 7 ms steps only once, as it must, or at several joins was not examined.
