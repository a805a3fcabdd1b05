# Segment probes in another rendition move a link's encoder

- **Found by** a tester (a model).
- **Symptom:** A request for the latest or next segment of another rendition every 1 to 3 s moved the only encoder 22 times a
  minute, and stalled the player.
- **Cause:** One such request cannot be told from a switch, and the policy did not learn from the player's return.
- **Fix:** A player that continues its rendition while its request in another is open has probed. For 60 s its further requests
  wait for its next own one, which refuses them.
- **Test:** `LinkPolicyTest.RepeatedProbesOfTheLatestOrNextEntryStopMovingTheEncoder`.
- **Cost:** The first probes still move the encoder. A real switch within 60 s of a probe takes up to 2.25 s longer, or 0.25 s
  with a short buffer.
