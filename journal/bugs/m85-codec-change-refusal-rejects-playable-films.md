# M85: The refusal of a video codec change rejects playable films

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** MPEG-TS films that had played whole failed indexing: with a leftover program map table of another program, with one
  wrong table, or with a short fragment of another codec.
- **Cause:** The fix of [M80](m80-video-codec-change-ends-film.md) trusted every table with a valid CRC, without examining the stream.
- **Fix:** That refusal is reverted.
- **Test:** `AFragmentOfAnotherCodecBetweenTwoRecordingsLosesNeither` in `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** M80 was open again, until it got another fix.
