# M94: AAC from mkvmerge skips or repeats up to 2 ms at segment joins

- **Found by:** the media tester (a model)
- **Symptom:** A steady tone had a step in its phase at a quarter to half of the joins.
- **Cause:** libavformat truncates the durations of the frames in a lace, so their times can be some milliseconds early. A time was
  rounded to the track's frame grid only within 1.5 ms.
- **Fix:** That tolerance is a quarter of a frame, from 1.5 ms to 7 ms.
- **Open:** The grids of TrueHD and Vorbis are about as fine as the timestamps, so rounding cannot recover their exact times. No other fix
  was tried.
- **Test:** `LacedAacKeepsItsPhaseAtEveryJoin` in `tests/unit/libav/decoder_state_test.cpp`.
  `TrueHdInMatroskaKeepsItsPhaseAtEveryJoin` is expected to fail.
- **Cost:** After a gap in Matroska audio, the sound can be up to 7 ms from its stated time.
