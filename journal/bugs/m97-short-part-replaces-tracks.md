# M97: One second of another channel replaces a film's tracks and size

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** The film lost its English track, had wrong labels and was enlarged.
- **Cause:** The fix of [M84](m84-pid-change-ends-film.md) chose the primary part by its counts of pixels and tracks alone.
- **Fix:** That part must also have about half as many frames, and every language. One with ten times the frames always wins.
- **Test:** `AShortPartAtEitherEndDoesNotDecideTheSizeOrTheTracks` in `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** Indexing reads 100 frames of each part, from which it extrapolates their count.
