# M96: A run of zeros slows or fails the indexing of MPEG-TS

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** A tail of 10 MB took 31 s, and a hole of 75 MB failed the film.
- **Cause:** The search of [M84](m84-pid-change-ends-film.md) resynchronized byte by byte, over up to 64 MiB for each probe.
- **Fix:** It searches a block at a time, over up to 16 MiB, and trims the cache.
- **Test:** `ALongRunOfZerosDoesNotFailIndexing` in `tests/unit/libav/decoder_state_test.cpp`. It has no time limit of its own.
- **Cost:** A part with a hole of over 16 MiB may be found only from that hole on.
