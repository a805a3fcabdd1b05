# M102: A silent still picture of over 10 s before a join is dropped

This stays open.

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** Joined MPEG-TS without audio lasts 12 s instead of 28 s.
- **Cause:** The fix of [M89](m89-damaged-timestamp-before-a-join.md) takes the late PTS that ends it for damage.
- **Fix:** None was tried, for lack of time. That fix stays, because its bug was worse.
- **Test:** `ALongSilentStillPictureBeforeAJoinKeepsItsDuration` in `tests/unit/libav/long_films_test.cpp`, expected to fail.
