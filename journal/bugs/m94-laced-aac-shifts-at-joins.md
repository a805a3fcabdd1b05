# M94: AAC from mkvmerge skips or repeats up to 2 ms at segment joins

- **Found by:** the media tester (a model)
- **Symptom:** A steady tone had a step in its phase at a quarter to half of the joins.
- **Cause:** libavformat truncates the durations of the frames in a lace, so their times can be some milliseconds early. A time was
  rounded to the track's frame grid only within 1.5 ms.
- **Fix:** An early time has the tolerance that this truncation can explain ([M99](m99-grid-tolerance-shifts-audio.md)).
- **Open:** The grids of TrueHD and Vorbis are about as fine as the timestamps, so rounding cannot recover their exact times. No other fix
  was tried.
- **Test:** `LacedAacKeepsItsPhaseAtEveryJoin` in `tests/unit/libav/decoder_state_test.cpp`.
  `TrueHdInMatroskaKeepsItsPhaseAtEveryJoin` is expected to fail.
- **Cost:** After a gap in Matroska audio, the sound can be that far from its stated time: 3.3 ms for AAC at 48 kHz.
