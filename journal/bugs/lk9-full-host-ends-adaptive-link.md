# LK9: A full host ends an adaptive link

- **Found by:** the links tester (a model)
- **Symptom:** Every variant got 429, and hls.js, Shaka Player and Chromium's own player failed.
- **Cause:** Any available rendition caused a refusal, also an unplayable or higher one. Chromium's own player fails at any refusal, and its segment requests were taken for a script's. Shaka Player also fails after two waits of 10 s for a body.
- **Fix:** A request is refused only for a lower variant of the same codec, and only if its player switches. A browser gets a padded body after its first hold.
- **Test:** `FullHostRefusesOnlyAPlayerThatHasALowerVariantAndSurvivesTheRefusal` and `ScriptGetsABodyAfterOneHoldAndProgressWithinShakasStallTimeout` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** 10 kB/s while a browser waits. On a full host a player waits, instead of changing to a higher `source`.
