# A WebVTT file with a STYLE block gave no cue

- **Found by:** the media tester (a model).
- **Symptom:** The track was empty, without an error.
- **Cause:** FFmpeg 5's demuxer stops at a block that it does not know.
- **Fix:** The blocks before the first cue are removed, which covers REGION too.
- **Test:** `InputConversionTest.AWebVttFileWithStyleAndRegionBlocksHasItsCues`.
- **Cost:** Nothing.
