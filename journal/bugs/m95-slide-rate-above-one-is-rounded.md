# M95: A slide rate above one frame per second is rounded to hundredths

It is fixed; see [the journal](../sampled-indexing.md#small-fixes-of-the-samples-themselves).

- **Found by:** the media tester (a model)
- **Symptom:** At 3.125 frames per second, 2 of 938 slides are lost, and a film of 300.16 s lasts 300.32 s.
- **Cause:** The fix of [M86](m86-slides-with-a-round-rate.md) tries a round frame duration only below one frame per second.
- **Test:** `SlidesWithARoundDurationOfUnderASecondKeepTheFilmDuration` in `tests/unit/libav/irregular_films_test.cpp`.
