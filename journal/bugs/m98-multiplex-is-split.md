# M98: A multiplex that begins with a sparse or stray video packet is split

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** It lost its first second, or got the size of another program.
- **Cause:** The search of [M84](m84-pid-change-ends-film.md) took the other programs for the successors of that packet.
- **Fix:** There is no first change if a multiplex follows that has the selected video.
- **Test:** `AMultiplexThatBeginsWithASparseProgramHasOnePart` in `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** None.
