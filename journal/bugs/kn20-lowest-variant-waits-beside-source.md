# KN20: a stock player waits for an encoder although `source` is available

- **Found by** runs of the simulator with a lost site and with full links, and repeated with hls.js.
- **Symptom:** A player that had fallen from `source` to 360p waited for over a minute while the encoders were full.
- **Cause:** Only a variant with a lower one available was refused.
- **Fix:** [The lowest variant is refused too](../return-to-source.md) if the link has sustained `source`, also at a home that has failed.
- **Test:** `ReturnToSourceTest` in `tests/unit/edge/link_failover_test.cpp`.
- **Cost:** Three messages for each link in `source`. hls.js does not return to the refused variant.
- **Open:** Such a player still takes an encoder if one is free, so `test_stock_player_of_source_needs_no_encoder_after_the_loss_of_its_site` remains an expected failure.
