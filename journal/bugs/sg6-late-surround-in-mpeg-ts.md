# SG6: surround sound that begins late in MPEG-TS is offered only in stereo

- **Found by** the segments tester (a model).
- **Symptom:** DTS, TrueHD and LPCM that began beyond the first 5 MB had no surround rendition.
- **Cause:** libavformat's probe had left the channel count at 0.
- **Fix:** That of [SG5](sg5-mp4-surround-is-only-stereo.md).
- **Test:** `alternate_choice_test.cpp`.
- **Cost:** The same.
