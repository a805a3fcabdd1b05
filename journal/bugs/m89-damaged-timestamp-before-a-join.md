# M89: A damaged timestamp shortly before a join lengthens the film

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** Two joined MPEG-TS recordings of 30 s, with one PTS bit flipped 25 frames before the join, last 3,041 s.
- **Cause:** A part ended at its largest PTS. Only the end of the file was filtered by `find_latest_intact_time_s`. The first PTS
  after a join was trusted in the same way.
- **Fix:** The end of a part has that filter too. A PTS that is over 10 s from its own DTS is ignored before a join, unless the sound
  lasts until then. After a join, the DTS replaces it if the next frame confirms that DTS.
- **Test:** `ADamagedTimestampBeforeAJoinDoesNotExtendTheFilm` and `ADamagedTimestampOfAnyFrameAroundAJoinKeepsTheDuration` in
  `tests/unit/libav/long_films_test.cpp`.
- **Cost:** [M102](m102-silent-still-before-a-join.md).
  An error of under 10 s in the frame that is shown last, or in the first of the next part, still shifts the join.
