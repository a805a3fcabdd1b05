# LK21: VLC starts an encoder that it does not play

- **Found by:** the links tester (a model)
- **Symptom:** A 480p encoder started although VLC played only `source`.
- **Cause:** It requests its other tracks first, and those steered the link's first variant.
- **Fix:** Until its first video request, an adaptive link's playhead is in `source`, which needs no encoder. A film without `source` still uses the first variant.
- **Test:** `SoundThatIsRequestedBeforeThePictureStartsNoVideoEncoder` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** A player that requests its video over 0.25 s after its audio loses that head start of the encoder.
