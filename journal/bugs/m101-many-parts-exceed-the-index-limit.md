# M101: Many joined recordings with an idle track exceed the limit of the index

It is fixed; see [the journal](../sampled-indexing.md#small-fixes-of-the-samples-themselves).

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** 16 parts with different PIDs fail with `unsupported_media`. Earlier, only the first had played.
- **Cause:** The fix of [M84](m84-pid-change-ends-film.md) stores the probe of each part, which an idle track extends to 7.5 MiB.
- **Test:** `ManyPartsWithAnIdleTrackFitIntoTheIndex` in `tests/unit/libav/long_films_test.cpp`.
