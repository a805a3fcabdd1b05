# M87: A joined recording with a low bit rate and a large first keyframe is missed

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** 12 s at 2 Mbit/s with a first keyframe of 96 KB, followed by 12 s at 20 Mbit/s, are indexed as 12 s, without a message.
- **Cause:** The fix of [M82](m82-low-bit-rate-recording-is-missed.md) measured the head's bit rate over 64 KiB, which was that
  keyframe alone.
- **Fix:** The head's sample has at least six frames, and the bit rate of either end omits the sample's largest frame.
- **Test:** `APartWithALowBitRateAndALargeFirstKeyframeIsFound` in `tests/unit/libav/long_films_test.cpp`.
- **Cost:** Indexing reads up to four more frames. A film that begins with a still picture can take a few more probes.
