# M93: The segments of an intact Theora film differ between runs

- **Found by:** the media tester (a model)
- **Symptom:** With a noisy picture of changing brightness, 4 to 7 of 12 served segments differed from the reference, and had wrong frames.
- **Cause:** FFmpeg 5.1's decoder of Theora, VP3 and VP4 has a race between its frame threads, which leaves no sentinel.
- **Fix:** These codecs are decoded on one thread.
- **Test:** `TheoraGivesTheSameBytesInEveryRun` in `tests/unit/libav/decoder_state_test.cpp`. It needs several cores to show the race.
- **Cost:** Their decoding uses one core instead of up to four.
