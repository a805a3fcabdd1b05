# LK1: VLC shows garbage after a switch

- **Found by:** the links tester (a model)
- **Symptom:** After a switch from a transcode to a `source` of the same size, VLC had over 400 decoding errors in 20 s.
- **Cause:** It keeps its decoder and parameter sets while the picture's size stays.
- **Fix:** VLC gets either `source` or the ladder; see [what a player is offered](../link-offers.md).
- **Test:** `PlayerThatSwitchesByEntryNumberGetsOnlyTheSourceIfThatReplacesTheHighestTranscode` and `VlcGetsOnlyTheLadderOtherwise` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** VLC does not leave `source` on a slow connection, and does not reach a `source` above the highest transcode.
