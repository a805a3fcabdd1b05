# LK19: Shaka Player ignores a link's chosen audio

- **Found by:** the links tester (a model)
- **Symptom:** It played audio-0 for `--audio audio-1`.
- **Cause:** It takes the first track.
- **Fix:** The default track is listed first.
- **Test:** `ChosenAudioTrackIsTheFirst` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** None.
