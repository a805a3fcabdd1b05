# LB8: a retirement ignored a lost host

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** with one host of three down, a second "can be switched off" at once, and every film was left with one copy.
- **Cause:** the retirement counted registered hosts.
- **Fix:** it uses `get_remaining_fleet_size()`, as the owners do.
- **Tests:** `RetirementTest.LostHostCountsUntilItIsForgotten`.
- **Cost:** none.
