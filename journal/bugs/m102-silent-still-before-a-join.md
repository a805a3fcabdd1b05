# M102: A silent still picture of over 10 s before a join is dropped

It is fixed; see [the journal](../sampled-indexing.md#small-fixes-of-the-samples-themselves).

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** Joined MPEG-TS without audio lasts 12 s instead of 28 s.
- **Cause:** The fix of [M89](m89-damaged-timestamp-before-a-join.md) takes the late PTS that ends it for damage.
- **Test:** `ALongSilentStillPictureBeforeAJoinKeepsItsDuration` in `tests/unit/libav/long_films_test.cpp`.
