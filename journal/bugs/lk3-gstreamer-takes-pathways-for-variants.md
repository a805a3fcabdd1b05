# LK3: GStreamer fails on pathways with surround sound

- **Found by:** the links tester (a model)
- **Symptom:** playbin3 failed in 5 of 5 starts on three hosts with their own URLs.
- **Cause:** It took the pathways for variants, and changed from AAC to another pathway's AC-3.
- **Fix:** Only players with content steering get pathways.
- **Test:** `OnlyAPlayerWithContentSteeringGetsPathways` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** An unknown player that could steer does not.
