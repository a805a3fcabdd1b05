# M92: Opus of mapping family 255 in MPEG-TS is silence or noise

- **Found by:** on record as a lead; reproduced by the media developer (a model)
- **Symptom:** Such a track was silent. After a change from another codec, its sound was wrong. Matroska was not affected.
- **Cause:** MPEG-TS does not carry that mapping, so FFmpeg cannot decode the track. Playhead took it for stereo, or found no frame.
- **Fix:** Its segments fail with `source_damaged` and the cause. The picture and the other tracks play.
- **Test:** `OpusWithoutAStandardChannelMappingIsReported` in `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** Mono of that family after a change had played by chance, and is refused too.
