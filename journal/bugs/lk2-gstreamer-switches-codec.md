# LK2: GStreamer aborts on an HEVC or VP9 film

- **Found by:** the links tester (a model)
- **Symptom:** playbin3 failed when it switched from a transcode to `source`.
- **Cause:** Only Chromium's own player was kept to one codec.
- **Fix:** Only scripts in a browser and Apple's player get two codecs.
- **Test:** `OnlyAPlayerThatKeepsToOneCodecGetsTwo` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** An unknown player, such as a TV, gets HEVC and HDR only from a link that names `source`.
